"""Rewritten expressions, and their construction from SQL templates."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from crossfeed.model.errors import ConfigError
from crossfeed.model.types import SourceType
from crossfeed.planner.expressions import bind_expression
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scope import Scope
from crossfeed.planner.syntax import Node, iterate_nodes

_MAX_NODE_COUNT = 50_000


@dataclass(frozen=True)
class Term:
    """An expression in DuckDB's types.

    Attributes:
        source_type: That of the value or, if `is_list`, of its elements.
        is_varchar: Whether it is a PostgreSQL `varchar`, which compares with `char(n)` as one.
        has_collate_c: Whether it is a `char`, or text without a source type, to which `COLLATE "C"` applies.
        is_ascii_cased: Whether it is text in PostgreSQL's collation `C`, whether that is written or declared.
        reads_json: Whether it depends on a JSON column.
        json_forms: If it is the result of a JSON function: the original expression, and the one that
            returns the result with its numbers still quoted.
    """

    node: Node
    source_type: SourceType | None = None
    is_list: bool = False
    is_varchar: bool = False
    reads_json: bool = False
    json_forms: "tuple[Term, Term] | None" = None
    has_collate_c: bool = False
    is_ascii_cased: bool = False

    @property
    def kind(self) -> str:
        return self.source_type.kind if self.source_type else ""

    @property
    def literal_text(self) -> str | None:
        """The value of a string literal."""
        literal = self.node.get("literal", {})
        return literal["text"] if literal.get("kind") == "STRING" else None

    @property
    def is_null(self) -> bool:
        return bool(self.node.get("literal", {}).get("kind") == "NULL_LITERAL")

    @property
    def is_constant(self) -> bool:
        return not any("column_names" in node for node in iterate_nodes(self.node))

    @property
    def is_literal(self) -> bool:
        """Whether it is a constant or a list of constants, which take the type of their context."""
        nodes = [self.node]
        if self.node.get("function_name") == "list_value":
            nodes = [argument["expression"] for argument in self.node["arguments"]]
        return all(node["class"] == "CONSTANT" for node in nodes)


@dataclass
class TypeUsage:
    """What the rewritten expressions assume about their source types.

    Attributes:
        enum_dependencies: As in `Plan`.
        label_errors: For each constant beside an enum that is not one of its labels, and so made it text.
        text_compared_types: The types, such as `inet`, of which equal values may have compared as unequal.
    """

    enum_dependencies: set[tuple[str, ...]] = field(default_factory=set)
    label_errors: list[ConfigError] = field(default_factory=list)
    text_compared_types: set[str] = field(default_factory=set)


@dataclass(frozen=True)
class TermBuilder:
    """Builds expressions whose column names refer to `scope`."""

    scope: Scope
    sandbox: Sandbox
    usage: TypeUsage = field(default_factory=TypeUsage)

    def build_term(self, template: str, *operands: Term, source_type: SourceType | None = None) -> Term:
        """Return the SQL expression `template`, in which `$1` stands for the first of `operands`."""

        def substitute_operands(node: Node) -> Node:
            if node["class"] == "PARAMETER":
                return operands[int(node["identifier"]) - 1].node
            return map_children(node, substitute_operands)

        node = substitute_operands(self.sandbox.parse_query(f"SELECT {template}")["select_list"][0])
        if next(itertools.islice(iterate_nodes(node), _MAX_NODE_COUNT, None), None):
            raise ConfigError(f"an expression expands to over {_MAX_NODE_COUNT:,} operators and operands")
        return Term(node, source_type)

    def find_type(self, term: Term) -> str:
        """Return the DuckDB type of `term`, or an empty string if it cannot be bound by itself."""
        try:
            return bind_expression(term.node, self.scope, self.sandbox).type
        except ConfigError:
            return ""


def format_parameters(count: int, first_number: int = 1) -> str:
    """Return the list `$1, $2, ...` for a template."""
    return ", ".join(f"${first_number + index}" for index in range(count))


def map_children(node: Node, transform: Callable[[Node], Node]) -> Node:
    """Return a copy of `node` with `transform` applied to each of its operands, in written order."""

    def copy_value(value: Any) -> Any:
        if isinstance(value, list):
            return list(map(copy_value, value))
        if not isinstance(value, dict) or value.get("class") == "TYPE":
            return value
        return transform(value) if "class" in value else map_children(value, transform)

    return {key: copy_value(value) for key, value in node.items()}


def list_operands(node: Node) -> list[Node]:
    operands: list[Node] = []

    def collect_operand(operand: Node) -> Node:
        operands.append(operand)
        return operand

    map_children(node, collect_operand)
    return operands


def replace_operands(node: Node, operands: list[Term]) -> Node:
    remaining = iter(operands)
    return map_children(node, lambda _: next(remaining).node)


def get_operator_name(node: Node) -> str:
    """Return the lowercase name of a function, or the type of any other node."""
    return (
        "->"
        if node.get("syntax_type") == "SINGLE_ARROW"
        else node.get("function_name", "").lower() or node["type"]
    )
