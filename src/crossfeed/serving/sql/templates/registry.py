"""Finds the template for a call."""

from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import Expression, raise_unsupported
from crossfeed.serving.wire.pg_types import PgType


def translate_call(call: Call) -> Expression:
    clauses, name = call.clauses, call.function.name
    if (
        clauses
        and not clauses.is_distinct
        and not clauses.is_ordered_set
        and name in ("count", "rank", "row_number")
    ):
        return Expression(clauses.build_call(name, *(item.sql for item in call.arguments)), call.result_type)
    return raise_unsupported(f"the function {call.function.signature}")


def translate_text_cast(value: Expression, target: PgType, time_zone: str) -> Expression:
    return raise_unsupported(f"a cast from {value.type.sql_name} to {target.sql_name}")
