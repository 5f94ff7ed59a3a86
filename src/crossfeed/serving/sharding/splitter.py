"""Splits a query into *fragments*, which every shard runs on its rows, and a rest that runs in the gateway.

Each scan is replaced by the union of one fragment's results; `pushdown` decides what the fragment computes.
Two kinds of small intermediate results are computed first and sent along as constants: uncorrelated
subqueries in WHERE, and the join keys of a scan that has been gathered already.
"""

import copy
import itertools
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, NamedTuple, Protocol

from crossfeed.model.schema import Column
from crossfeed.model.types import quote_identifier, quote_literal
from crossfeed.serving.errors import SqlError
from crossfeed.serving.sharding import syntax
from crossfeed.serving.sharding.normalization import QueryNormalizer, build_split_error
from crossfeed.serving.sharding.pushdown import Pushdown, PushdownPlanner
from crossfeed.serving.sharding.scans import (
    STATE_TYPE,
    Scan,
    ScanFinder,
    build_carried_value,
    build_restored_value,
    is_carried,
)
from crossfeed.serving.sql.access import Node
from crossfeed.serving.sql.functions import FunctionClasses
from crossfeed.serving.sql.lexer import fold_case

MAX_INLINED_ROW_COUNT = 10_000
_MAX_INLINED_BYTES = 2**20
_NAME_PREFIX = "crossfeed:"
_DATA_EXCEPTION_CLASS = "22"
# The joins in which a row of this side has no effect unless it has a match.
_REDUCIBLE_JOIN_TYPES = {"left": ("INNER", "RIGHT", "SEMI"), "right": ("INNER", "LEFT", "SEMI", "ANTI")}


class Fragment(NamedTuple):
    view_name: str
    sql: str


class FragmentRunner(Protocol):
    def gather_fragment(self, fragment: Fragment) -> str:
        """Run `fragment` on all shards, and return the name of a temporary table of their rows."""

    def bind_query(self, sql: str) -> list[Column] | None:
        """Return the columns of `sql`, or None if it is not valid outside the query that it is part of."""

    def fetch_rows(self, sql: str) -> list[tuple[Any, ...]]:
        """Run `sql` in the gateway."""


class QuerySplitter:
    """Splits the query `root` in place. It is valid and reads the views in `view_columns`."""

    def __init__(
        self,
        root: Node,
        view_columns: Mapping[str, Sequence[Column]],
        functions: FunctionClasses,
        runner: FragmentRunner,
    ) -> None:
        self._root = root
        self._finder = ScanFinder(runner.bind_query, view_columns, functions, root)
        self._view_names = view_columns.keys()
        self._runner = runner
        self._unique_names = (f"{_NAME_PREFIX}{index}" for index in itertools.count())
        self._cte_reference_counts: Counter[str] = Counter()
        self._visited_nodes = syntax.NodeSet()

    def split_query(self) -> str:
        """Run the fragments, and return the query that computes the result from theirs."""
        normalizer = QueryNormalizer(self._root, self._finder, self._view_names, self._unique_names)
        self._cte_reference_counts = normalizer.normalize_query()
        self._replace_scans(self._root, ())
        return syntax.format_query(self._root)

    def _replace_scans(self, node: Node, ctes: Sequence[Node]) -> None:
        """Replace every scan below `node`, inner queries first. `ctes` are the entries in scope."""
        if node.get("show_type") == "DESCRIBE" or not self._visited_nodes.add_node(node):
            return
        if node.get("type") == "BASE_TABLE":  # The source of a PIVOT, which uses columns without naming them.
            node = syntax.build_select(node) if self._finder.find_scan(node) else {}
        for entry in node["cte_map"]["map"] if syntax.is_query(node) else ():
            self._replace_scans(entry, ctes)
            ctes = (*ctes, entry)
        scans = list(self._finder.list_scans(node["from_table"])) if "from_table" in node else []
        tables = {id(scan.table) for scan in scans}

        def is_boundary(child: Node) -> bool:
            return (
                id(child) in tables
                or syntax.is_query(child)
                or child.get("type") in ("BASE_TABLE", "SHOW_REF")
            )

        for child in list(
            syntax.walk_tree(list(syntax.list_children(node | {"cte_map": None})), is_boundary)
        ):
            if is_boundary(child) and id(child) not in tables:
                self._replace_scans(child, ctes)
        if scans:
            self._inline_subqueries(node, scans[0], ctes)
        # A scan that WHERE names is likely to be small, and its keys then reduce the others.
        paths = map(syntax.get_column_path, syntax.walk_tree(node.get("where_clause")))
        filtered_names = {path[0] for path in paths if path}
        scans.sort(
            key=lambda scan: filtered_names.isdisjoint([fold_case(scan.table["alias"]), *scan.columns])
        )
        for index, scan in enumerate(scans):
            join_conditions = list(self._build_join_conditions(node["from_table"], scan, scans[:index]))
            planner = PushdownPlanner(self._finder, node, scan, self._evaluate_integer)
            if not any(
                self._apply_pushdown(node, scan, item) for item in planner.list_candidates(join_conditions)
            ):
                raise build_split_error()

    def _apply_pushdown(self, select: Node, scan: Scan, pushdown: Pushdown) -> bool:
        """If the fragment is valid, run it, make `select` read its result, and return true."""
        partials: list[Node] = []
        for aggregate in pushdown.aggregates:
            partials += [partial for partial in aggregate.partials if partial not in partials]
        values = [*pushdown.columns.values(), *partials] or [syntax.parse_expression("true")]
        names = [next(self._unique_names) for _ in values]
        outputs = [value | {"alias": name} for value, name in zip(values, names, strict=True)]
        query = pushdown.query | {"select_list": [*pushdown.query["select_list"], *outputs]}
        sql = syntax.format_query(freeze_clock(query, self._finder, self._runner))
        columns = (self._finder.bind_query(sql) or [])[-len(names) :]
        partial_types = [column.type for column in columns[len(pushdown.columns) :]]
        if [column.name for column in columns] != names or not all(
            sql_type == STATE_TYPE or is_carried(sql_type) for sql_type in partial_types
        ):
            return False

        identifiers = list(map(quote_identifier, names))
        carried, restored = [], []
        for index, (identifier, column) in enumerate(zip(identifiers, columns, strict=True)):
            is_state = column.type == STATE_TYPE
            sql_type = "VARCHAR" if is_state else column.type
            carried.append(f"{build_carried_value(identifier, sql_type)} AS c{index}")
            value = build_restored_value(f"r.c{index}", sql_type)
            restored.append(f"cast_to_type({value}, {identifier})" if is_state else value)
        try:
            table_name = self._runner.gather_fragment(
                Fragment(scan.view_name, f"SELECT {', '.join(carried)} FROM ({sql})")
            )
        except SqlError as error:
            # An aggregate's argument may have failed on a row that a join or a residual condition removes.
            has_extra_rows = bool(pushdown.residual_conditions) or select["from_table"] is not scan.table
            if partials and has_extra_rows and error.state.startswith(_DATA_EXCEPTION_CLASS):
                return False
            raise

        # Unused columns stay, as NULLs, because they decide whether a name means a column or an alias.
        gathered = dict(zip(pushdown.columns, restored, strict=False))
        select_list = [
            f"{gathered.get(column, f'NULL::{column.type}')} AS {quote_identifier(column.name)}"
            for column in scan.columns.values()
        ]
        partial_names = identifiers[len(gathered) :][: len(partials)]
        select_list += map("{} AS {}".format, restored[len(gathered) :], partial_names)
        # The type of an aggregate's state has no name, so it is taken from the fragment's own columns.
        type_source = f"LEFT JOIN ({sql}) ON false" if STATE_TYPE in partial_types else ""
        rows = syntax.parse_query(f"SELECT {', '.join(select_list)} FROM temp.{table_name} r {type_source}")
        syntax.replace_node(scan.table, syntax.build_subquery_table(rows, scan.table))
        select["where_clause"] = syntax.build_conjunction(pushdown.residual_conditions)
        for aggregate in pushdown.aggregates:
            arguments = [partial_names[partials.index(partial)] for partial in aggregate.partials]
            merge = syntax.parse_expression(aggregate.merge_template.format(*arguments))
            syntax.replace_node(aggregate.call, merge | {"alias": aggregate.call["alias"]})
        return True

    def _evaluate_integer(self, expression: Node) -> int | None:
        if expression.get("literal", {}).get("text", "").isdecimal():
            return int(expression["literal"]["text"])
        sql = f"SELECT TRY_CAST({syntax.format_expression(expression)} AS BIGINT)"
        return self._runner.fetch_rows(sql)[0][0] if self._finder.bind_query(sql) else None

    def _inline_subqueries(self, select: Node, scan: Scan, ctes: Sequence[Node]) -> None:
        """Replace each small, uncorrelated subquery in the WHERE clause by its rows."""
        for node in syntax.walk_tree(select.get("where_clause"), syntax.is_query):
            if node.get("subquery_type") in ("SCALAR", "ANY") and not self._finder.is_shippable(node, scan):
                query = node["subquery"]["node"]
                # A CTE with several references must be computed once, so a subquery that needs one stays.
                for entry in reversed(ctes):
                    if self._cte_reference_counts[entry["key"]] == 1:
                        table = syntax.build_subquery_table(query, {})
                        query = syntax.build_select(table) | {"cte_map": {"map": [entry]}}
                node["subquery"]["node"] = self._compute_constants(query) or node["subquery"]["node"]

    def _build_join_conditions(
        self, table: Node, scan: Scan, gathered_scans: Sequence[Scan]
    ) -> Iterator[Node]:
        """Yield `key IN (constants)` for each equality of a column of `scan` with one of a small scan."""
        for join in syntax.walk_tree(table, lambda node: node.get("type") != "JOIN"):
            if join.get("ref_type") == "REGULAR" and any(
                join[side] is scan.table and join["join_type"] in join_types and not scan.table.get("sample")
                for side, join_types in _REDUCIBLE_JOIN_TYPES.items()
            ):
                members = set(map(id, syntax.walk_tree(join, syntax.is_query)))
                for other in (item for item in gathered_scans if id(item.table) in members):
                    for key, other_key in _list_equal_columns(join, scan, other):
                        query = syntax.parse_template(f"SELECT DISTINCT {quote_identifier(other_key.name)}")
                        query["from_table"] = other.table | {"sample": None}
                        if constants := self._compute_constants(query):
                            condition = syntax.parse_expression(f"{quote_identifier(key.name)} IN (SELECT 1)")
                            yield condition | {"subquery": {"node": constants}}

    def _compute_constants(self, query: Node) -> Node | None:
        """Return a query of constants that equals `query`, if that is uncorrelated, small and one column."""
        sql = syntax.format_query(query)
        columns = self._finder.bind_query(sql) or []
        has_collation = any(node.get("type") == "COLLATE" for node in syntax.walk_tree(query))
        if len(columns) != 1 or not is_carried(columns[0].type) or has_collation:
            return None
        carried = build_carried_value("v", columns[0].type)
        # One JSON literal is parsed and bound much faster than a literal per value.
        [(row_count, values)] = self._runner.fetch_rows(
            f"SELECT count(*), to_json(coalesce(list({carried}::VARCHAR), [])) "
            f"FROM (FROM ({sql}) LIMIT {MAX_INLINED_ROW_COUNT + 1}) t(v)"
        )
        if row_count > MAX_INLINED_ROW_COUNT or len(values) > _MAX_INLINED_BYTES:
            return None
        texts = f"""unnest(from_json({quote_literal(values)}, '["VARCHAR"]'))"""
        return syntax.parse_query(f"SELECT {build_restored_value(texts, columns[0].type)}")


def get_gathered_name(fragment_index: int) -> str:
    return f"gathered_rows_{fragment_index}"


def freeze_clock(tree: Node, finder: ScanFinder, runner: FragmentRunner) -> Node:
    """Return `tree` with the gateway's values in place of `now()` and the like."""
    if any(map(finder.is_clock, syntax.walk_tree(tree))):
        tree = copy.deepcopy(tree)
    for node in filter(finder.is_clock, list(syntax.walk_tree(tree))):
        sql = syntax.format_expression(node)
        [(text, sql_type)] = runner.fetch_rows(f"SELECT {sql}::VARCHAR, typeof({sql})")
        [constant] = syntax.parse_query(f"SELECT {quote_literal(text)}::{sql_type}")["select_list"]
        syntax.replace_node(
            node, constant | {"alias": node["alias"] or "".join(node.get("column_names", ()))}
        )
    return tree


def _list_equal_columns(join: Node, scan: Scan, other: Scan) -> Iterator[tuple[Column, Column]]:
    """Yield the pairs of a column of `scan` and one of `other` that `join` requires to be equal."""

    def find_column(path: list[str], owner: Scan) -> Column | None:
        is_unambiguous = len(path) == 1 and not (path[0] in scan.columns and path[0] in other.columns)
        is_qualified = path[:-1] == [fold_case(owner.table["alias"])]
        return owner.columns.get(path[-1]) if is_qualified or (is_adjacent and is_unambiguous) else None

    is_adjacent = join["left"] is other.table or join["right"] is other.table
    for name in map(fold_case, join["using_columns"] if is_adjacent else ()):
        yield scan.columns[name], other.columns[name]
    for condition in syntax.split_conjunction(join.get("condition")):
        if condition["class"] == "COMPARISON" and condition["type"] == "COMPARE_EQUAL":
            operands = [
                condition[side] for side in ("left", "right") if condition[side]["class"] == "COLUMN_REF"
            ]
            for path, other_path in itertools.permutations(map(syntax.get_column_path, operands), 2):
                if (key := find_column(path, scan)) and (other_key := find_column(other_path, other)):
                    yield key, other_key
