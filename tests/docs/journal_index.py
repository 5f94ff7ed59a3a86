"""Writes the journal's index. Run `python -m tests.docs.journal_index` after changing an entry."""

import re
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).parents[2] / "journal"
INTRODUCTIONS = {
    "decisions": "# Design decisions\n\nEach has the problem, the options, their figures and the choice.",
    "bugs": "# Bugs\n\nEach has the trigger, the cause, the failed attempts, and the cost of the fix.",
}
SUPERSEDED_PATTERN = re.compile(r"^> (Superseded(?: in part)?) by ", re.MULTILINE)


def format_index(kind):
    lines = [INTRODUCTIONS[kind]]
    for directory in sorted(path for path in (JOURNAL_DIRECTORY / kind).iterdir() if path.is_dir()):
        lines.append(f"\n## {directory.name}\n")
        for path in sorted(directory.glob("*.md")):
            text = path.read_text()
            title = text.partition("\n")[0].removeprefix("# ")
            mark = f" *({match[1].lower()})*" if (match := SUPERSEDED_PATTERN.search(text)) else ""
            lines.append(f"- [{title}]({directory.name}/{path.name}){mark}")
    return "\n".join(lines) + "\n"


if __name__ == "__main__":
    for kind in INTRODUCTIONS:
        (JOURNAL_DIRECTORY / kind / "README.md").write_text(format_index(kind))
