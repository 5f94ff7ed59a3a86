import re
import subprocess
import sys

import pytest

from tests.docs.manual import ROOT

pytestmark = pytest.mark.system


def test_version_is_the_newest_release_in_the_changelog():
    release = re.search(r"^## (\S+)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)[1]
    output = subprocess.check_output([sys.executable, "-m", "crossfeed", "--version"], text=True)
    assert output == f"crossfeed {release}\n"
