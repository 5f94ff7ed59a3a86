"""Reuses the split of a query for others that differ only in their WHERE clause.

This applies to one SELECT of one view, with a WHERE clause that the query nodes evaluate from the view's
columns alone. Nothing else in the fragment, and nothing in the gateway's query, then depends on that clause.
So the query is split once with a placeholder condition, which each use replaces in the fragment's text.
"""

import functools
import json
import secrets
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any

from crossfeed.model.schema import Column
from crossfeed.serving.sharding import syntax
from crossfeed.serving.sharding.scans import Scan, ScanFinder
from crossfeed.serving.sharding.splitter import (
    Fragment,
    FragmentRunner,
    QuerySplitter,
    freeze_clock,
    get_gathered_name,
)
from crossfeed.serving.sql.access import Node
from crossfeed.serving.sql.functions import FunctionClasses
from crossfeed.serving.sql.lexer import fold_case

_MAX_TEMPLATE_COUNT = 256
_MAX_SHAPE_LENGTH = 100_000
_PLACEHOLDER = f"('{secrets.token_hex()}' IS NULL)"


@dataclass
class SplitTemplate:
    """A split query, whose `fragment` has the placeholder.

    Attributes:
        is_verified: `gateway_sql` has been found to return the types of the original query.
    """

    fragment: Fragment
    gateway_sql: str
    is_verified: bool = False


@dataclass
class _CacheEntry:
    is_filled: bool = False
    template: SplitTemplate | None = None


class _NotReusableError(Exception):
    """The split depends on a value, such as that of `now()`."""


@dataclass
class _RecordingRunner:
    bind_on_empty_tables: Callable[[str], list[Column] | None]
    fragments: list[Fragment] = field(default_factory=list)

    def gather_fragment(self, fragment: Fragment) -> str:
        self.fragments.append(fragment)
        return get_gathered_name(0)

    def bind_query(self, sql: str) -> list[Column] | None:
        return self.bind_on_empty_tables(sql)

    def fetch_rows(self, sql: str) -> list[tuple[Any, ...]]:
        raise _NotReusableError


def run_template(
    root: Node,
    view_columns: Mapping[str, tuple[Column, ...]],
    functions: FunctionClasses,
    runner: FragmentRunner,
) -> SplitTemplate | None:
    """If the valid query `root` has a template, run its fragment and return it. `root` is not changed."""
    finder = ScanFinder(runner.bind_query, view_columns, functions, root)
    if not _has_separable_condition(root, view_columns, finder):
        return None
    shape = json.dumps(root | {"where_clause": syntax.parse_expression(_PLACEHOLDER)})
    if len(shape) > _MAX_SHAPE_LENGTH:
        return None
    entry = _get_cache_entry(shape, *view_columns.items())
    if not entry.is_filled:
        entry.template = _build_template(json.loads(shape), view_columns, functions, runner)
        entry.is_filled = True
    if template := entry.template:
        condition = root.get("where_clause") or syntax.parse_expression("true")
        sql = syntax.format_expression(freeze_clock(condition, finder, runner))
        fragment = template.fragment
        runner.gather_fragment(fragment._replace(sql=fragment.sql.replace(_PLACEHOLDER, sql)))
    return template


@functools.lru_cache(_MAX_TEMPLATE_COUNT)
def _get_cache_entry(shape: str, view: tuple[str, tuple[Column, ...]]) -> _CacheEntry:
    return _CacheEntry()


def _has_separable_condition(
    root: Node, view_columns: Mapping[str, tuple[Column, ...]], finder: ScanFinder
) -> bool:
    table, condition = root.get("from_table", {}), root.get("where_clause")
    if table.get("type") != "BASE_TABLE" or table["column_name_alias"]:
        return False
    if any(
        node.get("sample") or (syntax.is_query(node) and node is not root) for node in syntax.walk_tree(root)
    ):
        return False
    [(view_name, columns)] = view_columns.items()
    scan = Scan(view_name, table, {fold_case(column.name): column for column in columns})
    qualifiers: list[list[str]] = [[], [fold_case(table["alias"] or view_name)]]
    paths = (
        syntax.get_column_path(node) for node in syntax.walk_tree(condition) if not finder.is_clock(node)
    )
    return finder.is_shippable(condition, scan) and all(
        path[:-1] in qualifiers and path[-1] in scan.columns for path in paths if path
    )


def _build_template(
    root: Node,
    view_columns: Mapping[str, tuple[Column, ...]],
    functions: FunctionClasses,
    runner: FragmentRunner,
) -> SplitTemplate | None:
    recorder = _RecordingRunner(runner.bind_query)
    try:
        gateway_sql = QuerySplitter(root, view_columns, functions, recorder).split_query()
    except _NotReusableError:
        return None
    [fragment] = recorder.fragments
    return SplitTemplate(fragment, gateway_sql) if f"WHERE {_PLACEHOLDER}" in fragment.sql else None
