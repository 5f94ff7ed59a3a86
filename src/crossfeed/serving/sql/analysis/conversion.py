"""Converts PostgreSQL's `Query` nodes, which its parsenodes.h defines. What is not known here is refused."""

import itertools
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from crossfeed.serving.errors import limit_nesting
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.input_order import InputOrder, order_set_calls
from crossfeed.serving.sql.analysis.node_text import RawNode, decode_name, parse_node_text
from crossfeed.serving.sql.analysis.scalars import ScalarConverter
from crossfeed.serving.sql.analysis.tree import ALIAS_PREFIX, Scalar
from crossfeed.serving.sql.values.catalog import Catalog
from crossfeed.serving.sql.values.expression import raise_unsupported
from crossfeed.serving.wire.pg_types import PgType

_RELATION, _SUBQUERY, _JOIN, _FUNCTION, _VALUES, _CTE, _GROUP = "0", "1", "2", "3", "5", "6", "9"
_IS_MATERIALIZED = {"1": True, "2": False}  # By the values of CTEMaterialize, other than the default.
_JOIN_KINDS = ("INNER", "LEFT", "FULL", "RIGHT")
_SET_OPERATORS = {"1": "UNION", "2": "INTERSECT", "3": "EXCEPT"}
_SUBQUERY_KINDS = {"0": "EXISTS", "1": "ALL", "2": "ANY", "3": "ROW", "4": "SCALAR", "6": "ARRAY"}
_FRAME_UNITS = {0x2: "RANGE", 0x4: "ROWS", 0x8: "GROUPS"}
# Each flag of the end is twice that of the start.
_FRAME_STARTS = {
    0x20: "UNBOUNDED PRECEDING",
    0x80: "UNBOUNDED FOLLOWING",
    0x200: "CURRENT ROW",
    0x800: "PRECEDING",
    0x2000: "FOLLOWING",
}
_FRAME_EXCLUSIONS = {0x8000: "CURRENT ROW", 0x10000: "GROUP", 0x20000: "TIES"}


class AnalyzedQuery(NamedTuple):
    root: tree.Query
    catalog: Catalog


def convert_tree(tree_text: str, query_text: str, catalog: Catalog) -> AnalyzedQuery:
    """Convert what `debug_print_parse` has printed for `query_text`."""
    with limit_nesting():
        root = _QueryConverter(query_text, catalog).convert_query(parse_node_text(tree_text))
    return AnalyzedQuery(root, catalog)


@dataclass
class _Scope:
    """A query that is being converted. `aliases` has one alias for each entry of its range table."""

    query: RawNode
    aliases: list[str]
    group_alias: str
    cte_names: dict[str, str] = field(default_factory=dict)
    targets: dict[str, Scalar] = field(default_factory=dict)
    aggregates: list[tree.Aggregate] = field(default_factory=list)
    volatile_aggregates: list[tree.Aggregate] = field(default_factory=list)
    window_calls: list[tree.Aggregate] = field(default_factory=list)

    def get_key_indexes(self, references: Iterable[str]) -> tuple[int, ...]:
        key_references = [clause["tleSortGroupRef"] for clause in self.query["groupClause"]]
        return tuple(map(key_references.index, references))

    def list_key_targets(self) -> list[tuple[RawNode, int]]:
        """Return the target entries' expressions that GROUP BY lists, each with the index of its key."""
        references = [clause["tleSortGroupRef"] for clause in self.query["groupClause"]]
        entries = [entry for entry in self.query["targetList"] if entry["ressortgroupref"] in references]
        return [(entry["expr"], references.index(entry["ressortgroupref"])) for entry in entries]


class _QueryConverter(ScalarConverter):
    def __init__(self, query_text: str, catalog: Catalog) -> None:
        super().__init__(query_text, catalog)
        self._scopes: list[_Scope] = []
        self._subquery_aliases: list[str] = []
        self._aliases = (f"{ALIAS_PREFIX}t{index}" for index in itertools.count())
        self._input_order = InputOrder(self._aliases)

    def _get_scoped_converters(self) -> Mapping[str, Callable[[RawNode], Scalar]]:
        return {
            "AGGREF": self._convert_aggregate,
            "GROUPINGFUNC": self._convert_grouping_mask,
            "PARAM": self._convert_parameter,
            "SUBLINK": self._convert_subquery,
            "VAR": self._convert_column,
            "WINDOWFUNC": self._convert_window_call,
        }

    def convert_query(self, query: RawNode) -> tree.Query:
        if query["commandType"] != "1":
            raise_unsupported("a statement other than SELECT")
        if query["rowMarks"]:
            raise_unsupported("a locking clause")
        scope = _Scope(query, [next(self._aliases) for _ in query["rtable"]], next(self._aliases))
        self._scopes.append(scope)
        ctes = self._convert_ctes(scope)
        result: tree.Query
        if query["setOperations"]:
            result = self._convert_set_operation(query["setOperations"])
            if ctes or query["sortClause"] or query["limitCount"] or query["limitOffset"]:
                # The outputs refer to the first operand, but mean the result.
                result = self._convert_select(scope, ctes, [tree.QuerySource(scope.aliases[0], result)])
        else:
            result = self._convert_select(
                scope, ctes, list(map(self._convert_source, query["jointree"]["fromlist"]))
            )
        self._scopes.pop()
        return result

    def _convert_select(self, scope: _Scope, ctes: list[tree.Cte], sources: list[tree.Source]) -> tree.Select:
        query = scope.query
        is_grouped = (
            query["hasAggs"] == "true" or query["groupClause"] or query["groupingSets"] or query["havingQual"]
        )
        keys = next((entry["groupexprs"] for entry in query["rtable"] if entry["rtekind"] == _GROUP), ())
        select = tree.Select(
            ctes=ctes,
            sources=sources,
            condition=self._convert_optional(query["jointree"]["quals"]),
            group_alias=scope.group_alias if is_grouped else None,
            group_keys=self._convert_scalars(keys),
            grouping_sets=_expand_grouping_sets(scope) if query["groupingSets"] else None,
            having=self._convert_optional(query["havingQual"]),
            window_keys=tuple(
                key.value
                for window in query["windowClause"]
                for key in self._convert_order([*window["partitionClause"], *window["orderClause"]])
            ),
            outputs=tuple(
                self._convert_target(entry) for entry in query["targetList"] if entry["resjunk"] == "false"
            ),
            distinct_keys=tuple(key.value for key in self._convert_order(query["distinctClause"])),
            order=self._convert_order(query["sortClause"]),
            limit=self._convert_optional(query["limitCount"]),
            offset=self._convert_optional(query["limitOffset"]),
            has_ties=query["limitOption"] == "1",
            volatile_aggregates=scope.volatile_aggregates,
            window_calls=scope.window_calls,
            set_call_count=_count_set_calls(query["targetList"]) if query["hasTargetSRFs"] == "true" else 0,
            lateral_aliases={
                alias
                for alias, entry in zip(scope.aliases, query["rtable"], strict=True)
                if entry["lateral"] == "true" and _has_column(entry)
            },
        )
        self._input_order.order_aggregates(select, scope.aggregates)
        self._input_order.order_windows(select)
        order_set_calls(select)
        if query["hasDistinctOn"] == "true":
            self._input_order.order_duplicates(select)
        if select.limit or select.offset:
            # DuckDB turns a correlation or a subquery into a join.
            self._input_order.order_rows(select, is_streamed=not (_has_column(query) or _has_subquery(query)))
        return select

    def _convert_ctes(self, scope: _Scope) -> list[tree.Cte]:
        entries = scope.query["cteList"]
        scope.cte_names = {entry["ctename"]: f'"crossfeed:{next(self._aliases)}"' for entry in entries}
        if len(scope.cte_names) < len(entries):
            raise_unsupported("a line break in the name of a WITH query")
        if any(entry["search_clause"] or entry["cycle_clause"] for entry in entries):
            raise_unsupported("SEARCH or CYCLE")
        ctes = []
        for name, entry in zip(scope.cte_names.values(), entries, strict=True):
            if entry["cterefcount"] != "0":
                query = self.convert_query(entry["ctequery"])
                is_materialized = _IS_MATERIALIZED.get(entry["ctematerialized"], entry["cterefcount"] != "1")
                ctes.append(tree.Cte(name, query, entry["cterecursive"] == "true", is_materialized))
                self._input_order.add_cte(ctes[-1])
        return ctes

    def _convert_target(self, entry: RawNode) -> Scalar:
        targets = self._scopes[-1].targets
        if entry["resno"] not in targets:
            targets[entry["resno"]] = self._convert_scalar(entry["expr"])
        return targets[entry["resno"]]

    def _convert_order(self, clauses: Sequence[RawNode]) -> tuple[tree.SortKey, ...]:
        return _build_sort_keys(clauses, self._scopes[-1].query["targetList"], self._convert_target)

    def _convert_set_operation(self, node: RawNode) -> tree.Query:
        if node["node"] == "RANGETBLREF":
            return self.convert_query(self._scopes[-1].query["rtable"][int(node["rtindex"]) - 1]["subquery"])
        types = list(map(self._get_type, node["colTypes"][1:]))
        children = [node["rarg"], node["larg"]]
        while node["op"] == "1" and all(
            children[-1].get(key) == node[key] for key in ("op", "all", "colTypes")
        ):
            children[-1:] = children[-1]["rarg"], children[-1]["larg"]
        operands = [
            self._cast_columns(self._convert_set_operation(child), types) for child in reversed(children)
        ]
        return tree.SetOperation(_SET_OPERATORS[node["op"]], node["all"] == "true", operands, types)

    def _cast_columns(self, query: tree.Query, types: list[PgType]) -> tree.Query:
        """It is the planner that would add the casts of a set operation's operands."""
        if query.types == types:
            return query
        alias = next(self._aliases)
        columns = [tree.ColumnReference(pg_type, alias, index) for index, pg_type in enumerate(query.types)]
        outputs = tuple(map(self._build_implicit_cast, columns, types))
        return tree.Select(sources=[tree.QuerySource(alias, query)], outputs=outputs)

    def _convert_source(self, node: RawNode) -> tree.Source:
        if node["node"] == "JOINEXPR":
            left, right = self._convert_source(node["larg"]), self._convert_source(node["rarg"])
            return tree.Join(
                _JOIN_KINDS[int(node["jointype"])], left, right, self._convert_optional(node["quals"])
            )
        scope, index = self._scopes[-1], int(node["rtindex"]) - 1
        entry, alias = scope.query["rtable"][index], scope.aliases[index]
        if entry["rtekind"] == _RELATION:
            if entry["tablesample"]:
                raise_unsupported("TABLESAMPLE")
            return tree.TableSource(alias, int(entry["relid"]), decode_name(entry["eref"]["aliasname"]))
        if entry["rtekind"] == _SUBQUERY:
            return tree.QuerySource(alias, self.convert_query(entry["subquery"]))
        if entry["rtekind"] == _CTE:
            return tree.CteSource(alias, self._get_scope(entry["ctelevelsup"]).cte_names[entry["ctename"]])
        if entry["rtekind"] == _VALUES:
            return tree.ValuesSource(alias, list(map(self._convert_scalars, entry["values_lists"])))
        if entry["rtekind"] == _FUNCTION:
            calls = list(map(self._convert_table_function, entry["functions"]))
            return tree.FunctionSource(alias, calls, entry["funcordinality"] == "true")
        return raise_unsupported("JSON_TABLE or XMLTABLE")

    def _convert_table_function(self, node: RawNode) -> tuple[Scalar, tuple[PgType, ...]]:
        call = self._convert_scalar(node["funcexpr"])
        if call.type.name != "record" and call.type.category != "C":
            return call, ()
        if node["funccolnames"] or not isinstance(call, tree.FunctionCall) or not call.function.output_types:
            raise_unsupported("a function in FROM that returns a row type or has a column definition list")
        return call, call.function.output_types

    def _get_scope(self, levels_up: str) -> _Scope:
        return self._scopes[-1 - int(levels_up)]

    def _convert_column(self, node: RawNode) -> Scalar:
        scope, pg_type = self._get_scope(node["varlevelsup"]), self._get_type(node["vartype"])
        entry_index, index = int(node["varno"]) - 1, int(node["varattno"]) - 1
        entry, alias = scope.query["rtable"][entry_index], scope.aliases[entry_index]
        if index < -1:
            raise_unsupported("a system column")
        if index == -1:
            if entry["rtekind"] == _JOIN or len(node["varnullingrels"]) > 1:
                raise_unsupported("a whole-row reference to a join or to its nullable side")
            return tree.WholeRow(pg_type, alias, tuple(map(decode_name, entry["eref"]["colnames"])))
        if entry["rtekind"] == _JOIN:
            scopes, self._scopes = self._scopes, self._scopes[: len(self._scopes) - int(node["varlevelsup"])]
            merged_column = self._convert_scalar(entry["joinaliasvars"][index])
            self._scopes = scopes
            return merged_column
        if entry["rtekind"] == _GROUP and scope.query["groupingSets"]:
            # The parser refers to the first of equal keys. The planner gives each target entry its own key,
            # and any other copy that of the first such entry.
            targets = [
                item for item in scope.list_key_targets() if item[0].get("varattno") == node["varattno"]
            ]
            own_targets = [item for item in targets if item[0] is node]
            if not own_targets and (constant := self._convert_constant_key(entry["groupexprs"][index])):
                return constant
            index = next((key_index for _, key_index in own_targets or targets), index)
        return tree.ColumnReference(
            pg_type, scope.group_alias if entry["rtekind"] == _GROUP else alias, index
        )

    def _convert_constant_key(self, key: RawNode) -> Scalar | None:
        """Return `key` unless it has a column, a volatile call or a set-returning call.

        PostgreSQL's parser replaces each expression that equals a key with a reference. Its planner
        restores a constant one, which therefore is not NULL in a grouping set that omits the key.
        """
        if _has_column(key) or _count_set_calls(key):
            return None
        call_count = self._volatile_call_count
        value = self._convert_scalar(key)
        is_volatile, self._volatile_call_count = self._volatile_call_count > call_count, call_count
        return None if is_volatile else value

    def _convert_subquery(self, node: RawNode) -> Scalar:
        kind, query = _SUBQUERY_KINDS[node["subLinkType"]], self.convert_query(node["subselect"])
        self._subquery_aliases.append(next(self._aliases))
        test = self._convert_optional(node["testexpr"])
        pg_type = query.types[0] if kind in ("SCALAR", "ARRAY") else self._get_type("16")
        if kind == "ARRAY":
            self._input_order.order_rows(query, is_streamed=False)
            pg_type = self._catalog.find_array_type(pg_type) or raise_unsupported("an array of arrays")
        return tree.Subquery(pg_type, kind, query, self._subquery_aliases.pop(), test)

    def _convert_parameter(self, node: RawNode) -> Scalar:
        pg_type, index = self._get_type(node["paramtype"]), int(node["paramid"]) - 1
        if node["paramkind"] == "0":
            return tree.Parameter(pg_type, index)
        return tree.ColumnReference(pg_type, self._subquery_aliases[-1], index)

    def _convert_aggregate(self, node: RawNode) -> Scalar:
        call_count = self._volatile_call_count
        is_ordered_set = node["aggkind"] != "n"
        values = {entry["resno"]: self._convert_scalar(entry["expr"]) for entry in node["args"]}
        inputs = tuple(values[entry["resno"]] for entry in node["args"] if entry["resjunk"] == "false")
        call = tree.FunctionCall(
            self._get_type(node["aggtype"]),
            self._convert_scalars(node["aggdirectargs"]) if is_ordered_set else inputs,
            self._catalog.get_function(int(node["aggfnoid"])),
        )
        scope = self._get_scope(node["agglevelsup"])
        aggregate = tree.Aggregate(
            call.type,
            call,
            self._convert_optional(node["aggfilter"]),
            group_alias=scope.group_alias,
            is_distinct=bool(node["aggdistinct"]),
            order=_build_sort_keys(node["aggorder"], node["args"], lambda entry: values[entry["resno"]]),
            is_ordered_set=is_ordered_set,
        )
        scope.aggregates.append(aggregate)
        if self._volatile_call_count > call_count:
            scope.volatile_aggregates.append(aggregate)
        return aggregate

    def _convert_grouping_mask(self, node: RawNode) -> Scalar:
        scope = self._get_scope(node["agglevelsup"])
        return tree.GroupingMask(
            self._get_type("23"), scope.group_alias, scope.get_key_indexes(node["refs"][1:])
        )

    def _convert_window_call(self, node: RawNode) -> Scalar:
        [clause] = [
            item for item in self._scopes[-1].query["windowClause"] if item["winref"] == node["winref"]
        ]
        options = int(clause["frameOptions"])
        window = tree.Window(
            tuple(key.value for key in self._convert_order(clause["partitionClause"])),
            self._convert_order(clause["orderClause"]),
            _find_flag(options, _FRAME_UNITS),
            tree.FrameBound(
                self._convert_optional(clause["startOffset"]), _find_flag(options, _FRAME_STARTS)
            ),
            tree.FrameBound(
                self._convert_optional(clause["endOffset"]), _find_flag(options >> 1, _FRAME_STARTS)
            ),
            _find_flag(options, _FRAME_EXCLUSIONS),
        )
        function = self._catalog.get_function(int(node["winfnoid"]))
        call_count = self._volatile_call_count
        call = tree.FunctionCall(
            self._get_type(node["wintype"]), self._convert_scalars(node["args"]), function
        )
        aggregate = tree.Aggregate(call.type, call, self._convert_optional(node["aggfilter"]), window)
        self._scopes[-1].window_calls.append(aggregate)
        if self._volatile_call_count > call_count:
            self._scopes[-1].volatile_aggregates.append(aggregate)
        return aggregate


def _has_column(part: object, min_levels_up: int = 0) -> bool:
    """Return whether `part` reads a column of a query that is not inside it."""
    if not isinstance(part, dict):
        return isinstance(part, list) and any(_has_column(item, min_levels_up) for item in part)
    if part.get("node") == "VAR":
        return int(part["varlevelsup"]) >= min_levels_up
    return _has_column([*part.values()], min_levels_up + (part.get("node") == "QUERY"))


def _has_subquery(part: object) -> bool:
    if isinstance(part, dict):
        return part.get("node") == "SUBLINK" or _has_subquery([*part.values()])
    return isinstance(part, list) and any(map(_has_subquery, part))


def _count_set_calls(part: object) -> int:
    if isinstance(part, dict):
        return ("true" in (part.get("funcretset"), part.get("opretset"))) + _count_set_calls([*part.values()])
    return sum(map(_count_set_calls, part)) if isinstance(part, list) else 0


def _find_flag(options: int, keywords_by_flag: Mapping[int, str]) -> str:
    return next((keywords for flag, keywords in keywords_by_flag.items() if options & flag), "")


def _build_sort_keys(
    clauses: Sequence[RawNode], entries: Sequence[RawNode], convert_entry: Callable[[RawNode], Scalar]
) -> tuple[tree.SortKey, ...]:
    entries_by_reference = {entry["ressortgroupref"]: entry for entry in entries} if clauses else {}
    return tuple(
        tree.SortKey(
            convert_entry(entries_by_reference[clause["tleSortGroupRef"]]),
            clause["reverse_sort"] == "true",
            clause["nulls_first"] == "true",
        )
        for clause in clauses
    )


def _expand_grouping_sets(scope: _Scope) -> list[tuple[int, ...]]:
    def expand_item(node: RawNode) -> list[tuple[int, ...]]:
        if node["kind"] in "01":  # An empty set, or a list of keys.
            return [scope.get_key_indexes(node["content"][1:])]
        parts = [keys for child in node["content"] for keys in expand_item(child)]
        if node["kind"] == "2":  # ROLLUP
            return [sum(parts[:length], ()) for length in range(len(parts), -1, -1)]
        return multiply_sets([keys, ()] for keys in parts) if node["kind"] == "3" else parts  # CUBE, or SETS

    def multiply_sets(factors: Iterable[list[tuple[int, ...]]]) -> list[tuple[int, ...]]:
        return [tuple(sorted(set(itertools.chain(*choice)))) for choice in itertools.product(*factors)]

    sets = multiply_sets(map(expand_item, scope.query["groupingSets"]))
    return list(dict.fromkeys(sets)) if scope.query["groupDistinct"] == "true" else sets
