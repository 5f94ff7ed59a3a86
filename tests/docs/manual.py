"""The manual's pages and their code blocks."""

import re
import textwrap
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md")), *sorted(ROOT.glob("deploy/*.md"))]
BLOCK_PATTERN = re.compile(r"^ *```(\w*)\n(.*?)^ *```$", re.MULTILINE | re.DOTALL)


def format_location(page, match):
    line_number = match.string.count("\n", 0, match.start()) + 1
    return f"{page.relative_to(ROOT)}:{line_number}"


def list_blocks(language, pages=PAGES):
    """Return the text of each block as a test parameter, whose id is the block's file and line."""
    return [
        pytest.param(textwrap.dedent(match[2]), id=format_location(page, match))
        for page in pages
        for match in BLOCK_PATTERN.finditer(page.read_text())
        if match[1] == language
    ]


def fail_if_any(problems):
    if problems := list(problems):
        pytest.fail("\n".join(problems), pytrace=False)
