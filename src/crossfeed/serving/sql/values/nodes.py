"""Gives the SQL of templates a structure, so that planning need not parse it.

A template combines the SQL of its arguments as text. While a `NodeTable` is active, that text is a
*reference* to the argument's node, so the template's result names its operands. A template can also state
which of the kernel's operators it computes. The table converts a text to a `Value` for a scan, or prints it
for DuckDB. Without an active table, the functions of this module return plain SQL.

A reference is a digest between NUL characters, which no query can contain. Equal nodes have equal references.
"""

import hashlib
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import NamedTuple

from crossfeed.model.plan import InputColumn
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.scan_requests import Call, Operator, Value

# A template may repeat an argument, so the text can grow exponentially with the depth.
_MAX_EXPRESSION_LENGTH = 2**24
_MAX_BRANCH_COUNT = 16
_MAX_CHECK_NODE_COUNT = 500  # A check repeats the operands of its value.
_REFERENCE = re.compile("(\0[a-z]+:[0-9a-f]+\0)")
COLUMN_REFERENCE_PATTERN = "\0column:[0-9a-f]+\0"

_active_table: ContextVar["NodeTable | None"] = ContextVar("node_table", default=None)


class ForeignColumnError(Exception):
    """An expression reads a column of another table than the expected one."""


class _Node(NamedTuple):
    """`sql` has references. `length` and `node_count` are those of the tree, with its repeated parts."""

    sql: str
    length: int
    node_count: int = 1
    operator: Operator = ""
    operands: tuple[str, ...] = ()
    sql_type: str = ""
    texts: tuple[str, ...] = ()
    column: tuple[str, str] | None = None


class NodeTable:
    """The nodes of one statement, by reference."""

    def __init__(self) -> None:
        self._nodes: dict[str, _Node] = {}
        self._constants: dict[str, Call] = {}
        self._values: dict[tuple[str, str], Value] = {}

    def add_column(self, sql: str, alias: str, name: str) -> str:
        return self._store_node("column", _Node(sql, len(sql), column=(alias, name)))

    def add_constant(self, sql: str, sql_type: str, texts: tuple[str, ...]) -> str:
        """A constant has no reference, since templates and DuckDB treat some literals specially."""
        self._constants[sql] = Call(_escape_braces(sql), sql_type=sql_type, texts=texts)
        return sql

    def add_node(
        self,
        sql: str,
        operator: Operator,
        operands: Sequence[str],
        sql_type: str,
        texts: tuple[str, ...] = (),
    ) -> str:
        """`operands` are references or constants. `sql` must read columns only through them."""
        node_count = 1 + sum(self._nodes[item].node_count for item in {*operands} & self._nodes.keys())
        if operator == "CHECK" and node_count > _MAX_CHECK_NODE_COUNT:
            return self.add_expression(sql, sql_type)
        node = _Node(sql, self.measure_sql(sql), node_count, operator, tuple(operands), sql_type, texts)
        return self._store_node("call", node)

    def add_expression(self, sql: str, sql_type: str = "") -> str:
        """Return one reference for `sql`, unless it has none. The node's type becomes `sql_type`."""
        if (node := self._nodes.get(sql)) is None:
            operands = tuple(dict.fromkeys(_REFERENCE.findall(sql)))
            return self.add_node(sql, "", operands, sql_type) if operands else sql
        if sql_type and not node.sql_type:
            self._nodes[sql] = node._replace(sql_type=sql_type)
        return sql

    def measure_sql(self, sql: str) -> int:
        """Return the length that `format_sql` would give. Raises SqlError if that is excessive."""
        length = len(sql) + sum(self._nodes[item].length - len(item) for item in _REFERENCE.findall(sql))
        check_length(length)
        return length

    def format_sql(self, sql: str) -> str:
        return _REFERENCE.sub(lambda match: self.format_sql(self._nodes[match[0]].sql), sql)

    def list_column_names(self, sql: str, alias: str) -> list[str]:
        """Return the columns of the table `alias` that `sql` reads."""
        pending, references = _REFERENCE.findall(sql), set()
        while pending:
            if (reference := pending.pop()) not in references:
                references.add(reference)
                pending += _REFERENCE.findall(self._nodes[reference].sql)
        columns = filter(None, (self._nodes[reference].column for reference in references))
        return sorted(name for table_alias, name in columns if table_alias == alias)

    def build_value(self, sql: str, alias: str) -> Value:
        """Return `sql` as a value over the columns of the table `alias`. Raises ForeignColumnError."""
        if (sql := self.add_expression(sql)) not in self._nodes:
            return self._constants.get(sql) or Call(_escape_braces(sql))
        if (sql, alias) not in self._values:
            self._values[sql, alias] = self._convert_node(self._nodes[sql], alias)
        return self._values[sql, alias]

    def _convert_node(self, node: _Node, alias: str) -> Value:
        if node.column:
            if node.column[0] != alias:
                raise ForeignColumnError(f"{node.sql} is no column of {alias}")
            return InputColumn(0, node.column[1])
        if (template := self._build_template(node.sql, node.operands)) is None:
            return self.build_value(self.add_expression(f"({node.sql})", node.sql_type), alias)
        arguments = tuple(self.build_value(item, alias) for item in node.operands)
        return Call(template, arguments, node.operator, sql_type=node.sql_type, texts=node.texts)

    def _build_template(self, sql: str, operands: tuple[str, ...]) -> str | None:
        """Print `sql` down to `operands`. Return None if it reads a column in another way."""
        parts = _REFERENCE.split(_escape_braces(sql))
        for index in range(1, len(parts), 2):
            node = self._nodes[parts[index]]
            if parts[index] in operands:
                parts[index] = f"{{{operands.index(parts[index])}}}"
            elif node.column or (template := self._build_template(node.sql, operands)) is None:
                return None
            else:
                parts[index] = template
        return "".join(parts)

    def _store_node(self, kind: str, node: _Node) -> str:
        identity = "\1".join((node.operator, node.sql, *node.operands))
        reference = f"\0{kind}:{hashlib.blake2b(identity.encode(), digest_size=16).hexdigest()}\0"
        self._nodes.setdefault(reference, node)
        return reference


@contextmanager
def activate_table(table: NodeTable) -> Iterator[None]:
    token = _active_table.set(table)
    try:
        yield
    finally:
        _active_table.reset(token)


def check_length(length: int) -> None:
    if length > _MAX_EXPRESSION_LENGTH:
        raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, "an expression is too large or nested too deeply")


def measure_sql(sql: str) -> int:
    table = _active_table.get()
    return table.measure_sql(sql) if table else len(sql)


def build_column(alias: str, name: str, name_sql: str) -> str:
    table, sql = _active_table.get(), f"{alias}.{name_sql}"
    return table.add_column(sql, alias, name) if table else sql


def mark_operator(
    sql: str, operator: Operator, *operands: str, sql_type: str = "", texts: tuple[str, ...] = ()
) -> str:
    """State that `sql` computes `operator`. Each of `operands` is the SQL of an argument, or of a node."""
    table = _active_table.get()
    return table.add_node(sql, operator, operands, sql_type, texts) if table and "\0" in sql else sql


def build_operator(
    operator: Operator, pattern: str, *operands: str, sql_type: str = "", texts: tuple[str, ...] = ()
) -> str:
    """Return `pattern.format(*operands)`, which computes `operator`."""
    table = _active_table.get()
    if not (table and any("\0" in item for item in operands)):
        return pattern.format(*operands)
    operands = tuple(map(table.add_expression, operands))
    return table.add_node(pattern.format(*operands), operator, operands, sql_type, texts)


def build_infix(left: str, operator: Operator, right: str) -> str:
    return build_operator(operator, f"({{0}} {operator} {{1}})", left, right)


def build_function(name: Operator, *operands: str) -> str:
    return build_operator(name, f"{name}({_list_fields(operands)})", *operands)


def build_exact_call(name: str, *operands: str) -> str:
    """`name` is a key of `EXACT_FUNCTIONS`."""
    return build_operator("EXACT", f"{name}({_list_fields(operands)})", *operands, texts=(name,))


def build_cast(sql: str, sql_type: str) -> str:
    """`sql_type` has DuckDB's canonical spelling."""
    return build_operator("CAST", f"CAST({{0}} AS {sql_type})", sql, sql_type=sql_type)


def build_negation(sql: str) -> str:
    return build_operator("NOT", "(NOT {0})", sql)


def build_value_test(sql: str) -> str:
    """Return `sql IS NOT NULL`."""
    return (
        build_negation(build_operator("IS NULL", "({0} IS NULL)", sql))
        if "\0" in sql
        else f"({sql} IS NOT NULL)"
    )


def build_junction(operator: Operator, operands: Sequence[str]) -> str:
    """Return AND or OR. A node has two operands, and the tree is balanced."""
    if not _active_table.get():
        return f"({f' {operator} '.join(operands)})"
    if len(operands) == 1:
        return operands[0]
    halves = operands[: len(operands) // 2], operands[len(operands) // 2 :]
    return build_infix(build_junction(operator, halves[0]), operator, build_junction(operator, halves[1]))


def build_choice(conditions: Sequence[str], results: Sequence[str]) -> str:
    """The last of `results` is the default."""
    operands = [*(sql for pair in zip(conditions, results[:-1], strict=True) for sql in pair), results[-1]]
    branches = "".join(f"WHEN {{{index}}} THEN {{{index + 1}}} " for index in range(0, len(operands) - 1, 2))
    operator: Operator = "IF" if len(conditions) <= _MAX_BRANCH_COUNT else ""
    return build_operator(operator, f"CASE {branches}ELSE {{{len(operands) - 1}}} END", *operands)


def build_coalesce(operands: Sequence[str]) -> str:
    operator: Operator = "COALESCE" if 0 < len(operands) - 1 <= _MAX_BRANCH_COUNT else ""
    return build_operator(operator, f"coalesce({_list_fields(operands)})", *operands)


def _list_fields(operands: Sequence[str]) -> str:
    return ", ".join(f"{{{index}}}" for index in range(len(operands)))


def _escape_braces(sql: str) -> str:
    return sql.replace("{", "{{").replace("}", "}}")
