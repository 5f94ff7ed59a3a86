"""Comparisons in the type that PostgreSQL resolves for their operands.

Each operand is replaced by a *key*, which DuckDB compares as PostgreSQL does the values. A literal takes the
type of the other operands. Text of two different types, such as `citext` and `text`, compares as `text`.
"""

import re
from collections.abc import Iterator, Sequence
from dataclasses import replace

from crossfeed.model.errors import ConfigError
from crossfeed.model.exact import EXACT_FUNCTIONS
from crossfeed.model.exact.icu_versions import DUCKDB_COLLATION_VERSION
from crossfeed.model.types import SourceType, quote_literal
from crossfeed.planner.source_types.ascii_case import ASCII_TEXT, format_ascii_lower
from crossfeed.planner.source_types.numerics import NUMERIC, convert_numerics, convert_to_text
from crossfeed.planner.source_types.padding import PADDED_CHAR, add_padding, resolve_char_type, strip_padding
from crossfeed.planner.source_types.terms import Term, TermBuilder, list_operands
from crossfeed.planner.syntax import build_refusal, iterate_nodes

# DuckDB's sort keys agree with ICU's for these locales.
_LOCALE_PATTERN = re.compile(r"(?:und|en)(?:-[A-Z]{2})?-u-ks-level([12])")
_LEGACY_LOCALES = {"@colstrength=primary": "und-u-ks-level1", "@colstrength=secondary": "und-u-ks-level2"}
BINARY_COLLATION = SourceType("collated", "C")
COLLATION_HINT = 'Write COLLATE "C" after the column to use its bytes, as in lower(name COLLATE "C").'


class UnknownLabelError(ConfigError):
    """A literal is compared with an enum that does not have it as a label."""


def resolve_source_type(operands: Sequence[Term]) -> SourceType | None:
    """Return the type in which `operands` are compared, or None if that is DuckDB's own."""
    if any(term.source_type == BINARY_COLLATION for term in operands):
        return None
    types = {term.source_type.kind: term.source_type for term in operands if term.source_type}
    if dominant := types.get("numeric") or types.get("collated"):
        return dominant
    others = [term for term in operands if not (term.source_type or term.is_literal)]
    if len(types) != 1 or any(not (term.is_varchar and "char" in types) for term in others):
        return None
    return next(iter(types.values()))


def resolve_union_type(branches: Sequence[Term]) -> SourceType | None:
    """Return the type of a column of a `UNION`, which has a value in each of `branches`."""
    if {term.source_type for term in branches} == {ASCII_TEXT, None}:
        return ASCII_TEXT
    branches = [
        replace(term, source_type=None) if term.source_type == ASCII_TEXT else term for term in branches
    ]
    if {term.kind for term in branches} - {""} == {"char"}:
        first = next((term for term in branches if not term.is_literal), branches[0])
        return resolve_char_type(branches) if first.kind == "char" else None
    source_type = resolve_source_type(branches)
    texts = {term.literal_text for term in branches if term.literal_text is not None}
    if source_type is None and any(term.kind == "char" for term in branches):
        raise build_refusal("the UNION of char(n) and citext or an enum", "Cast the char(n) to VARCHAR.")
    if source_type and source_type.kind == "enum":
        if not texts.issubset(source_type.labels):
            return None
        if any(term.source_type and term.source_type.labels != source_type.labels for term in branches):
            return SourceType("other", f"{source_type.name} in a UNION with another enum")
    return source_type


def convert_to_common_type(
    builder: TermBuilder, operands: Sequence[Term]
) -> tuple[list[Term], SourceType | None]:
    """Return `operands` as values of one type, as the results of a `CASE` must be, and that type.

    Among `char`, `varchar` and `text`, that is the type of the first operand that is no literal.
    """
    first = next((term for term in operands if not term.is_literal), operands[0])
    if first.kind == "char" and all(term.kind in ("", "char") for term in operands):
        char_type = resolve_char_type(operands)
        return [
            add_padding(builder, term) if char_type == PADDED_CHAR else term for term in operands
        ], char_type
    builder.usage.label_errors += (error for _, error in _find_unknown_labels(operands))
    operands = [strip_padding(builder, term) for term in operands]
    source_type = resolve_source_type(operands)
    if source_type is None or source_type.kind == "char":
        return list(operands), None
    if source_type.kind == "enum" and not all(
        term.source_type == source_type
        or (term.is_literal and _list_literal_texts(term) <= {None, *source_type.labels})
        for term in operands
    ):
        builder.usage.enum_dependencies.add(source_type.labels)
        return list(operands), None
    if source_type.kind == "numeric":
        if (texts := convert_to_text(builder, operands)) is None:
            return convert_numerics(builder, operands, "CAST($1 AS DOUBLE)"), None
        return texts, NUMERIC
    return list(operands), source_type


def _list_literal_texts(term: Term) -> set[str | None]:
    return {Term(node).literal_text for node in (term.node, *list_operands(term.node))}


def build_keys(builder: TermBuilder, operands: Sequence[Term], is_ordered: bool) -> list[Term]:
    """Return keys that are equal, and if `is_ordered` also sort, as `operands` do in their source."""
    operands = [strip_padding(builder, term) for term in operands]
    source_type = resolve_source_type(operands)
    for term, error in _find_unknown_labels(operands):
        if term.is_literal:
            raise error
        builder.usage.label_errors.append(error)
    builder.usage.text_compared_types.update(
        term.source_type.name for term in operands if term.source_type and term.kind == "other"
    )
    if is_ordered:
        _check_order(operands)
    if source_type is None:
        return list(operands)
    if source_type.kind == "numeric":
        if (texts := convert_to_text(builder, operands)) is None:
            return convert_numerics(builder, operands, "CAST($1 AS DOUBLE)")
        return [builder.build_term("numeric_sort_key($1)", term) for term in texts]
    return [_build_key(builder, term, source_type, is_ordered) for term in operands]


def format_lower(source_type: SourceType, value: str) -> str:
    """Return the SQL for the source's `lower(value)`."""
    if source_type.case_mapping == "ascii":
        return format_ascii_lower(value)
    value = f"translate({value}, 'I\u0130', '\u0131i')" if source_type.is_turkic else value
    return f"{'unicode_lower' if source_type.case_mapping == 'full' else 'lower'}({value})"


def format_enum_rank(labels: Sequence[str], value: str) -> str:
    """Return the SQL for the index of `value` in `labels`. It fails for a label that was added later."""
    # DuckDB has no enum without labels.
    return f"enum_code(CAST({value} AS ENUM({', '.join(map(quote_literal, labels or ['']))})))"


def _find_unknown_labels(operands: Sequence[Term]) -> Iterator[tuple[Term, ConfigError]]:
    """Yield each constant of `operands` that has a string which an enum among them lacks."""
    for enum in (term.source_type for term in operands if term.source_type and term.kind == "enum"):
        for term in (term for term in operands if term.is_constant):
            for text in (Term(node).literal_text for node in iterate_nodes(term.node)):
                if text is not None and text not in enum.labels:
                    yield term, UnknownLabelError(f"{text!r} is not a value of the enum {enum.name}")


def _check_order(operands: Sequence[Term]) -> None:
    """Refuse to sort by text where the source would not."""
    for source_type in filter(None, (term.source_type for term in operands)):
        if source_type.kind == "other":
            raise build_refusal(
                f"the order of the PostgreSQL type {source_type.name}",
                "Cast the value to VARCHAR to compare its text.",
            )
        for term in operands if source_type.kind == "enum" else ():
            if not term.is_literal and (term.source_type and term.source_type.labels) != source_type.labels:
                raise build_refusal(
                    f"the order of the enum {source_type.name} and another type",
                    "Cast the enum to VARCHAR to compare its text.",
                )


def _build_key(builder: TermBuilder, term: Term, source_type: SourceType, is_ordered: bool) -> Term:
    is_list = term.is_list or term.node.get("function_name") == "list_value"
    value = "element" if is_list else "$1"
    if source_type.kind == "citext":
        key = format_lower(source_type, value)
    elif source_type.kind == "collated" and f"{source_type.name}_sort_key" in EXACT_FUNCTIONS:
        key = f"{source_type.name}_sort_key({value})"
    elif source_type.kind == "collated":
        match = _LOCALE_PATTERN.fullmatch(_LEGACY_LOCALES.get(source_type.name.lower(), source_type.name))
        if not match:
            raise build_refusal(
                f"a comparison in the nondeterministic collation {source_type.name!r}", COLLATION_HINT
            )
        value = _format_icu_check(value, source_type.icu_version, match[1], is_ordered)
        key = f"icu_sort_key({value}, 'und-u-ks-level{match[1]}')"
    elif source_type.kind == "enum" and is_ordered:
        builder.usage.enum_dependencies.add(source_type.labels)
        key = format_enum_rank(source_type.labels, value)
    elif source_type.kind == "char" and term.literal_text is not None:
        key = quote_literal(term.literal_text.rstrip(" "))
    elif source_type.kind == "char" and not term.source_type:
        key = f"rtrim({value}, ' ')"
    else:
        return term
    return builder.build_term(f"list_transform($1, lambda element: {key})" if is_list else key, term)


def _format_icu_check(value: str, version: str, level: str, is_ordered: bool) -> str:
    """Return SQL for `value` that fails if the server's ICU and DuckDB's collate it differently."""
    if version in ("", DUCKDB_COLLATION_VERSION):
        return value
    comparison = quote_literal(f"{version} {level} {'order' if is_ordered else 'equality'}")
    prefix = quote_literal(
        f'without COLLATE "C", no view has the weights of collation version {version} for '
    )
    message = f"{prefix} || find_icu_difference({value}, {comparison})"
    return f"CASE WHEN CAST({message} AS BOOLEAN) IS NULL THEN {value} END"
