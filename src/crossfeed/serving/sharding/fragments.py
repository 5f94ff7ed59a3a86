"""A *fragment* is a plan that a query node runs on its shard: scan requests, and what remains after them.

On the wire it is a MessagePack list of records, each `[class name, fields...]`, in which `{"": index}` stands
for an earlier record. So a value that several others share is sent once. The last record is the plan.
"""

import re
import zlib
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import astuple, replace

from crossfeed.model.plan import InputColumn
from crossfeed.model.types import get_carried_type, quote_identifier
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.planning import plan as plans
from crossfeed.serving.planning.carried_values import STATE_TYPE, list_carrying_types
from crossfeed.serving.planning.placeholders import list_placeholders, replace_placeholders
from crossfeed.serving.planning.plan import (
    PLACEHOLDER_PREFIX,
    AggregateCall,
    CandidateRequest,
    Finish,
    JoinRequest,
    QueryPlan,
    QueryStep,
    ScanRequest,
    format_value,
)
from crossfeed.serving.scan.kernel_aggregates import build_cast, build_result_column
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan_requests import Call, Value
from crossfeed.serving.sql.syntax import VIEW_SCHEMA

DECLINED_STATE = "CF101"
"""That of a node's reply if it has declined a step. The message is the step's index."""

_RECORD_CLASSES: dict[str, Any] = {
    item.__name__: item
    for item in (
        *(InputColumn, Call, plans.SortValue, AggregateCall, ScanRequest, plans.EvaluationRequest),
        *(plans.GroupOrder, plans.TopGroups, CandidateRequest),
        *(plans.JoinedRows, plans.KeyMatch, JoinRequest, plans.MergedColumn, Finish, QueryStep, QueryPlan),
    )
}
_WIRE_PREFIX = "\0"  # Each process has a `PLACEHOLDER_PREFIX` of its own.
_SQL_TYPE = re.compile(r"[A-Z ]*(\(\d+,\d+\))?(\[\])?")
# Values such as -0.0 and 0.0, or 1 month and 30 days, are equal, yet an expression can tell them apart.
_TYPES_WITH_EQUAL_VARIANTS = ("FLOAT", "DOUBLE", "INTERVAL")
_ZERO = Call("0", sql_type="INTEGER", texts=("0",))


class Fragment(NamedTuple):
    """`data` is the encoded `plan`, and `affinity` the result of `compute_affinity`."""

    plan: QueryPlan
    data: bytes
    affinity: int | None

    @staticmethod
    def from_plan(plan: QueryPlan) -> "Fragment":
        return Fragment(plan, encode_plan(plan), compute_affinity(plan))


def encode_plan(plan: QueryPlan) -> bytes:
    records: list[list[Any]] = []
    indexes: dict[int, int] = {}

    def encode_part(part: Any) -> Any:
        if isinstance(part, str):
            return part.replace(PLACEHOLDER_PREFIX, _WIRE_PREFIX)
        if type(part).__name__ not in _RECORD_CLASSES:
            return list(map(encode_part, part)) if isinstance(part, tuple | list) else part
        if id(part) not in indexes:
            fields = part if isinstance(part, tuple) else astuple(part)
            records.append([type(part).__name__, *map(encode_part, fields)])
            indexes[id(part)] = len(records) - 1
        return {"": indexes[id(part)]}

    encode_part(plan)
    return msgspec.msgpack.encode(records)


def decode_plan(data: bytes) -> QueryPlan:
    records: list[Any] = []

    def decode_part(part: Any) -> Any:
        if isinstance(part, str):
            return part.replace(_WIRE_PREFIX, PLACEHOLDER_PREFIX)
        if isinstance(part, list):
            return tuple(map(decode_part, part))
        return records[part[""]] if isinstance(part, dict) else part

    for name, *fields in msgspec.msgpack.decode(data):
        records.append(record := _RECORD_CLASSES[name](*map(decode_part, fields)))
        if isinstance(record, Call) and not _SQL_TYPE.fullmatch(record.sql_type):
            raise SqlError(
                SqlState.PROTOCOL_VIOLATION, f"a fragment has the invalid type {record.sql_type!r}"
            )
    return records[-1]


def format_view(view_name: str) -> str:
    return f"{VIEW_SCHEMA}.{quote_identifier(view_name)}"


def list_queries(plan: QueryPlan) -> Iterator[str]:
    """Yield queries that have all of the SQL in `plan`, and that are valid syntax without its steps."""
    texts = []
    for _, request, _ in plan.steps:
        if isinstance(request, JoinRequest):
            keys = tuple(key for item in request.matches for key in (item.target_key, item.source_key))
            scans = [ScanRequest(rows.view_name, rows.conditions, keys) for rows in request.tables]
            texts += [scan.format_select(format_view(scan.view_name)) for scan in scans]
        elif isinstance(request, ScanRequest | CandidateRequest):
            scan = request if isinstance(request, ScanRequest) else request.scan
            texts.append(scan.format_select(format_view(scan.view_name)))
        else:
            texts.append(request.sql)
    for sql in (*texts, plan.sql):
        yield replace_placeholders(sql, dict.fromkeys(list_placeholders(sql), "(SELECT 1)"))


def compute_affinity(plan: QueryPlan) -> int | None:
    """Return a number that is equal for the plans that can use the same maintained results or rollups."""
    scans = (item.scan if isinstance(item, CandidateRequest) else item for _, item, _ in plan.steps)
    shapes = [
        (scan.view_name, scan.values, scan.aggregates)
        for scan in scans
        if isinstance(scan, ScanRequest) and scan.kind != "rows"
    ]
    return zlib.crc32(msgspec.msgpack.encode(shapes)) if shapes else None


def build_scan_fragment(request: ScanRequest, types: Sequence[str]) -> QueryPlan:
    """Return the plan for a shard's part of `request`, whose columns have `types`, as flat Arrow columns.

    Raises UnsupportedError.
    """
    is_partial = request.kind in ("partial groups", "summarized groups")
    variant_keys = tuple(
        Call("CAST({0} AS VARCHAR)", (value,))
        for value, sql_type in zip(request.values, types, strict=False)
        if is_partial and any(name in sql_type for name in _TYPES_WITH_EQUAL_VARIANTS)
    )
    if variant_keys and request.kind == "summarized groups":
        raise UnsupportedError
    kind = "groups" if is_partial else request.kind
    scan = replace(
        request, kind=kind, values=variant_keys + request.values, top=None if is_partial else request.top
    )
    columns = list(map(build_result_column, range(len(variant_keys) + len(types))))
    outputs: list[Value] = []
    for index, (column, sql_type) in enumerate(zip(columns[len(variant_keys) :], types, strict=True)):
        call = request.get_aggregate(index) if request.aggregates else None
        outputs.append(
            column if call and request.has_summary(call) else _build_carried_value(column, sql_type)
        )
    condition = None
    if request.kind == "partial groups" and not request.values:  # The only group may be empty.
        columns = list(map(build_result_column, range(len(request.aggregates) + 1)))
        scan = replace(scan, aggregates=(*request.aggregates, AggregateCall("count_star")))
        condition = Call("({0} > {1})", (columns[-1], _ZERO), ">")
    names, placeholder = tuple(column.name for column in columns), f"{PLACEHOLDER_PREFIX}0"
    select_list = ", ".join(f"{format_value(value)} AS c{index}" for index, value in enumerate(outputs))
    sql = f"SELECT {select_list} FROM {placeholder} scanned({', '.join(names)})"
    sql += f" WHERE {format_value(condition)}" if condition else ""
    finish = None
    if all(item.value in scan.values for item in scan.order):
        order = tuple(replace(item, value=columns[scan.values.index(item.value)]) for item in scan.order)
        finish = Finish(names, condition, order, 0, scan.limit, tuple(outputs))
    return QueryPlan([QueryStep(placeholder, scan, ("scan", 0))], sql, False, False, finish)


def build_candidate_fragment(request: CandidateRequest) -> QueryPlan:
    placeholder, column = f"{PLACEHOLDER_PREFIX}0", build_result_column(0)
    finish = Finish((column.name,), None, (), 0, None, (column,))
    return QueryPlan(
        [QueryStep(placeholder, request, ("scan", 0))], f"FROM {placeholder}", False, False, finish
    )


def _build_carried_value(value: Value, sql_type: str) -> Value:
    if get_carried_type(sql_type) == sql_type:
        return value
    for cast_type in ["VARCHAR"] if sql_type == STATE_TYPE else list_carrying_types(sql_type):
        value = build_cast(value, cast_type)
    return value
