"""The text of the starting configuration: every source with its tables, and one view for each source."""

import itertools
import json
import os
import re
import shlex
from collections import Counter
from collections.abc import Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

from pydantic import TypeAdapter

from crossfeed.cli.init.arguments import SourceArgument, parse_arguments
from crossfeed.config.sources import SourceConfig
from crossfeed.model.errors import ConfigError, DataError
from crossfeed.model.private_database import open_private_database
from crossfeed.model.schema import TableDescription
from crossfeed.model.types import quote_identifier
from crossfeed.sources.base import Source
from crossfeed.sources.discovery import MAX_TABLE_COUNT, DiscoveredTable
from crossfeed.sources.registry import create_source
from crossfeed.storage.pipeline_storage import create_pipeline_id

_SAMPLED_NOTE = (
    "# Columns and types come from a sample. A value that does not fit stops the view with an error."
)
_GUESSED_KEY_NOTE = "# Each primary_key is a guess. Its columns must be unique together, and never NULL."
_INTERNAL_TABLE_PATTERN = re.compile(
    "session|token|secret|passw|credential|api_?key|migration", re.IGNORECASE
)
_NOTES = {
    "mongodb": _SAMPLED_NOTE,
    "valkey": _SAMPLED_NOTE,
    "delta": _GUESSED_KEY_NOTE,
    "iceberg": _GUESSED_KEY_NOTE,
    "clickhouse": _GUESSED_KEY_NOTE,
}


@dataclass(frozen=True)
class _InspectedSource:
    """`problems` says why each table that is missing from `descriptions` cannot be read, and has warnings."""

    argument: SourceArgument
    tables: list[DiscoveredTable]
    descriptions: dict[tuple[str, ...], TableDescription]
    problems: list[str]


def write_starting_config(arguments: Sequence[str], path: Path) -> None:
    if os.path.lexists(path):
        raise ConfigError(f"{path} already exists", "Choose another file with --output.")
    sources = [_inspect_source(argument) for argument in parse_arguments(arguments)]
    if not any(source.descriptions for source in sources):
        problems = [problem for source in sources for problem in source.problems]
        raise ConfigError("\n".join(["no source has a table that can be read", *problems]))
    # A directory per file, because two pipelines cannot share one.
    sections = [f"[storage]\nurl = {_format_value(f'./{path.stem}-data')}"]
    sections += map(_format_source, sources)
    sections.append("# Replace these views by your joins. Each one reads a small table of its source.")
    sections += [_format_view(source) for source in sources if source.descriptions]
    try:
        with ExitStack() as cleanup:
            with path.open("x", encoding="utf-8") as file:
                cleanup.callback(path.unlink)  # An incomplete file would block the next attempt.
                file.write("\n\n".join(sections) + "\n")
            cleanup.pop_all()
    except OSError as error:
        raise ConfigError(f"cannot create {path}: {error.strerror}") from None
    _print_summary(sources, path)


def _create_source(argument: SourceArgument, tables: Sequence[DiscoveredTable], shard: int = 0) -> Source:
    declarations = {table.name_parts[0]: table.declaration for table in tables if table.declaration}
    settings = (
        {"type": argument.type, "urls": argument.urls}
        | argument.settings
        | ({"tables": declarations} if declarations else {})
    )
    config: SourceConfig = TypeAdapter(SourceConfig).validate_python(settings)
    return create_source(argument.name, shard, config, create_pipeline_id())


def _inspect_source(argument: SourceArgument) -> _InspectedSource:
    # Only a URL that its connector accepts is well-formed enough for its password to be found and replaced.
    for shard in range(1, len(argument.urls)):
        next(_create_source(argument, [], shard).discover_tables(), None)
    tables = list(itertools.islice(_create_source(argument, []).discover_tables(), MAX_TABLE_COUNT + 1))
    problems = [] if tables else [f"source {argument.name!r} has no tables"]
    if len(tables) > MAX_TABLE_COUNT:
        tables.pop()
        problems.append(f"source {argument.name!r}: only the first {MAX_TABLE_COUNT} tables are listed")
    source, descriptions = _create_source(argument, tables), {}
    for table in tables:
        try:
            description = source.describe_table(table.name_parts)
        except (ConfigError, DataError) as error:
            problems.append(str(error))
            continue
        problems += table.warnings
        if _list_column_names(description):
            descriptions[table.name_parts] = description
        else:
            name = _format_table_name(argument, table.name_parts)
            problems.append(f"table {name} has no column that a view can read")
    return _InspectedSource(argument, tables, descriptions, list(dict.fromkeys(problems)))


def _format_source(source: _InspectedSource) -> str:
    argument = source.argument
    section = f"sources.{argument.name}"
    lines = [f"[{section}]", f'type = "{argument.type}"', f"urls = {_format_value(argument.written_urls)}"]
    lines += [f"{key} = {_format_value(value)}" for key, value in argument.settings.items()]
    lines += [_NOTES[argument.type]] if argument.type in _NOTES else []
    lines += map(_format_comment, source.problems)
    for table in source.tables:
        if description := source.descriptions.get(table.name_parts):
            name, row_count = _format_table_name(argument, table.name_parts), description.estimated_row_count
            summary = f"{name}, about {row_count:,} rows: {', '.join(_list_column_names(description))}"
            reasons = description.unsupported_columns | _find_ambiguous_columns(description)
            for column_name, reason in reasons.items():
                summary += f"\n  {_format_identifier(column_name)} cannot be read: {reason}"
            lines += ["", _format_comment(summary)] if table.declaration else [_format_comment(summary)]
        if table.declaration:
            table_section = f"{section}.tables.{_format_key(table.name_parts[0])}"
            lines.append(f"[{table_section}]")
            for key, value in table.declaration.items():
                if isinstance(value, dict):
                    lines += [f"{key}.{_format_key(n)} = {_format_value(item)}" for n, item in value.items()]
                else:
                    lines.append(f"{key} = {_format_value(value)}")
    return "\n".join(lines)


def _rank_table(description: TableDescription) -> tuple[bool, bool, int]:
    """A view is stored, and served to every local user, so a table that may hold credentials comes last."""
    names = " ".join([description.schema.name, *_list_column_names(description)])
    row_count = description.estimated_row_count
    return (bool(_INTERNAL_TABLE_PATTERN.search(names)), row_count == 0, row_count)


def _format_view(source: _InspectedSource) -> str:
    name_parts, description = min(
        source.descriptions.items(),
        key=lambda item: _rank_table(item[1]),
    )
    view_name = re.sub(r"\W", "_", f"{source.argument.name}_{name_parts[-1]}").lower()
    view_name = re.sub("^pg_", "view_pg_", view_name)[:63]  # A table of `pg_catalog` would hide the view.
    columns = ", ".join(_list_column_names(description))
    sql = f"SELECT {columns}\nFROM {_format_table_name(source.argument, name_parts)}\n"
    is_literal = "'''" not in sql and sql.replace("\n", "").isprintable()
    return f"[views.{_format_key(view_name)}]\nsql = " + (
        f"'''\n{sql}'''" if is_literal else _format_value(sql)
    )


def _print_summary(sources: Sequence[_InspectedSource], path: Path) -> None:
    for source in sources:
        print(f"Tables in source {source.argument.name} ({source.argument.type}): {len(source.descriptions)}")
        for problem in source.problems:
            print(f"Warning: {problem}")
    print(f"Wrote {path}. Next:")
    urls = " ".join(url for source in sources for url in source.argument.written_urls)
    for variable in dict.fromkeys(re.findall(r"\$\{(\w+)\}", urls)):
        if variable not in os.environ:
            print(f"  export {variable}=...    # not percent-encoded")
    print(f"  crossfeed check {shlex.quote(str(path))}\n  crossfeed run {shlex.quote(str(path))}")


def _find_ambiguous_columns(description: TableDescription) -> dict[str, str]:
    """Return, by name, why view SQL cannot refer to a column."""
    names = [column.name for column in description.schema.columns]
    counts = Counter(name.lower() for name in {*names, *description.unsupported_columns})
    return {name: "another column's name differs only in case" for name in names if counts[name.lower()] > 1}


def _list_column_names(description: TableDescription) -> list[str]:
    ambiguous_names = _find_ambiguous_columns(description)
    names = [column.name for column in description.schema.columns if column.name not in ambiguous_names]
    return [_format_identifier(name) for name in names if not name.startswith("__crossfeed")]


def _format_table_name(argument: SourceArgument, name_parts: Sequence[str]) -> str:
    return ".".join(map(_format_identifier, (argument.name, *name_parts)))


@cache
def _list_keywords() -> set[str]:
    with open_private_database() as connection:
        sql = "SELECT keyword_name FROM duckdb_keywords() WHERE keyword_category <> 'unreserved'"
        return {name for (name,) in connection.execute(sql).fetchall()}


def _format_identifier(name: str) -> str:
    is_plain = name.isascii() and name.isidentifier() and name.lower() not in _list_keywords()
    return name if is_plain else quote_identifier(name)


def _format_comment(text: str) -> str:
    lines = ("".join(c if c.isprintable() else "?" for c in line) for line in text.splitlines())
    return "\n".join(f"# {line}" for line in lines)


def _format_key(key: str) -> str:
    return key if re.fullmatch(r"[A-Za-z0-9_-]+", key) else _format_value(key)


def _format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{_format_key(k)} = {_format_value(v)}" for k, v in value.items()) + " }"
    # A JSON string, or a list of them, is valid TOML once DEL is escaped.
    return json.dumps(value, ensure_ascii=False).replace("\x7f", "\\u007f")
