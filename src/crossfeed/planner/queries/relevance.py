"""Finds, from syntax alone, the parts of a query whose meaning the rewriter may have to change."""

from collections.abc import Sequence

from crossfeed.model.schema import Column
from crossfeed.planner.source_types.ascii_case import CASE_FUNCTIONS
from crossfeed.planner.source_types.bare_casts import has_bare_structure, is_numeric_cast
from crossfeed.planner.source_types.numerics import FRACTION_PATTERN
from crossfeed.planner.source_types.rewriter import converts_operands
from crossfeed.planner.source_types.terms import Term, get_operator_name, list_operands
from crossfeed.planner.syntax import Node, iterate_parts


def has_case_function(root: Node) -> bool:
    return any(part.get("function_name", "").lower() in CASE_FUNCTIONS for part in iterate_parts(root))


class Relevance:
    """Of the `query` that reads views with `columns`.

    Attributes:
        typed_names: The lowercase names of all values with a source type that have been bound so far.
    """

    def __init__(self, query: Node, columns: Sequence[Column]) -> None:
        self.typed_names = {column.name.lower() for column in columns if column.source_type}
        tables = [part for part in iterate_parts(query) if part.get("type") in ("BASE_TABLE", "SUBQUERY")]
        self._row_names = {(item["alias"] or item.get("table_name", "")).lower() for item in tables}
        self._row_names -= {column.name.lower() for column in columns}
        self._has_decimal = any("DECIMAL" in column.type for column in columns)

    def needs_rewrite(self, root: Node, has_typed_scope: bool = True) -> bool:
        """Return False only if `root` may run as it is when it cannot be bound.

        `has_typed_scope` is whether `root` can name a value with a source type, outside of its subqueries.
        """
        parts = list(iterate_parts(root))
        has_typed_scope |= any(part.get("class") == "SUBQUERY" for part in parts)
        if any(part.get("class") == "COLLATE" for part in parts) and has_case_function(root):
            return True
        return any(
            ("class" in part and (is_numeric_cast(part) or has_bare_structure(part)))
            or (has_typed_scope and self.typed_names and self._reads_typed_value(part))
            for part in parts
        )

    def may_round_text(self, root: Node) -> bool:
        """Return False only if `root` converts no text to the type of a number beside it."""
        parts = list(iterate_parts(root))
        has_using = any(part.get("using_columns") or part.get("ref_type") == "NATURAL" for part in parts)
        parts = [part for part in parts if "class" in part]
        if any(FRACTION_PATTERN.fullmatch(Term(part).literal_text or "") for part in parts):
            return True
        type_names = {part.get("type_name", "").lower() for part in parts}
        if not self._has_decimal and type_names.isdisjoint(("decimal", "numeric")):
            return False
        return has_using or any(
            part.get("subquery_type") == "ANY"
            or (
                converts_operands(get_operator_name(part))
                and sum(operand["class"] != "CONSTANT" for operand in list_operands(part)) > 1
            )
            for part in parts
        )

    def _reads_typed_value(self, part: Node) -> bool:
        if part.get("class") in ("STAR", "POSITIONAL_REFERENCE") or part.get("ref_type") == "NATURAL":
            return True
        names = [*part.get("column_names", ()), *part.get("using_columns", ())]
        if "function_name" in part:  # Its receiver, as in `name.lower()`.
            names = part["qualified_name"]["path"][:-1]
        is_row = len(names) == 1 and names[0].lower() in self._row_names
        is_renamed = part.get("type") == "BASE_TABLE" and part["column_name_alias"]
        return bool(is_row or is_renamed or not self.typed_names.isdisjoint(map(str.lower, names)))
