"""The manual's configuration files, commands and links, checked without a server."""

import importlib.util
import re
import shlex
import tomllib

import pytest
import tomli_w
import typer

from crossfeed.cli.main import app
from crossfeed.config.loader import list_key_names, load_config
from crossfeed.model.errors import ConfigError
from tests.docs.journal_index import INTRODUCTIONS, JOURNAL_DIRECTORY, format_index
from tests.docs.manual import BLOCK_PATTERN, PAGES, ROOT, fail_if_any, format_location, list_blocks

SOURCE_TYPES = {"erp": "postgres", "tms": "mongodb", "crm": "valkey", "warehouse": "delta"}
COMMANDS = typer.main.get_command(app).commands
for_each_page = pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))


@pytest.mark.parametrize("block", list_blocks("toml"))
def test_toml_block_loads(block, tmp_path, monkeypatch):
    """A block may be a fragment. The required keys that it lacks are added."""
    document = {"storage": {}, "sources": {"erp": {}}, "views": {"freight": {}}} | tomllib.loads(block)
    document["storage"].setdefault("url", "s3://bucket/prefix")
    for name, source in document["sources"].items():
        source.setdefault("type", SOURCE_TYPES.get(name, "postgres"))
        source.setdefault("urls", ["unused"])
    for view in document["views"].values():
        view.setdefault("sql", "unused")
    for name in re.findall(r"\$\{(\w+)\}", block):
        monkeypatch.setenv(name, "a value of sufficient length")
    path = tmp_path / "example.toml"
    path.write_text(tomli_w.dumps(document))
    try:
        assert load_config(path).sources.keys() == document["sources"].keys()
    except ConfigError as error:
        fail_if_any([str(error).replace(f"{path}: ", "")])


def test_every_config_key_is_documented():
    text = "".join(page.read_text() for page in PAGES)
    fail_if_any(
        f"no page has the configuration key `{name}`"
        for name in sorted(set(list_key_names()))
        if not re.search(rf"[`.\[]{name}[`.\]]|\b{name} = ", text)
    )


def test_every_command_is_documented():
    text = (ROOT / "docs/reference/commands.md").read_text()
    names = (name for name, command in COMMANDS.items() if not command.hidden)
    fail_if_any(
        f"docs/reference/commands.md lacks `crossfeed {name}`"
        for name in names
        if f"`crossfeed {name}" not in text
    )


def test_index_links_every_page():
    text = (ROOT / "docs/README.md").read_text()
    paths = (page.relative_to(ROOT / "docs") for page in ROOT.glob("docs/**/*.md") if page.stem != "README")
    fail_if_any(f"docs/README.md has no link to {path}" for path in paths if f"]({path}" not in text)


def find_command_problems(text):
    for name, arguments in re.findall(
        r"(?m)(?:^|`|-- |\.venv/bin/)crossfeed ([a-z][a-z-]+)([^`#|;&\n]*)", text
    ):
        command, words = COMMANDS.get(name), shlex.split(re.sub(r"[][]", "", arguments))
        if words and hasattr(command, "commands"):
            command = command.commands.get(words[0])
        if command is None:
            yield f"`crossfeed {name}{arguments}` is not a command"
            continue
        known = {option for item in command.params for option in (*item.opts, *item.secondary_opts)}
        options = {word.partition("=")[0] for word in words if word.startswith("-")}
        yield from (f"`crossfeed {name}` has no option {option}" for option in options - known - {"--help"})
    for target in re.findall(r"(?m)(?:`make|^make(?= \w+ *(?:#|$))) (\w+)", text):
        if f"\n{target}:" not in (ROOT / "Makefile").read_text():
            yield f"the Makefile has no target {target}"
    for module in re.findall(r"python -m ([\w.]+)", text):
        if importlib.util.find_spec(module) is None:
            yield f"there is no module {module}"
    for path in re.findall(r"(?<![\w/])(?:benchmarks|scenarios|src|tests)/[\w./-]*\w", text):
        if not (ROOT / path).exists():
            yield f"there is no file {path}"


@for_each_page
def test_commands_and_options_exist(page):
    fail_if_any(find_command_problems(page.read_text().replace("\\\n", "")))


def test_wrong_commands_are_found():
    text = "`crossfeed chek`\ncrossfeed run a.toml --worker=2 --listen x\n`make tset` python -m tests.missing"
    assert len(list(find_command_problems(f"{text} python benchmarks/missing.py"))) == 5


def list_anchors(page):
    headings = re.findall(r"(?m)^#+ (.*)", BLOCK_PATTERN.sub("", page.read_text()))
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def find_broken_links(page):
    for match in re.finditer(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", page.read_text()):
        target = page.parent / match[1] if match[1] else page
        if not target.exists():
            yield f"{format_location(page, match)}: {match[1]} does not exist"
        elif match[2] and match[2] not in (anchors := list_anchors(target)):
            yield f"{format_location(page, match)}: #{match[2]} is not among the headings {anchors}"


def test_links_resolve():
    pages = [*PAGES, *ROOT.glob("journal/**/*.md")]
    fail_if_any(problem for page in pages for problem in find_broken_links(page))


@pytest.mark.parametrize("kind", INTRODUCTIONS)
def test_journal_index_is_current(kind):
    stored = (JOURNAL_DIRECTORY / kind / "README.md").read_text()
    assert stored == format_index(kind), "Run `python -m tests.docs.journal_index`."


def test_pages_that_the_source_names_exist():
    fail_if_any(
        f"{format_location(path, match)}: {match[0]} does not exist"
        for path in ROOT.glob("src/**/*.py")
        for match in re.finditer(r"\b(docs|journal)/[\w/-]+\.md", path.read_text())
        if not (ROOT / match[0]).exists()
    )
