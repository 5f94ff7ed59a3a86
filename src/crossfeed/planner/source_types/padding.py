"""The padding of `char(n)`, which patterns and the functions that format any type see.

A column is stored without it, since its type says how much there is. A choice among values of several lengths
cannot say that, nor can a `bpchar` without a length. So their values are padded, also in a view's
output, and every other operator first strips them.
"""

from collections.abc import Sequence
from dataclasses import replace

from crossfeed.model.types import SourceType
from crossfeed.planner.source_types.terms import Term, TermBuilder

PADDED_CHAR = SourceType("char", is_padded=True)
UNPADDED_CHAR = SourceType("char")


def resolve_char_type(values: Sequence[Term]) -> SourceType:
    """Return the type of a choice among `values` that PostgreSQL resolves to `char`."""
    types = {term.source_type or PADDED_CHAR for term in values if not term.is_null}
    return types.pop() if len(types) == 1 else PADDED_CHAR


def add_padding(builder: TermBuilder, term: Term) -> Term:
    if not (term.source_type and (length := term.source_type.length)):
        return term
    return _convert_values(builder, term, f"{{0}} || repeat(' ', {length} - length({{0}}))", PADDED_CHAR)


def convert_to_output_text(builder: TermBuilder, term: Term) -> Term:
    """Return a `char` as text with its padding, as PostgreSQL's output function does."""
    return replace(add_padding(builder, term), source_type=None) if term.kind == "char" else term


def strip_padding(builder: TermBuilder, term: Term) -> Term:
    if term.source_type != PADDED_CHAR:
        return term
    return _convert_values(builder, term, "rtrim({0}, ' ')", UNPADDED_CHAR)


def _convert_values(builder: TermBuilder, term: Term, template: str, source_type: SourceType) -> Term:
    sql = f"list_transform($1, lambda element: {template.format('element')})" if term.is_list else template
    return replace(builder.build_term(sql.format("$1"), term, source_type=source_type), is_list=term.is_list)
