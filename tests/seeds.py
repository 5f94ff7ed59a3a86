"""The seeds of the random tests. They are the same in every run, unless the environment asks for others."""

import os

FIRST_SEED = int(os.environ.get("CROSSFEED_TEST_SEED", "0"))
"""`tests/conftest.py` adds it to every parameter named `seed`, and gives it to Hypothesis."""
