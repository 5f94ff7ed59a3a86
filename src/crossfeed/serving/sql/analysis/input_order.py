"""Makes explicit the order that rows have from a sorted subquery or from a set-returning function.

Standard SQL leaves it open, but PostgreSQL passes it on to aggregates such as `array_agg`, to windows, to
DISTINCT ON, to LIMIT and to `ARRAY(...)`. DuckDB reads rows in parallel, and turns a correlated subquery into
a join.
"""

from collections.abc import Iterable, Iterator

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.wire.pg_types import INT8

_CONCATENATING_PREFIXES = ("array_agg", "string_agg", "json_", "jsonb_", "xmlagg")
_FRAMELESS_FUNCTIONS = ("row_number", "ntile", "lag", "lead")
_PEER_FUNCTIONS = ("rank", "dense_rank", "percent_rank", "cume_dist")


class InputOrder:
    """Adds outputs to the subqueries whose order is needed. `aliases` yields unused ones."""

    def __init__(self, aliases: Iterator[str]) -> None:
        self._aliases = aliases
        self._cte_queries: dict[str, tree.Query] = {}

    def add_cte(self, cte: tree.Cte) -> None:
        if not cte.is_recursive:
            self._cte_queries[cte.name] = cte.query

    def order_aggregates(self, select: tree.Select, aggregates: Iterable[tree.Aggregate]) -> None:
        for aggregate in aggregates:
            is_unordered = not (aggregate.order or aggregate.is_distinct or aggregate.is_ordered_set)
            if is_unordered and aggregate.call.function.name.startswith(_CONCATENATING_PREFIXES):
                aggregate.order = self._find_source_order(select)

    def order_windows(self, select: tree.Select, calls: Iterable[tree.Aggregate]) -> None:
        for call in calls:
            if call.window and _accepts_tie_breakers(call.call.function.name, call.window):
                call.window = _add_tie_breakers(call.window, self._find_subquery_order(select))

    def order_duplicates(self, select: tree.Select) -> None:
        """Sort the rows of which DISTINCT ON keeps the first."""
        if not select.distinct_keys or select.has_ties or set(select.outputs) <= set(select.distinct_keys):
            return
        if not select.set_call_count:
            select.order += self._find_subquery_order(select)

    def order_rows(self, query: tree.Query) -> None:
        if isinstance(query, tree.Select):
            query.order = self._find_row_order(query)

    def _find_row_order(self, select: tree.Select) -> tuple[tree.SortKey, ...]:
        if select.order or select.group_alias or select.distinct_keys or select.window_keys:
            return select.order
        match select.sources, select.outputs:
            case [], [tree.FunctionCall() as call] if select.set_call_count == 1 and _returns_scalars(call):
                alias = next(self._aliases)
                select.sources = [tree.FunctionSource(alias, [(call, ())], False)]
                select.outputs, select.set_call_count = (tree.ColumnReference(call.type, alias, 0),), 0
        # A sort would not keep the order in which a call returns the rows for one input row.
        if len(select.sources) != 1 or isinstance(select.sources[0], tree.Join) or select.set_call_count:
            return ()
        return self._find_source_order(select)

    def _find_subquery_order(self, select: tree.Select) -> tuple[tree.SortKey, ...]:
        match select.sources:
            case [tree.QuerySource() | tree.CteSource()] if not select.group_alias:
                return self._find_source_order(select)
        return ()

    def _find_source_order(self, select: tree.Select) -> tuple[tree.SortKey, ...]:
        keys: list[tree.SortKey] = []
        select.sources = [
            self._expose_order(source, keys, index == 0) for index, source in enumerate(select.sources)
        ]
        return tuple(keys)

    def _expose_order(self, source: tree.Source, keys: list[tree.SortKey], is_first: bool) -> tree.Source:
        """Return `source` with a column for each of its sort keys, and append those to `keys`."""
        match source:
            case tree.Join():
                left = self._expose_order(source.left, keys, is_first)
                return source._replace(
                    left=left, right=self._expose_order(source.right, keys, is_first=False)
                )
            # After rows without an order, the ordinality would interleave the results of their calls.
            case tree.FunctionSource() if keys or is_first:
                index = sum(len(field_types) or 1 for _, field_types in source.calls)
                keys.append(tree.SortKey(tree.ColumnReference(INT8, source.alias, index), False, False))
                return source._replace(has_ordinality=True)
            case tree.QuerySource():
                keys += self._expose_query_order(source.query, source.alias)
            case tree.CteSource() if source.name in self._cte_queries:
                keys += self._expose_query_order(self._cte_queries[source.name], source.alias)
        return source

    def _expose_query_order(self, query: tree.Query, alias: str) -> Iterator[tree.SortKey]:
        if not isinstance(query, tree.Select):
            return
        for key in _expand_rows(self._find_row_order(query)):
            if key.value not in query.outputs:
                query.outputs += (key.value,)
            yield key._replace(
                value=tree.ColumnReference(key.value.type, alias, query.outputs.index(key.value))
            )


def _accepts_tie_breakers(name: str, window: tree.Window) -> bool:
    """Return whether a window call depends on the order of peers, but not on which rows are peers."""
    if window.unit == "RANGE" and (window.start.offset or window.end.offset):  # It allows only one key.
        return False
    if name in _FRAMELESS_FUNCTIONS:
        return bool(window.partition or window.order)  # Otherwise DuckDB streams the rows in their order.
    if name in _PEER_FUNCTIONS or window.exclusion in ("GROUP", "TIES"):
        return False
    if window.unit == "ROWS":
        return True
    if window.start.keywords != "UNBOUNDED PRECEDING":
        return False
    if window.end.keywords == "UNBOUNDED FOLLOWING" or not (window.order or window.end.offset):
        return name.startswith(("first_value", "last_value", "nth_value", *_CONCATENATING_PREFIXES))
    return name == "first_value" and not (window.end.offset or window.exclusion)


def _add_tie_breakers(window: tree.Window, keys: tuple[tree.SortKey, ...]) -> tree.Window:
    if keys and window.unit != "ROWS" and not window.order:  # All rows were peers of the current one.
        window = window._replace(end=tree.FrameBound(None, "UNBOUNDED FOLLOWING"))
    return window._replace(order=window.order + keys)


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
