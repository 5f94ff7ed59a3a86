"""Makes explicit the order that rows have from a sorted subquery or from a set-returning function.

Standard SQL leaves it open, but PostgreSQL passes it on to aggregates such as `array_agg`, to windows, to
DISTINCT ON, to LIMIT and to `ARRAY(...)`. DuckDB reads rows in parallel, and turns a correlated subquery into
a join.
"""

from collections.abc import Iterable, Iterator, Sequence

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.wire.pg_types import INT8

_CONCATENATING_PREFIXES = ("array_agg", "string_agg", "json_", "jsonb_", "xmlagg")
_FRAMELESS_FUNCTIONS = ("row_number", "ntile", "lag", "lead")
_ORDERED_PREFIXES = (
    *_CONCATENATING_PREFIXES,
    *_FRAMELESS_FUNCTIONS,
    "first_value",
    "last_value",
    "nth_value",
)
_COMPARISONS = ("=", "<>", "<", "<=", ">", ">=")
_RANKING_FUNCTIONS = ("rank", "dense_rank", "percent_rank", "cume_dist")
_PARTITION_START = tree.FrameBound(None, "UNBOUNDED PRECEDING")
_PARTITION_END = tree.FrameBound(None, "UNBOUNDED FOLLOWING")


class InputOrder:
    """Adds outputs to the subqueries whose order is needed. `aliases` yields unused ones."""

    def __init__(self, aliases: Iterator[str]) -> None:
        self._aliases = aliases
        self._cte_queries: dict[str, tree.Query] = {}
        self._presorted_selects: set[tree.Select] = set()
        self._is_streamed = False

    def add_cte(self, cte: tree.Cte) -> None:
        if not cte.is_recursive:
            self._cte_queries[cte.name] = cte.query

    def order_aggregates(self, select: tree.Select, aggregates: Iterable[tree.Aggregate]) -> None:
        for aggregate in aggregates:
            is_unordered = not (aggregate.order or aggregate.is_distinct or aggregate.is_ordered_set)
            if is_unordered and aggregate.call.function.name.startswith(_CONCATENATING_PREFIXES):
                _order_generated_source(select)
                aggregate.order = self._find_source_order(select)

    def order_duplicates(self, select: tree.Select) -> None:
        """Make DISTINCT ON keep the first input row among those that its ORDER BY leaves tied."""
        if not _joins_function_with_view(select):
            select.tie_key_count = len(select.order)
            select.order += self._find_input_order(select)

    def order_windows(self, select: tree.Select) -> None:
        if not select.window_calls or _joins_function_with_view(select):
            return
        if not (keys := self._find_input_order(select)):
            return
        if is_presorted := all(_is_presorted(keys, item.order, item.partition) for item in select.windows):
            self._presorted_selects.add(select)
        for call, window in zip(select.window_calls, select.windows, strict=True):
            # A window without keys gets its rows in the order of the other windows.
            if window.order or window.partition or is_presorted:
                _order_peers(call, window, keys)
        if is_presorted and not (select.order or select.distinct_keys or select.set_call_count):
            select.order = keys

    def order_rows(self, query: tree.Query, is_streamed: bool) -> None:
        """`is_streamed` says that DuckDB keeps the order of the calls in a select list without a sort."""
        if isinstance(query, tree.Select):
            self._is_streamed = is_streamed
            _order_generated_source(query)
            query.order = self._find_row_order(query) or _number_generated_rows(query)
            self._is_streamed = False

    def _find_row_order(self, select: tree.Select) -> tuple[tree.SortKey, ...]:
        is_sorted_by_window = select.window_keys and select not in self._presorted_selects
        if select.has_ties or is_sorted_by_window:
            return select.order
        if values := select.distinct_keys:
            indexes = [] if select.set_call_count else self._find_key_order(select, values)
            return select.order or tuple(tree.SortKey(values[index], False, False) for index in indexes)
        if self._is_streamed and (sources := _find_view_and_call(select)):
            select.sources, select.has_projected_call = sources, True
            return ()
        calls = _list_set_calls(select.outputs) if select.sources and not select.order else ()
        if calls and (select.lateral_aliases or not self._is_streamed):
            return self._find_input_order(select) + _build_call_keys(calls)
        if select.order or select.group_alias:
            keys = () if select.set_call_count else self._find_input_order(select)
            if _is_presorted(keys, select.order):
                return keys
            return select.order + keys if select.lateral_aliases else select.order
        if _is_single_call(select):
            alias, [call] = next(self._aliases), select.outputs
            select.sources = [tree.FunctionSource(alias, [(call, ())], False)]
            select.outputs, select.set_call_count = (tree.ColumnReference(call.type, alias, 0),), 0
        if select.set_call_count:
            calls = () if self._is_streamed else _list_set_calls(select.outputs)
            return (_build_number_key(tree.OperationKind.ORDINALITY, calls),) if calls else ()
        if not select.lateral_aliases and (
            len(select.sources) != 1 or isinstance(select.sources[0], tree.Join)
        ):
            return ()
        return self._find_source_order(select)

    def _find_input_order(self, select: tree.Select) -> tuple[tree.SortKey, ...]:
        """Return the order of the rows or groups that the outputs of `select` read."""
        if not (alias := select.group_alias):
            return self._find_source_order(select)
        return tuple(
            tree.SortKey(tree.ColumnReference(select.group_keys[index].type, alias, index), False, False)
            for index in ([] if select.grouping_sets else self._find_key_order(select, select.group_keys))
        )

    def _find_key_order(self, select: tree.Select, keys: Sequence[tree.Scalar]) -> list[int]:
        """Return the indexes of `keys` by precedence if the only source ascends by all of them, or else none.

        PostgreSQL then groups adjacent rows. In any other case it may use a hash table.
        """
        query: tree.Query | None
        match select.sources:
            case [tree.QuerySource(alias, subquery)]:
                query = subquery
            case [tree.CteSource(alias, name)]:
                query = self._cte_queries.get(name)
            case _:
                return []
        columns = [key for key in keys if isinstance(key, tree.ColumnReference) and key.alias == alias]
        if not isinstance(query, tree.Select) or len(columns) < len(keys):
            return []
        values = [query.outputs[column.index] for column in columns]
        if not query.order:
            return self._find_key_order(query, values)
        leading_keys = list(_expand_rows(query.order))[: len(values)]
        is_sorted = set(leading_keys) == {tree.SortKey(value, False, False) for value in values}
        return [values.index(key.value) for key in leading_keys] if is_sorted else []

    def _find_source_order(self, select: tree.Select) -> tuple[tree.SortKey, ...]:
        """Give each source of `select` a column for each of its sort keys, and return those."""
        keys: list[tree.SortKey] = []
        unnumbered_aliases: list[str] = []
        self._is_streamed &= _is_plain_condition(select.condition)

        def expose_order(source: tree.Source) -> tree.Source:
            if isinstance(source, tree.Join):
                return source._replace(left=expose_order(source.left), right=expose_order(source.right))
            own_keys, is_lateral = [], source.alias in select.lateral_aliases
            match source:
                # After rows without an order, the ordinality would interleave the results of their calls.
                case tree.FunctionSource() if keys or is_lateral or not unnumbered_aliases:
                    index = sum(len(field_types) or 1 for _, field_types in source.calls)
                    own_keys = [_build_column_key(source.alias, index)]
                    source = source._replace(has_ordinality=True)
                case tree.QuerySource():
                    if is_lateral:
                        _order_values(source.query)
                    own_keys = list(self._expose_query_order(source.query, source.alias))
                case tree.CteSource() if source.name in self._cte_queries:
                    own_keys = list(self._expose_query_order(self._cte_queries[source.name], source.alias))
            if own_keys and is_lateral:
                keys.extend(_build_column_key(alias, tree.ROW_NUMBER_INDEX) for alias in unnumbered_aliases)
                select.numbered_aliases.update(unnumbered_aliases)
                unnumbered_aliases.clear()
            keys.extend(own_keys)
            if not (own_keys and isinstance(source, tree.FunctionSource)):
                unnumbered_aliases.append(source.alias)
            return source

        select.sources = list(map(expose_order, select.sources))
        return tuple(keys)

    def _expose_query_order(self, query: tree.Query, alias: str) -> Iterator[tree.SortKey]:
        if not isinstance(query, tree.Select):
            return
        for key in _expand_rows(self._find_row_order(query)):
            if key.value not in query.outputs:
                query.outputs += (key.value,)
            yield key._replace(
                value=tree.ColumnReference(key.value.type, alias, query.outputs.index(key.value))
            )


def order_set_calls(select: tree.Select) -> None:
    """PostgreSQL evaluates the set-returning calls of a select list after ORDER BY, unless one is a key."""
    calls = _list_set_calls(select.outputs) if select.set_call_count and not select.distinct_keys else ()
    if calls and select.order and not _list_set_calls(key.value for key in select.order):
        select.tie_key_count = len(select.order)
        select.order += _build_call_keys(calls)


def _build_call_keys(calls: tuple[tree.Scalar, ...]) -> tuple[tree.SortKey, ...]:
    return (
        _build_number_key(tree.OperationKind.ROW_NUMBER, ()),
        _build_number_key(tree.OperationKind.ORDINALITY, calls),
    )


def _list_set_calls(nodes: Iterable[tree.Scalar]) -> tuple[tree.Scalar, ...]:
    calls: list[tree.Scalar] = []
    for node in nodes:
        if isinstance(node, tree.FunctionCall) and node.function.returns_set:
            calls.append(node)
        elif isinstance(node, tree.Application):
            calls += _list_set_calls(node.arguments)
    return tuple(calls)


def _build_column_key(alias: str, index: int) -> tree.SortKey:
    return tree.SortKey(tree.ColumnReference(INT8, alias, index), False, False)


def _build_number_key(kind: tree.OperationKind, arguments: tuple[tree.Scalar, ...]) -> tree.SortKey:
    return tree.SortKey(tree.Operation(INT8, arguments, kind), False, False)


def _order_generated_source(select: tree.Select) -> None:
    """Sort an only source by `_number_generated_rows`. In a join, that key would interleave the rows."""
    match select.sources:
        case [tree.QuerySource(_, tree.Select(order=()) as query)] if not _is_single_call(query):
            query.order = _number_generated_rows(query)


def _order_values(query: tree.Query) -> None:
    match query:
        case tree.Select(sources=[tree.ValuesSource(_, [_, _, *_])], order=()):
            query.order = _number_generated_rows(query)


def _number_generated_rows(select: tree.Select) -> tuple[tree.SortKey, ...]:
    """Return a key for the rows of a VALUES list, or of set-returning calls without FROM."""
    match select.sources:
        case [tree.ValuesSource(alias, rows)]:
            numbered_rows = [(*row, tree.Constant(INT8, str(index))) for index, row in enumerate(rows)]
            select.sources = [tree.ValuesSource(alias, numbered_rows)]
            return (tree.SortKey(tree.ColumnReference(INT8, alias, len(rows[0])), False, False),)
        case [] if not select.distinct_keys and (calls := _list_set_calls(select.outputs)):
            return (_build_number_key(tree.OperationKind.ORDINALITY, calls),)
    return ()


def _is_single_call(select: tree.Select) -> bool:
    """Return whether `select` is one set-returning call, which can move to FROM."""
    match select.sources, select.outputs:
        case [], [tree.FunctionCall() as call]:
            return select.set_call_count == 1 and _returns_scalars(call)
    return False


def _find_view_and_call(select: tree.Select) -> list[tree.Source]:
    """Return the sources if they are a view and a lateral call that can move to the view's select list."""
    sources = select.sources
    match sources:
        case [tree.Join("INNER", left, right, None | tree.Constant(text="t"))]:
            sources = [left, right]
    match sources:
        case [tree.TableSource(alias), tree.FunctionSource() as call] if call.alias in select.lateral_aliases:
            has_consumer = select.order or select.group_alias or select.window_calls
            return sources if not has_consumer and _reads_only_source(select.condition, alias) else []
    return []


def _reads_only_source(node: tree.Scalar | None, alias: str) -> bool:
    if isinstance(node, tree.Application) and not isinstance(node, tree.Binding):
        return all(_reads_only_source(argument, alias) for argument in node.arguments)
    if isinstance(node, tree.ColumnReference):
        return node.alias == alias
    return node is None or isinstance(node, tree.Constant | tree.Parameter)


def _is_plain_condition(node: tree.Scalar | None) -> bool:
    """Return whether `node` only compares columns with constants. Another condition can become a join."""
    if isinstance(node, tree.Operation) and node.kind is tree.OperationKind.AND:
        return all(map(_is_plain_condition, node.arguments))
    if isinstance(node, tree.FunctionCall) and node.operator in _COMPARISONS:
        column, constant = sorted(node.arguments, key=lambda item: not isinstance(item, tree.ColumnReference))
        return isinstance(column, tree.ColumnReference) and isinstance(
            constant, tree.Constant | tree.Parameter
        )
    return node is None


def _joins_function_with_view(select: tree.Select) -> bool:
    """Return whether the first source is a function in an inner join with a view, which has no order."""
    sources = list(_list_driving_sources(select.sources))
    has_view = any(isinstance(source, tree.TableSource) for source in sources)
    return has_view and isinstance(sources[0], tree.FunctionSource)


def _list_driving_sources(sources: Iterable[tree.Source]) -> Iterator[tree.Source]:
    """Yield the leaves of `sources`, except those on the right of an outer join."""
    for source in sources:
        if not isinstance(source, tree.Join):
            yield source
        elif source.kind == "INNER":
            yield from _list_driving_sources((source.left, source.right))
        else:
            yield from _list_driving_sources((source.left,))


def _is_presorted(
    keys: Sequence[tree.SortKey], order: Sequence[tree.SortKey], partition: Sequence[tree.Scalar] = ()
) -> bool:
    """Return whether rows that are sorted by `keys` need no sort by `partition` and then by `order`."""

    def identify_value(node: tree.Scalar) -> object:
        return (node.alias, node.index) if isinstance(node, tree.ColumnReference) else node

    actual, expected = ([(identify_value(key.value), *key[1:]) for key in part] for part in (keys, order))
    leading_values = {key[0] for key in actual[: len(partition)]}
    return (
        leading_values == set(map(identify_value, partition))
        and actual[len(partition) :][: len(order)] == expected
    )


def _order_peers(call: tree.Aggregate, window: tree.Window, keys: tuple[tree.SortKey, ...]) -> None:
    """Make `call` read the peers of `window` in the order of `keys`, where that affects its result."""
    name, order = call.call.function.name, window.order + keys
    excludes_peers = window.exclusion in ("GROUP", "TIES")
    if name in _RANKING_FUNCTIONS:
        return
    if window.unit == "ROWS" and not excludes_peers:
        call.window = window._replace(order=order)
    elif name.startswith(_ORDERED_PREFIXES):
        if (window.order or excludes_peers) and name not in _FRAMELESS_FUNCTIONS:
            call.order = order
        else:  # The call reads the whole partition.
            call.window = window._replace(
                order=order, unit="ROWS", start=_PARTITION_START, end=_PARTITION_END
            )


def _expand_rows(keys: Iterable[tree.SortKey]) -> Iterator[tree.SortKey]:
    """A row cannot be sorted once it has passed through an output. Its fields have NULL as the greatest."""
    for key in keys:
        if isinstance(key.value, tree.Row):
            yield from _expand_rows(
                tree.SortKey(field, key.is_descending, key.is_descending) for field in key.value.arguments
            )
        elif isinstance(key.value, tree.WholeRow):
            return
        else:
            yield key


def _returns_scalars(call: tree.FunctionCall) -> bool:
    return call.function.returns_set and call.type.name != "record" and call.type.category != "C"
