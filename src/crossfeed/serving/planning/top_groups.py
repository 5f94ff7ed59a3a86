"""Drops the groups that cannot be among a query's first rows, before its outputs are computed.

An exact average costs a microsecond for each group, and a query often keeps 100 of a million. So the sort
keys are estimated in doubles, each with a bound on its error. A group is dropped only if enough others
certainly precede it. The query then runs unchanged on the rest.
"""

import functools
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes, get_array
from crossfeed.model.names import fold_case
from crossfeed.serving.sql import syntax
from crossfeed.serving.sql.syntax import Node
from crossfeed.serving.store.words import NULL_WORD, encode_words

MIN_GROUP_COUNT = 1000
_RELATIVE_ERROR = 1e-12
_PLAIN_FIELDS = {"type", "modifiers", "cte_map", "select_list", "from_table", "aggregate_handling"}
_INTEGER_TYPES = ("SMALLINT", "INTEGER", "BIGINT", "HUGEINT")


class _UnsupportedError(Exception):
    pass


class _Estimate(NamedTuple):
    """NaN stands for NULL.

    Attributes:
        scale: The number of decimal places of an exact type.
        is_exact: Whether `values` are equal only where the true ones are.
        rounding_error: What the values can differ by, beyond `_RELATIVE_ERROR`.
    """

    values: np.ndarray
    scale: int | None = None
    is_exact: bool = False
    rounding_error: float = 0.0


class TopGroups(NamedTuple):
    """The first `row_count` rows by `order`. `selects` are nested projections, from the outermost."""

    selects: Sequence[Node]
    order: Sequence[Node]
    row_count: int

    def filter_groups(self, groups: pa.Table) -> pa.Table:
        """Each further key decides only among the ties of the previous one."""
        kept, row_count = [], self.row_count
        for item in self.order:
            if len(groups) < max(2 * row_count, MIN_GROUP_COUNT):
                break
            try:
                estimate = self._estimate_value(item["expression"], 0, groups)
            except _UnsupportedError:
                break
            leading, candidates = _split_rows(estimate, item, row_count)
            kept.append(groups.take(leading))
            groups, row_count = groups.take(candidates), row_count - len(leading)
            if not estimate.is_exact:
                break
        return pa.concat_tables([*kept, groups]).combine_chunks() if kept else groups

    def _estimate_value(
        self, node: Node, depth: int, groups: pa.Table, is_numeric_text: bool = False
    ) -> _Estimate:
        """`node` belongs to the SELECT at `depth`. Text counts as a number only if `is_numeric_text`."""
        name, select = syntax.get_function_name(node) or "", self.selects[depth]
        table, path = select["from_table"], syntax.get_column_path(node)
        if node["class"] == "COLUMN_REF" and path[:-1] in ([], [fold_case(table["alias"])]):
            if table["type"] != "SUBQUERY":
                return _estimate_column(get_array(groups, path[-1]))
            items = self.selects[depth + 1]["select_list"]
            names = list(map(fold_case, table["column_name_alias"] or [item["alias"] for item in items]))
            if all(names) and path[-1] in names:
                return self._estimate_value(items[names.index(path[-1])], depth + 1, groups, is_numeric_text)
        elif path:
            raise _UnsupportedError
        elif node["class"] == "CAST" and not node["try_cast"]:
            type_name, parameters = node["type_expr"]["type_name"], node["type_expr"]["children"]
            if type_name == "VARCHAR" and is_numeric_text:
                return self._estimate_value(node["child"], depth, groups, True)
            if type_name == "DOUBLE":
                estimate = self._estimate_value(node["child"], depth, groups, True)
                return estimate._replace(scale=None, is_exact=False)
            if type_name in _INTEGER_TYPES or (type_name == "DECIMAL" and len(parameters) == 2):
                scale = syntax.find_integer(parameters[1]) if parameters else 0
                return _round_estimate(self._estimate_value(node["child"], depth, groups, True), scale)
        elif name == "numeric_sort_key" and not is_numeric_text:
            return self._estimate_value(node["arguments"][0]["expression"], depth, groups, True)
        elif name in ("/", "round") or (name in ("numeric_divide", "numeric_round") and is_numeric_text):
            first, *others = (item["expression"] for item in node["arguments"])
            left = self._estimate_value(first, depth, groups, True)
            if name.endswith("round"):
                return _round_estimate(left, syntax.find_integer(others[0]) if others else 0)
            right = self._estimate_value(others[0], depth, groups, True)
            if (
                not (left.rounding_error or right.rounding_error)
                and right.scale is not None
                and right.values.all()
            ):
                return _Estimate(left.values / right.values)
        raise _UnsupportedError


@functools.lru_cache(1024)
def match_top_groups(sql: str, excluded_functions: frozenset[str]) -> TopGroups | None:
    """`excluded_functions` are those that are not computed row by row."""
    selects = [root := syntax.parse_query(sql)]
    if [item["type"] for item in root["modifiers"]] != ["ORDER_MODIFIER", "LIMIT_MODIFIER"]:
        return None
    while _is_projection(selects[-1], excluded_functions) and (
        selects[-1] is root or not selects[-1]["modifiers"]
    ):
        if (table := selects[-1]["from_table"])["type"] != "SUBQUERY":
            order, limit = root["modifiers"]
            row_count = (
                syntax.find_integer(limit.get("limit")) if limit["limit_type"] == "ROW_COUNT" else None
            )
            offset = syntax.find_integer(limit["offset"]) if limit.get("offset") else 0
            # A bare name in ORDER BY may be the alias of an output.
            has_alias = any(len(syntax.get_column_path(node)) == 1 for node in syntax.walk_tree(order))
            is_scan = table.get("schema_name") == "temp" and not table["column_name_alias"]
            if is_scan and row_count and offset is not None and not has_alias:
                return TopGroups(selects, order["orders"], row_count + offset)
            break
        selects.append(table["subquery"]["node"])
    return None


def _is_projection(select: Node, excluded_functions: Collection[str]) -> bool:
    return (
        select["type"] == "SELECT_NODE"
        and syntax.list_fields(select) <= _PLAIN_FIELDS
        and not (select["cte_map"]["map"] or select["from_table"].get("sample") or syntax.is_grouped(select))
        and not any(
            node.get("class") in ("WINDOW", "SUBQUERY", "STAR")
            or syntax.get_function_name(node) in excluded_functions
            for node in syntax.walk_tree([select["select_list"], select["modifiers"]])
        )
    )


def _estimate_column(array: pa.Array) -> _Estimate:
    if pa.types.is_float64(array.type):
        values = array.to_numpy(zero_copy_only=False)
        if np.count_nonzero(np.abs(values) < 1e200) + array.null_count == len(array):
            return _Estimate(values, None, True)
    elif not pa.types.is_floating(array.type) and (words := encode_words(array)) is not None:
        values, scale = words.astype(np.float64), getattr(array.type, "scale", 0)
        if array.null_count:
            values[words == NULL_WORD] = np.nan
        is_exact = not (np.abs(values) >= 2**50).any()
        return _Estimate(values / 10**scale if scale else values, scale, is_exact)
    raise _UnsupportedError


def _round_estimate(estimate: _Estimate, scale: int | None) -> _Estimate:
    if scale is None:
        raise _UnsupportedError
    if estimate.scale is not None and estimate.scale <= scale:
        return estimate
    return _Estimate(estimate.values, None, False, estimate.rounding_error + 10.0**-scale)


def _split_rows(estimate: _Estimate, item: Node, row_count: int) -> tuple[Indexes, Indexes]:
    """Return the rows that precede the last required one by `item`, and those that can tie with it."""
    keys = -estimate.values if item["type"] == "DESCENDING" else estimate.values.copy()
    keys[np.isnan(keys)] = -np.inf if item["null_order"] == "NULLS FIRST" else np.inf
    last_key = np.partition(keys, row_count - 1)[row_count - 1]
    is_certain = estimate.is_exact or np.isinf(last_key)
    margin = 0 if is_certain else 2 * (_RELATIVE_ERROR * max(abs(last_key), 1e-200) + estimate.rounding_error)
    rows = np.flatnonzero(keys <= last_key + margin)
    return rows[keys[rows] < last_key], rows[keys[rows] >= last_key]
