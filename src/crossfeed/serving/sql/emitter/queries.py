"""Emits queries: their sources, their clauses and the subqueries in their expressions."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.traversal import split_conjunction
from crossfeed.serving.sql.emitter import operations
from crossfeed.serving.sql.emitter.frames import WindowInput, is_calendar_offset
from crossfeed.serving.sql.emitter.rows import (
    DerivedTable,
    Grouping,
    Rows,
    align_columns,
    build_group_keys,
    combine_rows,
    has_plain_equality,
    list_stored_parts,
    read_stored_parts,
    remove_duplicates,
)
from crossfeed.serving.sql.emitter.scalars import ScalarEmitter
from crossfeed.serving.sql.templates.arrays import SERIES_SIGNATURES
from crossfeed.serving.sql.values.calls import DuckDbAggregate, SortItem
from crossfeed.serving.sql.values.catalog import Volatility
from crossfeed.serving.sql.values.comparison import (
    build_equality_key,
    convert_to_text_numeric,
    is_float_array,
    pass_as_text,
    widen_decimal,
)
from crossfeed.serving.sql.values.expression import (
    MAX_PRECISION,
    Expression,
    get_duckdb_type,
    raise_unsupported,
)
from crossfeed.serving.wire.pg_types import BOOL, INT8

LateSql = Callable[[], str]
"""Formats a source once it is known which of its columns are read, so that a scan reads no others."""


class QueryEmitter(ScalarEmitter):
    """Emits one statement."""

    def emit_query(self, query: tree.Query) -> Rows:
        hoisted_unnests, self._hoisted_unnests = self._hoisted_unnests, None
        unnest_count = self._unnest_count
        had_one_input_row, self._has_one_input_row = self._has_one_input_row, False
        if isinstance(query, tree.SetOperation):
            operands = list(map(self.emit_query, query.operands))
            rows = combine_rows(query.operator, query.keeps_duplicates, operands, self._names)
        else:
            own_aliases = [*_list_aliases(query.sources), query.group_alias]
            with self._enter_correlation(self._sources.keys() - own_aliases):
                rows = self._emit_select(query)
        self._hoisted_unnests, self._unnest_count = hoisted_unnests, unnest_count
        self._has_one_input_row = had_one_input_row
        return rows

    def _emit_select(self, select: tree.Select) -> Rows:
        ctes = list(map(self._emit_cte, select.ctes))
        sources = self._emit_sources(select)
        where_sql = f" WHERE {self._emit_condition(select.condition)}" if select.condition else ""
        self._emit_source_conditions(select)
        projections, known_values = self._projections, self._known_values
        if select.has_projected_call:
            sources, where_sql = [self._project_call(select, sources, where_sql)], ""
        if calls := [node for node in select.volatile_aggregates if not node.window]:
            sources, where_sql = [self._project_sources(select, calls, sources, where_sql)], ""
        grouping = self._start_grouping(select, sources) if select.group_alias else None
        having_sql = f" WHERE {self._emit_condition(select.having)}" if select.having else ""
        keys = [*select.distinct_keys, *(key.value for key in select.order)]
        nodes = [*select.outputs, *dict.fromkeys(key for key in keys if key not in select.outputs)]
        call_counts = (self._volatile_call_count, self._unnest_count)
        projection = self._project_window_keys(select)
        values, unnesting_nodes, read_count = [], set(), len(self._read_values)
        # DuckDB evaluates a correlated query for all outer rows at once.
        self._has_one_input_row = not self._outer_aliases and _has_one_input_row(select)
        for node in nodes:
            unnest_count = self._unnest_count
            values.append(self._emit_scalar(node))
            if self._unnest_count > unnest_count:
                unnesting_nodes.add(node)
        if select.distinct_keys and select.order and unnesting_nodes and unnesting_nodes.isdisjoint(keys):
            # PostgreSQL postpones these calls until it has removed the duplicates.
            raise_unsupported("a set-returning function in the select list of DISTINCT ON with ORDER BY")

        def format_clauses() -> str:
            return _format_sources(sources) + where_sql

        if grouping:
            if not grouping.names_by_sql:
                grouping.add_aggregate(DuckDbAggregate("count", ("*",)))
            groups_sql = self._format_groups(grouping, select, format_clauses)
            clauses_sql = f"FROM {self._add_hidden_columns(grouping.alias, groups_sql)}{having_sql}"
        else:
            clauses_sql = format_clauses()
        if projection:
            clauses_sql = f"FROM {projection.format_table(Rows([], clauses_sql))}"
        self._projections, self._known_values = projections, known_values
        rows = Rows(values, clauses_sql)
        own_aliases = [select.group_alias] if grouping else _list_aliases(select.sources)
        inputs = [value for alias, value in self._read_values[read_count:] if alias in own_aliases]
        if is_wrapped := call_counts != (self._volatile_call_count, self._unnest_count):
            rows = rows.wrap_in_subquery(
                next(self._names)
            )  # Later clauses must not repeat or drop these calls.
        rows = self._apply_modifiers(
            select,
            nodes,
            rows,
            self._decide_tie_breaking(select, bool(unnesting_nodes)),
            None if is_wrapped or select.distinct_keys or select.window_keys else inputs,
        )
        keywords = "WITH RECURSIVE" if any(cte.is_recursive for cte in select.ctes) else "WITH"
        with_sql = f"{keywords} {_join_late(ctes)} "
        return Rows(rows.values[: len(select.outputs)], rows.clauses_sql, with_sql if ctes else "")

    def _emit_sources(self, select: tree.Select) -> list[LateSql]:
        return list(map(self._emit_source, select.sources[: 1 if select.has_projected_call else None]))

    def _format_groups(self, grouping: Grouping, select: tree.Select, format_clauses: LateSql) -> str:
        """Return the table of the groups of the rows that the FROM and WHERE clauses give."""
        clauses_sql = format_clauses()
        if select.grouping_sets is not None:
            sets = (
                f"({', '.join(grouping.keys[index] for index in indexes)})"
                for indexes in select.grouping_sets
            )
            clauses_sql += f" GROUP BY GROUPING SETS ({', '.join(sets)})"
        elif grouping.keys:
            clauses_sql += f" GROUP BY {', '.join(grouping.keys)}"
        return grouping.format_table(Rows([], clauses_sql))

    def _emit_source_conditions(self, select: tree.Select) -> None:
        """Repeat the conditions on a numbered source inside it, since no planner moves them past a window."""
        aliases = select.numbered_aliases.intersection(_list_preserved_aliases(select.sources))
        self._source_conditions |= {alias: [] for alias in aliases}
        for node in filter(_is_plain_value, split_conjunction(select.condition) if aliases else ()):
            read_count = len(self._read_aliases)
            sql = self._emit_condition(node)
            match list(set(self._read_aliases[read_count:])):
                case [alias] if alias in aliases:
                    self._source_conditions[alias].append(sql)

    def _project_call(self, select: tree.Select, sources: list[LateSql], where_sql: str) -> LateSql:
        """Return a subquery with the call in its select list. DuckDB may turn a lateral one into a join."""
        view, call = select.sources
        assert isinstance(view, tree.TableSource) and isinstance(call, tree.FunctionSource)
        projection = self._emit_calls(call)
        self._projections = self._projections | {view.alias: projection}
        return lambda: projection.format_table(Rows([], _format_sources(sources) + where_sql))

    def _project_sources(
        self, select: tree.Select, calls: Sequence[tree.Aggregate], sources: list[LateSql], where_sql: str
    ) -> LateSql:
        """Return a subquery of the rows to be grouped, which evaluates the volatile inputs of `calls`."""
        projection = DerivedTable(next(self._names))
        self._input_tables |= dict.fromkeys(calls, projection)
        self._projections = self._projections | dict.fromkeys(_list_aliases(select.sources), projection)
        return lambda: projection.format_table(Rows([], _format_sources(sources) + where_sql))

    def _start_grouping(self, select: tree.Select, sources: list[LateSql]) -> Grouping:
        """Emit the group keys. Set-returning calls in them are appended to `sources`."""
        assert select.group_alias
        unnests = self._hoisted_unnests = DerivedTable(next(self._names))
        outer_aliases, read_count = (
            self._sources.keys() - _list_aliases(select.sources),
            len(self._read_aliases),
        )
        values = list(map(self._emit_scalar, select.group_keys))
        if select.grouping_sets and not outer_aliases.isdisjoint(self._read_aliases[read_count:]):
            raise_unsupported(
                "a column of an outer query in a grouping set"
            )  # DuckDB would not make it NULL.
        self._hoisted_unnests = None
        if unnests.names_by_sql:
            sources.append(unnests.format_table)
        grouping = self._groupings[select.group_alias] = Grouping(
            select.group_alias, keys=build_group_keys(values)
        )
        self._sources[grouping.alias] = [
            _read_group_key(grouping, value, key) for value, key in zip(values, grouping.keys, strict=True)
        ]
        return grouping

    def _project_window_keys(self, select: tree.Select) -> DerivedTable | None:
        """Compute the keys in a subquery. DuckDB refuses one that it deems volatile, as it does `error`."""
        keys = [key for key in select.window_keys if not isinstance(key, tree.ColumnReference)]
        calls = [node for node in select.volatile_aggregates if node.window]
        windows = list(filter(self._has_calendar_offset, select.windows))
        if not (keys or calls or windows):
            return None
        projection = WindowInput(next(self._names))
        self._window_inputs |= dict.fromkeys(windows, projection)
        self._input_tables |= dict.fromkeys(calls, projection)
        values = {key: projection.add_value(self._emit_scalar(key)) for key in dict.fromkeys(keys)}
        aliases = [select.group_alias] if select.group_alias else _list_aliases(select.sources)
        self._known_values = self._known_values | values
        self._projections = self._projections | dict.fromkeys(aliases, projection)
        return projection

    def _has_calendar_offset(self, window: tree.Window) -> bool:
        return window.unit == "RANGE" and any(
            is_calendar_offset(window.order[0].value.type, self._emit_scalar(offset), self._context.time_zone)
            for offset in (window.start.offset, window.end.offset)
            if offset
        )

    def _decide_tie_breaking(self, select: tree.Select, has_unnest: bool) -> bool:
        """Return whether to also sort by the outputs, so that each copy of a subquery keeps the same rows.

        Templates and display scales repeat a subquery's text, and DuckDB evaluates each copy by itself.
        The order that rows have from an array or from an inner query must stay as it is.
        """
        drops_ties = (
            select.limit
            or select.offset
            or not set(select.distinct_keys or select.outputs) >= set(select.outputs)
        )
        if not (self._is_in_repeated_subquery and drops_ties):
            return False
        reads_only_tables = all(map(_reads_only_tables, select.sources))
        breaks_ties = not (has_unnest or select.has_ties) and (bool(select.order) or reads_only_tables)
        self._order_dependency_count += not breaks_ties
        return breaks_ties

    def _apply_modifiers(
        self,
        select: tree.Select,
        nodes: Sequence[tree.Scalar],
        rows: Rows,
        breaks_ties: bool,
        inputs: Sequence[Expression] | None,
    ) -> Rows:
        """Apply DISTINCT, ORDER BY, OFFSET and LIMIT to `rows`, whose values are those of `nodes`.

        Ties are broken by the values' `inputs`, if given, since a value may fail on a row that is dropped.
        """

        def format_order(order: Sequence[tree.SortKey] = select.order) -> str:
            items = [SortItem(rows.values[nodes.index(key.value)], *key[1:]) for key in order]
            keys = [item.sql for item in items if not item.value.is_constant]
            if breaks_ties:  # A constant display scale would be read as the position of an output.
                parts = list_stored_parts(value for value in inputs or rows.values if not value.is_constant)
                keys += [sql for sql in parts if sql not in keys and not sql.isdecimal()]
            return f"ORDER BY {', '.join(keys)}" if keys else ""

        if select.distinct_keys:
            keys = [rows.values[nodes.index(key)] for key in select.distinct_keys]
            if len(keys) < len(nodes):
                rows = rows.append_clause(format_order())
            rows = remove_duplicates(rows, keys, next(self._names))
        limit, offset = (self._emit_row_count(node) for node in (select.limit, select.offset))
        if select.has_ties and limit:
            rows = rows.wrap_in_subquery(next(self._names))
            rank = f"rank() OVER ({format_order(select.order[: select.tie_key_count])})"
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

    def _emit_cte(self, cte: tree.Cte) -> LateSql:
        if cte.is_recursive:
            sql = self._emit_recursion(cte)
            return lambda: f"{cte.name} AS ({sql})"
        call_count = self._volatile_call_count
        rows = self.emit_query(cte.query)
        table = self._add_subquery(cte.name, rows)
        keyword = "MATERIALIZED " if self._volatile_call_count > call_count else ""
        return lambda: f"{cte.name} AS {keyword}({rows.format_select(table.names_by_sql)})"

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

    def _emit_source(self, source: tree.Source) -> LateSql:
        match source:
            case tree.Join():
                left, right = self._emit_source(source.left), self._emit_source(source.right)
                condition = self._emit_condition(source.condition) if source.condition else "true"
                pattern = (
                    "{} {} JOIN ({}) ON {}" if isinstance(source.right, tree.Join) else "{} {} JOIN {} ON {}"
                )
                return lambda: pattern.format(left(), source.kind, right(), condition)
            case tree.QuerySource():
                rows = self.emit_query(source.query)
                subquery = self._add_subquery(source.alias, rows)
                return lambda: self._add_hidden_columns(source.alias, subquery.format_table(rows))
            case tree.TableSource():
                if not (table := self._context.tables.get(source.oid)):
                    raise_unsupported(f"the system table {source.name}")
                self._sources[source.alias], sql = table, f"{table.sql} {source.alias}"
            case tree.CteSource():
                values, sql = self._sources[source.name], f"{source.name} {source.alias}"
                assert isinstance(values, list)
                if cte := self._subqueries.get(source.name):
                    self._subqueries[source.alias] = DerivedTable(source.alias, cte.names_by_sql)
                self._sources[source.alias] = values if cte else read_stored_parts(values, source.alias)
            case tree.FunctionSource():
                with self._enter_correlation(self._sources):
                    sql = self._emit_function_source(source)
            case tree.ValuesSource():
                with self._enter_correlation(self._sources):
                    sql = self._emit_values(source)
        return lambda: self._add_hidden_columns(source.alias, sql)

    def _add_subquery(self, alias: str, rows: Rows) -> DerivedTable:
        self._sources[alias], self._subqueries[alias] = rows.values, DerivedTable(alias)
        return self._subqueries[alias]

    def _emit_values(self, source: tree.ValuesSource) -> str:
        rows = align_columns([list(map(self._emit_scalar, row)) for row in source.rows])
        items = ", ".join(f"({', '.join(list_stored_parts(row))})" for row in rows)
        names = ", ".join(f"c{number}" for number, _ in enumerate(list_stored_parts(rows[0]), 1))
        self._sources[source.alias] = read_stored_parts(rows[0], source.alias)
        return f"(VALUES {items}) {source.alias}({names})"

    def _emit_function_source(self, source: tree.FunctionSource) -> str:
        match source.calls:
            case [(tree.FunctionCall() as series, _)] if series.function.signature in SERIES_SIGNATURES:
                if sql := self._emit_series(source.alias, series):
                    return sql
        return self._emit_calls(source).format_table()

    def _emit_calls(self, source: tree.FunctionSource) -> DerivedTable:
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
            values.append(table.add_value(operations.build_ordinality(lengths)))
        self._sources[source.alias] = values
        return table

    def _emit_series(self, alias: str, call: tree.FunctionCall) -> str | None:
        """Stream the values, which as a list would all be in memory, unless the bounds read other rows."""
        outer_aliases, read_count = set(self._sources), len(self._read_aliases)
        bounds = list(map(self._emit_scalar, call.arguments))
        if not outer_aliases.isdisjoint(self._read_aliases[read_count:]):
            return None
        table, name = DerivedTable(alias), next(self._names)
        if all(bound.is_constant for bound in bounds):
            start, stop = (bound.sql for bound in bounds)
            clauses_sql = f"FROM generate_series({start}, {stop}) {name}(c1)"
        else:  # A lateral call becomes a join, which loses the order.
            inputs = DerivedTable(next(self._names))
            start, stop = (inputs.add_column(bound.sql) for bound in bounds)
            clauses_sql = f"FROM {inputs.format_table()}, generate_series({start}, {stop}) {name}(c1)"
            clauses_sql += f" ORDER BY {name}.c1"
        self._sources[alias] = [
            table.add_value(Expression(f"CAST({name}.c1 AS {get_duckdb_type(call.type)})", call.type)),
            table.add_value(Expression(f"({name}.c1 - {start} + 1)", INT8)),
        ]
        return table.format_table(Rows([], clauses_sql))

    def _emit_subquery(self, node: tree.Subquery) -> Expression:
        outer_aliases, read_count = set(self._sources), len(self._read_aliases)
        was_repeated, dependency_count = self._is_in_repeated_subquery, self._order_dependency_count
        self._is_in_repeated_subquery = node.kind != "EXISTS"
        rows = self.emit_query(node.query)
        self._is_in_repeated_subquery = was_repeated
        if node.kind == "EXISTS":
            return Expression(f"(EXISTS ({rows.format_select([])}))", BOOL)
        if node.kind == "ARRAY":
            return Expression(
                f"ARRAY({rows.format_select([convert_to_text_numeric(rows.values[0]).sql])})", node.type
            )
        if node.kind == "SCALAR":
            [value] = rows.values
            if is_float_array(value.type):
                return pass_as_text(value, lambda text: f"({rows.format_select([text])})")
            if self._order_dependency_count > dependency_count:
                value = convert_to_text_numeric(value)  # The digits and the scale must come from one row.
            return value.replace_sql(
                *(f"({rows.format_select([sql])})" for sql in list_stored_parts([value]))
            )
        assert node.test
        is_correlated = not outer_aliases.isdisjoint(self._read_aliases[read_count:])
        if node.kind != "ROW" and (comparison := self._emit_set_comparison(node, rows, is_correlated)):
            return Expression(comparison, BOOL)
        rows = rows.wrap_in_subquery(node.alias)
        self._sources[node.alias] = rows.values
        with self._enter_correlation(outer_aliases - {node.alias}):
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


def _join_late(parts: Sequence[LateSql]) -> str:
    return ", ".join(format_part() for format_part in parts)


def _format_sources(sources: Sequence[LateSql]) -> str:
    return f"FROM {_join_late(sources)}" if sources else ""


def _list_aliases(sources: Sequence[tree.Source]) -> list[str]:
    aliases = []
    for source in sources:
        aliases += (
            _list_aliases([source.left, source.right]) if isinstance(source, tree.Join) else [source.alias]
        )
    return aliases


def _list_preserved_aliases(sources: Sequence[tree.Source]) -> Iterator[str]:
    """Yield the aliases whose columns no outer join sets to NULL."""
    for source in sources:
        if not isinstance(source, tree.Join):
            yield source.alias
        elif source.kind in ("INNER", "LEFT"):
            yield from _list_preserved_aliases(
                [source.left, source.right] if source.kind == "INNER" else [source.left]
            )


def _has_one_input_row(select: tree.Select) -> bool:
    """Return whether the select list is evaluated for at most one row."""
    return not (select.group_keys or select.grouping_sets) if select.group_alias else not select.sources


def _is_plain_value(node: tree.Scalar) -> bool:
    """Return whether `node` has no aggregate, subquery, volatile call or set-returning call."""
    if isinstance(node, tree.FunctionCall) and (
        node.function.returns_set or node.function.volatility is Volatility.VOLATILE
    ):
        return False
    if isinstance(node, tree.Binding) and not _is_plain_value(node.body):
        return False
    if isinstance(node, tree.Application):
        return all(map(_is_plain_value, node.arguments))
    return not isinstance(node, tree.Aggregate | tree.GroupingMask | tree.Subquery)


def _reads_only_tables(source: tree.Source) -> bool:
    if isinstance(source, tree.Join):
        return _reads_only_tables(source.left) and _reads_only_tables(source.right)
    return isinstance(source, tree.TableSource)


def _read_group_key(grouping: Grouping, value: Expression, key: str) -> Expression:
    """Where equal values differ, as 1.0 and 1.00 do, PostgreSQL too returns any one of them."""

    def add_minimum(sql: str) -> str:
        return grouping.add_aggregate(DuckDbAggregate("min", (sql,)))

    sql = grouping.add_column(key)
    if build_equality_key(value) != value.sql:
        sql = f"CASE WHEN {sql} IS NOT NULL THEN {add_minimum(value.sql)} END"
    return value.replace_sql(sql, value.scale_sql and add_minimum(value.scale_sql))


def _widen_for_recursion(value: Expression) -> Expression:
    if value.precision and not value.scale_sql:
        return widen_decimal(value, MAX_PRECISION, value.scale)
    return convert_to_text_numeric(value)
