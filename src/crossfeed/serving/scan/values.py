"""Expresses the outputs of a view, and values of those outputs, in terms of the stored columns."""

import functools
import re

from msgspec.structs import replace

from crossfeed.model.plan import Expression, InputColumn
from crossfeed.model.stored_view import StoredView
from crossfeed.model.types import get_carried_type
from crossfeed.serving.planning.values import ValueConverter, escape_braces, inline_operands
from crossfeed.serving.scan.evaluation import list_columns
from crossfeed.serving.scan.ranges import split_comparison
from crossfeed.serving.scan_requests import Call, Operator, Value
from crossfeed.serving.sql import syntax

_DATE_CAST = re.compile(r"""CAST\(\{0\} AS "?DATE"?\)""", re.IGNORECASE)
_LOCAL_TIME = r"""(?:\{0\}|CAST\(\{0\} AS "?TIMESTAMP"?\)|timezone\('[\w/+-]+', \{0\}\))"""
_HOURLY_UNIT = "year|isoyear|quarter|month|week|day|dow|isodow|doy|hour"
# Each alternative depends only on the date and the hour of the timestamp `{0}`.
_HOURLY_PART = re.compile(
    rf"""CAST\({_LOCAL_TIME} AS "?DATE"?\)"""
    rf"""|\b(?:{_HOURLY_UNIT}|dayofweek|dayofyear|dayname|monthname)"?\({_LOCAL_TIME}\)"""
    rf"|\bdate_(?:trunc|part)\('(?:{_HOURLY_UNIT})', {_LOCAL_TIME}\)"
    rf"|\bstrftime\({_LOCAL_TIME}, '(?:[^%']|%-?(?-i:[aAbBdGHIjmpuUVwWyY]))*'\)",
    re.IGNORECASE,
)


@functools.lru_cache(4096)
def parse_view_expression(expression: Expression) -> Value:
    if expression.sql == "a0":
        return expression.arguments[0]
    arguments = {(f"a{index}",): argument for index, argument in enumerate(expression.arguments)}
    converter = ValueConverter(lambda node: arguments.get(tuple(node.get("column_names", ()))), ())
    if value := converter.find_value(syntax.parse_expression(expression.sql)):
        return value
    text = escape_braces(expression.sql)
    template = re.sub(r"""('[^']*'|"[^"]*")|\ba(\d+)\b""", lambda match: match[1] or f"{{{match[2]}}}", text)
    return Call(template, expression.arguments)


class ViewBinder:
    """Binds the values of queries in `time_zone` to `view`."""

    def __init__(self, view: StoredView, time_zone: str) -> None:
        self._outputs = {output.column.name: output for output in view.outputs}
        self._time_zone = time_zone

    def get_type(self, column: InputColumn) -> str:
        return self._outputs[column.name].column.type

    def bind_carried_column(self, column: InputColumn) -> Value:
        return parse_view_expression(self._outputs[column.name].expression)

    def bind_value(self, value: Value) -> Value:
        if isinstance(value, InputColumn):
            carried, sql_type = self.bind_carried_column(value), self.get_type(value)
            if isinstance(carried, Call):
                carried = find_hourly_call(carried) or carried
            is_flat = get_carried_type(sql_type) == sql_type
            return carried if is_flat else Call(f"CAST({{0}} AS {escape_braces(sql_type)})", (carried,))
        call = value if value.sql_type else find_hourly_call(value) or value
        return replace(call, arguments=tuple(map(self.bind_value, call.arguments)), time_zone=self._time_zone)

    def list_implied_bounds(self, condition: Value) -> list[Value]:
        """Return bounds on a timestamp, for the zone maps, that follow from a comparison of its date."""
        match split_comparison(condition):
            case Call(template, (InputColumn() as column,)), operator, constant if _DATE_CAST.fullmatch(
                template
            ):
                sql_type = self.get_type(column)
            case _:
                return []

        def build_bound(comparison: Operator, day_count: int) -> Value:
            bound = Call(f"CAST(CAST({{0}} AS DATE) + ({day_count}) AS {sql_type})", (constant,))
            return Call(f"({{0}} {comparison} {{1}})", (column, bound), comparison)

        lower = [build_bound(">=", -1)] if operator in ("=", ">", ">=") else []
        upper = [build_bound("<=", 2)] if operator in ("=", "<", "<=") else []
        return lower + upper if sql_type in ("TIMESTAMP", "TIMESTAMP WITH TIME ZONE") else []


@functools.lru_cache(4096)
def find_hourly_call(call: Call) -> Call | None:
    if len(list_columns([call])) != 1:
        return None
    flat_call = _flatten_call(call)
    is_hourly = "{0}" in flat_call.template and "{0}" not in _HOURLY_PART.sub("", flat_call.template)
    return Call(flat_call.template, flat_call.arguments, "HOURLY") if is_hourly else None


def _flatten_call(call: Call) -> Call:
    arguments = [_flatten_call(item) if isinstance(item, Call) else item for item in call.arguments]
    return inline_operands(call.template, arguments, lambda _: True)
