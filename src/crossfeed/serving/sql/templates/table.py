"""A table of templates by signature, and the SQL fragments that templates share."""

import re
import zlib
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple, TypeVar

from crossfeed.model.types import quote_literal
from crossfeed.serving.errors import SqlState, encode_error
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import Expression

Builder = Callable[..., Expression | str | None]
"""Takes a call and its arguments. Returns the value, or its SQL, or None to leave it to PostgreSQL."""

_BuilderT = TypeVar("_BuilderT", bound=Builder)
_COLUMN_OR_CONSTANT = re.compile(
    nodes.COLUMN_REFERENCE_PATTERN + r"""|[\w."]+|'[^']*'|CAST\('[^']*' AS \w+(\(\d+,\d+\))?\)"""
)


class Template(NamedTuple):
    """Applies only if the arguments at `constant_indexes` are constants other than NULL."""

    build: Builder
    constant_indexes: Sequence[int] = ()

    def translate_call(self, call: Call) -> Expression | None:
        if any(call.arguments[index].constant is None for index in self.constant_indexes):
            return None
        result = self.build(call, *call.arguments)
        return Expression(result, call.result_type) if isinstance(result, str) else result


class TemplateTable(dict[str, Template]):
    def register(self, *signatures: str, constants: Sequence[int] = ()) -> Callable[[_BuilderT], _BuilderT]:
        def register_builder(build: _BuilderT) -> _BuilderT:
            self.update(dict.fromkeys(signatures, Template(build, constants)))
            return build

        return register_builder

    def add_patterns(self, patterns: Mapping[str, str]) -> None:
        """Each key has signatures separated by spaces, and each value is a pattern for `format_sql`."""
        for signatures, pattern in patterns.items():
            self.register(*signatures.split())(
                lambda _, *values, pattern=pattern: format_sql(pattern, *(value.sql for value in values))
            )


def format_sql(pattern: str, *arguments: str) -> str:
    """Return `pattern.format(*arguments)`, with each argument evaluated once. `pattern` has no aggregate."""
    bound: dict[str, str] = {}
    for index, sql in enumerate(arguments):
        if pattern.count(f"{{{index}}}") > 1 or "lambda" in pattern:
            bound = bound or _name_arguments(arguments, sql)
    body = pattern.format(*(bound.get(sql, sql) for sql in arguments))
    return f"invoke(lambda {', '.join(bound.values())}: {body}, {', '.join(bound)})" if bound else body


def _name_arguments(arguments: Sequence[str], repeated: str) -> dict[str, str]:
    """A lambda's body may have no subquery, so if one argument needs a name, every compound one gets one."""
    compound = [sql for sql in arguments if not _COLUMN_OR_CONSTANT.fullmatch(sql)]
    return {sql: f"v{zlib.crc32(sql.encode()):x}" for sql in compound} if repeated in compound else {}


def escape_braces(sql: str) -> str:
    """Return `sql` as a part of a pattern for `format_sql`."""
    return sql.replace("{", "{{").replace("}", "}}")


def build_error(message: str, state: str = SqlState.FEATURE_NOT_SUPPORTED) -> str:
    """Return SQL that fails the query when it is evaluated, and that has the type of an untyped NULL.

    DuckDB's `error` function is volatile, so an expression with it cannot be the key of a window or a join.
    """
    return f'CAST(CAST({quote_literal(encode_error(state, message))} AS BOOLEAN) AS "NULL")'


def get_constant(value: Expression) -> str:
    assert value.constant is not None
    return value.constant
