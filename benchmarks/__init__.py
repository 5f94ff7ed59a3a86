"""A benchmark that runs as a module gets the instruction sets that `crossfeed` itself uses."""

from crossfeed.model.cpu_features import disable_slow_instructions

disable_slow_instructions()
