"""Emits queries: their sources, their clauses and the subqueries in their expressions."""

from collections.abc import Sequence
from dataclasses import replace

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.emitter import operations
from crossfeed.serving.sql.emitter.rows import (
    Rows,
    align_columns,
    build_group_keys,
    combine_rows,
    has_plain_equality,
    list_stored_parts,
    read_stored_parts,
    remove_duplicates,
)
from crossfeed.serving.sql.emitter.scalars import DerivedTable, Grouping, ScalarEmitter
from crossfeed.serving.sql.values.calls import SortItem
from crossfeed.serving.sql.values.comparison import (
    build_equality_key,
    convert_to_text_numeric,
    widen_decimal,
)
from crossfeed.serving.sql.values.expression import MAX_PRECISION, Expression, raise_unsupported
from crossfeed.serving.wire.pg_types import BOOL, INT8


class QueryEmitter(ScalarEmitter):
    """Emits one statement."""

    def emit_query(self, query: tree.Query) -> Rows:
        hoisted_unnests, self._hoisted_unnests = self._hoisted_unnests, None
        if isinstance(query, tree.SetOperation):
            operands = list(map(self.emit_query, query.operands))
            rows = combine_rows(query.operator, query.keeps_duplicates, operands, self._names)
        else:
            rows = self._emit_select(query)
        self._hoisted_unnests = hoisted_unnests
        return rows

    def _emit_select(self, select: tree.Select) -> Rows:
        ctes = ", ".join(map(self._emit_cte, select.ctes))
        sources = list(map(self._emit_source, select.sources))
        where_sql = f" WHERE {self._emit_scalar(select.condition).sql}" if select.condition else ""
        grouping = self._start_grouping(select, sources) if select.group_alias else None
        having_sql = f" WHERE {self._emit_scalar(select.having).sql}" if select.having else ""
        keys = [*select.distinct_keys, *(key.value for key in select.order)]
        nodes = [*select.outputs, *dict.fromkeys(key for key in keys if key not in select.outputs)]
        call_counts = (self._volatile_call_count, self._unnest_count)
        values = list(map(self._emit_scalar, nodes))

        clauses_sql = (f"FROM {', '.join(sources)}" if sources else "") + where_sql
        if grouping:
            clauses_sql = (
                f"FROM ({_format_grouping(grouping, select, clauses_sql)}) {grouping.alias}{having_sql}"
            )
        rows = Rows(values, clauses_sql)
        if call_counts != (self._volatile_call_count, self._unnest_count):
            rows = rows.wrap_in_subquery(
                next(self._names)
            )  # Later clauses must not repeat or drop these calls.
        rows = self._apply_modifiers(select, nodes, rows)
        with_sql = f"WITH {'RECURSIVE ' if any(cte.is_recursive for cte in select.ctes) else ''}{ctes} "
        return Rows(rows.values[: len(select.outputs)], rows.clauses_sql, with_sql if ctes else "")

    def _start_grouping(self, select: tree.Select, sources: list[str]) -> Grouping:
        """Emit the group keys. Set-returning calls in them are appended to `sources`."""
        assert select.group_alias
        unnests = self._hoisted_unnests = DerivedTable(next(self._names))
        values = list(map(self._emit_scalar, select.group_keys))
        self._hoisted_unnests = None
        if unnests.names_by_sql:
            sources.append(f"({Rows([], '').format_select(unnests.names_by_sql)}) {unnests.alias}")
        grouping = self._groupings[select.group_alias] = Grouping(
            select.group_alias, keys=build_group_keys(values)
        )
        self._sources[grouping.alias] = [
            _read_group_key(grouping, value, key) for value, key in zip(values, grouping.keys, strict=True)
        ]
        return grouping

    def _apply_modifiers(self, select: tree.Select, nodes: Sequence[tree.Scalar], rows: Rows) -> Rows:
        """Apply DISTINCT, ORDER BY, OFFSET and LIMIT to `rows`, whose values are those of `nodes`."""

        def format_order() -> str:
            items = [SortItem(rows.values[nodes.index(key.value)], *key[1:]) for key in select.order]
            keys = ", ".join(item.sql for item in items if not item.value.is_constant)
            return f"ORDER BY {keys}" if keys else ""

        if select.distinct_keys:
            keys = [rows.values[nodes.index(key)] for key in select.distinct_keys]
            if len(keys) < len(nodes):
                rows = rows.append_clause(format_order())
            rows = remove_duplicates(rows, keys, next(self._names))
        limit, offset = (self._emit_row_count(node) for node in (select.limit, select.offset))
        if select.has_ties and limit:
            rows = rows.wrap_in_subquery(next(self._names))
            rank = f"rank() OVER ({format_order()})"
            rows, limit = (
                rows.append_clause(f"QUALIFY {limit} > 0 AND {rank} - {offset or 0} <= {limit}"),
                None,
            )
        clauses = [format_order(), limit and f"LIMIT {limit}", offset and f"OFFSET {offset}"]
        return rows.append_clause(" ".join(filter(None, clauses)))

    def _emit_row_count(self, node: tree.Scalar | None) -> str | None:
        if node is None:
            return None
        count = self._emit_scalar(node)
        return count.constant if count.is_constant else count.sql

    def _emit_cte(self, cte: tree.Cte) -> str:
        if cte.is_recursive:
            return f"{cte.name} AS ({self._emit_recursion(cte)})"
        call_count = self._volatile_call_count
        rows = self.emit_query(cte.query)
        self._sources[cte.name] = rows.values
        keyword = "MATERIALIZED " if self._volatile_call_count > call_count else ""
        return f"{cte.name} AS {keyword}({rows.format_select()})"

    def _emit_recursion(self, cte: tree.Cte) -> str:
        """A numeric column is a DECIMAL if every iteration keeps its scale, and text otherwise."""
        union = cte.query
        if not isinstance(union, tree.SetOperation):
            raise_unsupported("WITH inside a recursive query")
        *initial_terms, recursive_term = union.operands
        initial = self.emit_query(
            replace(union, operands=initial_terms) if initial_terms[1:] else initial_terms[0]
        )
        values = list(map(_widen_for_recursion, initial.values))
        while True:
            self._sources[cte.name] = values
            step = self.emit_query(recursive_term)
            step_values = [
                _widen_for_recursion(step_value) if value.precision else convert_to_text_numeric(step_value)
                for value, step_value in zip(values, step.values, strict=True)
            ]
            mismatches = [
                old.duckdb_type != new.duckdb_type for old, new in zip(values, step_values, strict=True)
            ]
            if not any(mismatches):
                break
            index = mismatches.index(True)
            values[index] = convert_to_text_numeric(values[index])
        if not union.keeps_duplicates and not has_plain_equality(values):
            raise_unsupported("a recursive UNION without ALL on columns of these types")
        first_sql, step_sql = (
            rows.format_select(list_stored_parts(outputs))
            for rows, outputs in ((initial, values), (step, step_values))
        )
        return f"({first_sql}) UNION {'ALL ' if union.keeps_duplicates else ''}({step_sql})"

    def _emit_source(self, source: tree.Source) -> str:
        match source:
            case tree.Join():
                left, right = self._emit_source(source.left), self._emit_source(source.right)
                right = f"({right})" if isinstance(source.right, tree.Join) else right
                condition = self._emit_scalar(source.condition).sql if source.condition else "true"
                return f"{left} {source.kind} JOIN {right} ON {condition}"
            case tree.TableSource():
                table = self._context.tables.get(source.oid) or raise_unsupported(
                    f"the system table {source.name}"
                )
                self._sources[source.alias] = table
                return f"{table.sql} {source.alias}"
            case tree.FunctionSource():
                return self._emit_function_source(source)
            case tree.CteSource():
                values, sql = self._sources[source.name], f"{source.name} {source.alias}"
            case tree.QuerySource():
                rows = self.emit_query(source.query)
                values, sql = rows.values, f"({rows.format_select()}) {source.alias}"
            case tree.ValuesSource():
                aligned = align_columns([list(map(self._emit_scalar, row)) for row in source.rows])
                items = ", ".join(f"({', '.join(list_stored_parts(row))})" for row in aligned)
                names = ", ".join(f"c{number}" for number, _ in enumerate(list_stored_parts(aligned[0]), 1))
                values, sql = aligned[0], f"(VALUES {items}) {source.alias}({names})"
        assert isinstance(values, list)
        self._sources[source.alias] = read_stored_parts(values, source.alias)
        return sql

    def _emit_function_source(self, source: tree.FunctionSource) -> str:
        table, values, lengths = DerivedTable(source.alias), [], []
        for call, field_types in source.calls:
            value = self._emit_scalar(call)
            returns_set = isinstance(call, tree.FunctionCall) and call.function.returns_set
            lengths.append(f"len({value.origin})" if returns_set else "1")
            value = table.add_value(value)
            fields = [
                operations.select_field(value, index, pg_type) for index, pg_type in enumerate(field_types)
            ]
            values += fields or [value]
        if source.has_ordinality:
            numbers = f"unnest(generate_series(1, greatest({', '.join(lengths)})))"
            values.append(table.add_value(Expression(numbers, INT8)))
        self._sources[source.alias] = values
        return f"({Rows([], '').format_select(table.names_by_sql)}) {source.alias}"

    def _emit_subquery(self, node: tree.Subquery) -> Expression:
        outer_aliases, read_count = set(self._sources), len(self._read_aliases)
        rows = self.emit_query(node.query)
        if node.kind == "EXISTS":
            return Expression(f"(EXISTS ({rows.format_select([])}))", BOOL)
        if node.kind == "ARRAY":
            return Expression(
                f"ARRAY({rows.format_select([convert_to_text_numeric(rows.values[0]).sql])})", node.type
            )
        if node.kind == "SCALAR":
            [value] = rows.values
            return value.replace_sql(
                *(f"({rows.format_select([sql])})" for sql in list_stored_parts([value]))
            )
        assert node.test
        is_correlated = not outer_aliases.isdisjoint(self._read_aliases[read_count:])
        if node.kind != "ROW" and (comparison := self._emit_set_comparison(node, rows, is_correlated)):
            return Expression(comparison, BOOL)
        rows = rows.wrap_in_subquery(node.alias)
        self._sources[node.alias] = rows.values
        tests = f"({rows.format_select([self._emit_scalar(node.test).sql])})"
        return Expression(tests if node.kind == "ROW" else f"(true = {node.kind} {tests})", BOOL)

    def _emit_set_comparison(self, node: tree.Subquery, rows: Rows, is_correlated: bool) -> str | None:
        """Return ANY or ALL in a form for which DuckDB has a join, if there is one."""
        tests: Sequence[tree.Scalar | None] = [node.test]
        if isinstance(node.test, tree.Operation) and node.test.kind is tree.OperationKind.AND:
            tests = node.test.arguments if node.kind == "ANY" and not is_correlated else tests
        self._sources[node.alias] = rows.values
        pairs, operator = [], ""
        for test in tests:
            if not isinstance(test, tree.FunctionCall) or not (operator := test.operator or ""):
                return None
            if not operations.is_decided_by_keys(operator, test.arguments[0].type, test.arguments[1].type):
                return None
            pairs.append(
                operations.build_comparison_keys(operator, list(map(self._emit_scalar, test.arguments)))
            )
        outer_keys, inner_keys = zip(*pairs, strict=True)
        return f"(({', '.join(outer_keys)}) {operator} {node.kind} ({rows.format_select(inner_keys)}))"


def _read_group_key(grouping: Grouping, value: Expression, key: str) -> Expression:
    """Where equal values differ, as 1.0 and 1.00 do, PostgreSQL too returns any one of them."""
    sql = grouping.add_column(key)
    if build_equality_key(value) != value.sql:
        sql = f"CASE WHEN {sql} IS NOT NULL THEN {grouping.add_column(f'min({value.sql})')} END"
    return value.replace_sql(sql, value.scale_sql and grouping.add_column(f"min({value.scale_sql})"))


def _format_grouping(grouping: Grouping, select: tree.Select, clauses_sql: str) -> str:
    if select.grouping_sets is not None:
        sets = (
            f"({', '.join(grouping.keys[index] for index in indexes)})" for indexes in select.grouping_sets
        )
        clauses_sql += f" GROUP BY GROUPING SETS ({', '.join(sets)})"
    elif grouping.keys:
        clauses_sql += f" GROUP BY {', '.join(grouping.keys)}"
    return Rows([], clauses_sql).format_select(grouping.names_by_sql or ["count(*)"])


def _widen_for_recursion(value: Expression) -> Expression:
    if value.precision and not value.scale_sql:
        return widen_decimal(value, MAX_PRECISION, value.scale)
    return convert_to_text_numeric(value)
