"""Binds window functions. Those with equal `PARTITION BY` and `ORDER BY` share one operation."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace

from msgspec.structs import replace as replace_reach

from crossfeed.model.errors import ConfigError
from crossfeed.model.operations import Reach
from crossfeed.planner.bands import MAX_INTERVAL_SECONDS
from crossfeed.planner.clauses.aggregate_calls import (
    CallTemplate,
    FrameAggregates,
    bind_call,
    format_direction,
)
from crossfeed.planner.clauses.derived import DerivedCall, build_window
from crossfeed.planner.clauses.state import NULL_TYPE, Bound, QueryState
from crossfeed.planner.clauses.ties import bind_tie_breaker
from crossfeed.planner.clock_calls import reads_clock
from crossfeed.planner.logical import Block
from crossfeed.planner.restrictions import SUPPORTED_AGGREGATES
from crossfeed.planner.scalar import Scalar, Variable
from crossfeed.planner.source_types.terms import list_operands
from crossfeed.planner.syntax import Node, build_refusal

_BOUNDS = {
    "UNBOUNDED_PRECEDING": "UNBOUNDED PRECEDING",
    "UNBOUNDED_FOLLOWING": "UNBOUNDED FOLLOWING",
    "CURRENT_ROW": "CURRENT ROW",
    "EXPR_PRECEDING": "{} PRECEDING",
    "EXPR_FOLLOWING": "{} FOLLOWING",
}
_WHOLE_PARTITION = Reach(None, None)
_RUNNING = Reach(None, 0, is_continued=True)
ROW_NUMBER = (Reach(None, 0, breaks_ties=True, is_continued=True), "{partial} + row_offset")
"""The reach and the continuation of `row_number()`."""
_RANKINGS = {
    "row_number": ROW_NUMBER,
    "rank": (_RUNNING, "{partial} + row_offset"),
    "dense_rank": (_RUNNING, "{partial} + coalesce({previous}, 0)"),
    "rank_dense": (_RUNNING, "{partial} + coalesce({previous}, 0)"),
    "percent_rank": (_WHOLE_PARTITION, ""),
    "cume_dist": (_WHOLE_PARTITION, ""),
    "ntile": (Reach(None, None, breaks_ties=True), ""),
}
# By function, and by whether it ignores NULL.
_VALUE_CONTINUATIONS = {
    ("first_value", False): "CASE WHEN row_offset > 0 THEN {previous} ELSE {partial} END",
    ("first_value", True): "coalesce({previous}, {partial})",
    ("last_value", False): "{partial}",
    ("last_value", True): "coalesce({partial}, {previous})",
}
_VALUE_FUNCTIONS = {"first": "first_value", "last": "last_value"}
_ORDERED_AGGREGATES = ("list", "string_agg", "any_value")
_MAX_ROW_REACH = 1 << 40
_INTEGER_TYPES = ("TINYINT", "SMALLINT", "INTEGER", "BIGINT")
_UNITS_PER_SECOND = {"DATE": 1 / 86_400, "TIMESTAMP": 10**6, "TIMESTAMP WITH TIME ZONE": 10**6}


@dataclass
class _Window:
    keys: list[Bound]
    order: list[tuple[Bound, str]]
    calls: dict[DerivedCall, Variable] = field(default_factory=dict)
    tie_breaker: Bound | None = None


@dataclass(frozen=True)
class _Frame:
    """`sql` has a `{}` for each of `offsets`. `unit` is empty if the frame is the whole partition."""

    sql: str = ""
    offsets: Sequence[Bound] = ()
    unit: str = ""
    reach: Reach = _WHOLE_PARTITION
    is_running: bool = False


class WindowBinder:
    """Collects the windows of one `SELECT`. Each partition is also split by `hidden_keys`."""

    def __init__(
        self,
        state: QueryState,
        bind_value: Callable[[Node], Bound],
        hidden_keys: Sequence[Scalar],
        group_keys: Sequence[Bound] | None,
    ) -> None:
        self._state = state
        self._bind_value = bind_value
        self._hidden_keys = hidden_keys
        self._group_keys = group_keys
        self._block = state.block
        self._windows: dict[object, _Window] = {}

    def bind_window(self, node: Node) -> Bound:
        state, name = self._state, node["function_name"].lower()
        name = name if node["arg_orders"] else _VALUE_FUNCTIONS.get(name, name)
        keys = [state.bind_key(self._bind_value(key), is_ordered=False) for key in node["partitions"]]
        order = [
            (state.bind_key(self._bind_value(item["expression"]), is_ordered=True), format_direction(item))
            for item in node["orders"]
        ]
        identity = frozenset(key.value for key in keys), tuple((key.value, item) for key, item in order)
        window = self._windows.setdefault(identity, _Window(keys, order))
        if name in SUPPORTED_AGGREGATES:
            return self._bind_aggregate(node, window)
        if node["arg_orders"] or node["filter_expr"] or node["distinct"]:
            raise build_refusal(
                f"ORDER BY, FILTER or DISTINCT in the arguments of the window function {name}()"
            )
        arguments = list(map(self._bind_value, list_operands({"arguments": node["arguments"]})))
        parameters = ", ".join(f"${number}" for number in range(1, len(arguments) + 1))
        if name in _RANKINGS:
            reach, continuation = _RANKINGS[name]
            template = CallTemplate(f"{name}({parameters})", arguments, continuation=continuation)
            return self._add_call(window, template, _Frame(), reach)
        if not arguments:
            raise ConfigError(f"the window function {name}() has no argument")
        if name in ("lag", "lead"):
            return self._bind_neighbor(name, arguments, node["ignore_nulls"], window)
        frame, operands, order_sql = self._bind_frame(node, window), list(arguments), ""
        reach = replace_reach(frame.reach, breaks_ties=True)
        continuation = _VALUE_CONTINUATIONS.get((name, node["ignore_nulls"]), "") if frame.is_running else ""
        # The tie breaker must not change the frame, or must at least keep its first value.
        keeps_value = name == "first_value" and frame.is_running and not node["ignore_nulls"]
        if frame.unit not in ("", "ROWS") and not keeps_value:
            reach = frame.reach
            order = [item for item in self._list_total_order(window) if item[0].value.variables]
            if window.tie_breaker and order:
                operands += [key for key, _ in order]
                items = (f"${number} {item}" for number, (_, item) in enumerate(order, len(arguments) + 1))
                order_sql = f" ORDER BY {', '.join(items)}"
        sql = f"{name}({parameters}{order_sql}{' IGNORE NULLS' * node['ignore_nulls']})"
        template = CallTemplate(sql, operands, continuation=continuation, typed_operand=arguments[0])
        return self._add_call(window, template, frame, replace_reach(reach, is_continued=bool(continuation)))

    def finish(self) -> None:
        """Add the results to the rows of the query."""
        for window in self._windows.values():
            order = [(key.value, direction) for key, direction in window.order]
            order += [(window.tie_breaker.value, "ASC NULLS LAST")] if window.tie_breaker else []
            keys = [*(key.value for key in window.keys), *self._hidden_keys]
            rows = build_window(self._state.block, keys, order, window.calls, bool(window.tie_breaker))
            self._state.block = Block((rows,))

    def _bind_aggregate(self, node: Node, window: _Window) -> Bound:
        call, frame = bind_call(self._state, node, self._bind_value), self._bind_frame(node, window)
        if call.name in _ORDERED_AGGREGATES and not (call.order or call.is_distinct):
            call = replace(call, order=self._list_total_order(window))

        def add_call(template: CallTemplate) -> Bound:
            is_continued = frame.is_running and bool(template.continuation)
            reach = replace_reach(frame.reach, is_continued=is_continued, breaks_ties=frame.unit == "ROWS")
            return self._add_call(window, template, frame, reach)

        return FrameAggregates(self._state, add_call).lower_call(call)

    def _bind_neighbor(
        self, name: str, arguments: list[Bound], ignores_nulls: bool, window: _Window
    ) -> Bound:
        state = self._state
        if len(arguments) == 3 and any(item.value.source_type for item in arguments[::2]):
            value, offset, default = arguments
            flag = state.bind_template(
                "CASE WHEN $1 IS NOT NULL THEN true END" if ignores_nulls else "true", value
            )
            results = [
                self._bind_neighbor(name, [item, offset], ignores_nulls, window) for item in (flag, value)
            ]
            is_literal = default.syntax["class"] == "CONSTANT"  # It takes the source type of `value`.
            nodes = [
                *map(state.create_reference, results),
                default.syntax if is_literal else state.create_reference(default),
            ]
            return state.bind_value(state.build_syntax("CASE WHEN $1 THEN $2 ELSE $3 END", *nodes))
        if len(arguments) == 3 and arguments[2].value.variables and arguments[0].value.type != NULL_TYPE:
            # A failure of this cast is then an error of its row, and not of the whole window.
            default = state.bind_template(f"CAST($1 AS {arguments[0].value.type})", arguments[2])
            arguments = [*arguments[:2], default]
        distance = 1 if len(arguments) == 1 else self._evaluate_constant("CAST($1 AS BIGINT)", arguments[1])
        if distance is None or abs(distance) > _MAX_ROW_REACH:
            reach = Reach(None, None, breaks_ties=True)
        else:
            count = None if ignores_nulls else abs(distance)
            sides = (count, 0) if (distance > 0) == (name == "lag") else (0, count)
            reach = Reach(sides[0], sides[1], breaks_ties=True)
        parameters = ", ".join(f"${number}" for number in range(1, len(arguments) + 1))
        sql = f"{name}({parameters}{' IGNORE NULLS' * ignores_nulls})"
        return self._add_call(
            window, CallTemplate(sql, arguments, typed_operand=arguments[0]), _Frame(), reach
        )

    def _list_total_order(self, window: _Window) -> list[tuple[Bound, str]]:
        """Return the sort keys of `window`, followed by its tie breaker if it needs one."""
        if not window.tie_breaker:
            keys = [*self._hidden_keys, *(key.value for key in (*window.keys, *(k for k, _ in window.order)))]
            block, self._state.block = self._state.block, self._block
            window.tie_breaker = bind_tie_breaker(self._state, keys, self._group_keys)
            self._state.block = block
        return window.order + ([(window.tie_breaker, "ASC NULLS LAST")] if window.tie_breaker else [])

    def _bind_frame(self, node: Node, window: _Window) -> _Frame:
        units, texts, offsets, reaches = set(), [], [], {"PRECEDING": [0], "FOLLOWING": [0]}
        for side in ("start", "end"):
            kind, _, unit = node[side].rpartition("_") if node[side] not in _BOUNDS else (node[side], "", "")
            units.add(unit)
            texts.append(_BOUNDS[kind])
            if kind.startswith("EXPR"):
                offsets.append(self._bind_value(node[f"{side}_expr"]))
                distance = self._measure_offset(offsets[-1], unit, window)
                reaches[kind.removeprefix("EXPR_")].append(distance)
            elif not unit:
                reaches[kind.removeprefix("UNBOUNDED_")].append(-1)
        unit, exclusion = max(units), node["exclude_clause"]
        sql = f" {unit or 'ROWS'} BETWEEN {texts[0]} AND {texts[1]}"
        if exclusion != "NO_OTHER":
            sql += f" EXCLUDE {exclusion.replace('_', ' ')}"
            if exclusion != "CURRENT_ROW" and unit == "ROWS":
                raise build_refusal(f"EXCLUDE {exclusion} in a ROWS frame", "Use a RANGE or GROUPS frame.")
        preceding, following = (None if min(item) < 0 else max(item) for item in reaches.values())
        is_running = texts == ["UNBOUNDED PRECEDING", "CURRENT ROW"] and exclusion == "NO_OTHER"
        reach = Reach(preceding, following, is_range=unit == "RANGE" and bool(preceding or following))
        unit = unit or ("RANGE" if exclusion in ("GROUP", "TIES") else "")
        return _Frame(sql, offsets, unit, reach, is_running)

    def _measure_offset(self, offset: Bound, unit: str, window: _Window) -> int:
        """Return an upper bound for `Reach`, in rows or in units of the sort key. It is -1 if unknown."""
        key_type = window.order[0][0].value.type if unit == "RANGE" and len(window.order) == 1 else ""
        if key_type == "VARCHAR":
            raise build_refusal("a RANGE offset on text or on a plain numeric", "Cast the key to a DECIMAL.")
        if unit == "ROWS":
            template = f"CASE WHEN CAST($1 AS BIGINT) <= {_MAX_ROW_REACH} THEN CAST($1 AS BIGINT) END"
        elif offset.value.type == "INTERVAL" and key_type in _UNITS_PER_SECOND:
            template = f"{MAX_INTERVAL_SECONDS} * {_UNITS_PER_SECOND[key_type]} + 1"
        elif key_type in (*_INTEGER_TYPES, "DATE") and offset.value.type in _INTEGER_TYPES:
            template = "$1"
        else:
            return -1
        distance = self._evaluate_constant(template, offset)
        return -1 if distance is None else max(distance, -1)

    def _evaluate_constant(self, template: str, operand: Bound) -> int | None:
        if operand.value.variables or reads_clock(operand.value):
            return None
        sql = self._state.bind_template(template, operand).value.format_sql(str)
        [(value,)] = self._state.sandbox.fetch_rows(f"SELECT {sql}")
        return None if value is None else math.ceil(value)

    def _add_call(self, window: _Window, template: CallTemplate, frame: _Frame, reach: Reach) -> Bound:
        state = self._state
        order = self._list_total_order(window) if reach.breaks_ties else window.order
        numbers = range(len(template.operands) + 1, len(template.operands) + 3)
        frame_sql = frame.sql.format(*(f"${number}" for number in numbers))
        template = replace(template, operands=[*template.operands, *frame.offsets])
        call = replace(
            template.build_call(f" OVER ({{window}}{frame_sql})"),
            reach=reach,
            continuation=template.continuation if reach.is_continued else "",
        )
        variable = window.calls.setdefault(call, template.create_variable(state, " OVER ()"))
        operands = [*template.operands, *window.keys, *(key for key, _ in order)]
        parameters = [f"${number}" for number in range(len(template.operands) + 1, len(operands) + 1)]
        keys = parameters[: len(window.keys)]
        items = [f"{name} {item}" for name, (_, item) in zip(parameters[len(keys) :], order, strict=True)]
        clauses = f"PARTITION BY {', '.join(keys)}" * bool(keys) + f" ORDER BY {', '.join(items)}" * bool(
            items
        )
        suffix = f" OVER ({clauses}{frame_sql})"
        return replace(template, operands=operands).build_result(state, variable, suffix)
