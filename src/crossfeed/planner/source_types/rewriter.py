"""Rewrites an expression so that DuckDB gives its source columns the meaning that they have in the source.

The rewrite is bottom-up. Each operator either has a rule here, or sees its operands as plain text, which is
also what PostgreSQL's functions see of a `citext`. An expression with no such column is left as it is.
"""

import functools
import itertools
from collections.abc import Callable, Sequence, Set
from dataclasses import replace

import msgspec

from crossfeed.model.dialects import ASSIGN_TYPE_FUNCTION, ERASE_TYPE_FUNCTION
from crossfeed.model.types import SourceType, quote_identifier
from crossfeed.planner.expressions import normalize_call
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.scalar import Scalar, Variable
from crossfeed.planner.scope import Scope, ScopeColumn
from crossfeed.planner.source_types import (
    ascii_case,
    bare_casts,
    comparisons,
    json_numbers,
    list_functions,
    map_searches,
    nesting,
    numerics,
    variants,
)
from crossfeed.planner.source_types.comparisons import BINARY_COLLATION, build_keys, convert_to_common_type
from crossfeed.planner.source_types.padding import (
    add_padding,
    convert_to_output_text,
    resolve_char_type,
    strip_padding,
)
from crossfeed.planner.source_types.terms import (
    Term,
    TermBuilder,
    TypeUsage,
    format_parameters,
    get_operator_name,
    list_operands,
    replace_operands,
)
from crossfeed.planner.syntax import Node, build_column_reference, build_refusal, iterate_nodes

_EQUALITIES = {
    *("COMPARE_EQUAL", "COMPARE_NOTEQUAL", "COMPARE_IN", "COMPARE_NOT_IN"),
    *("COMPARE_DISTINCT_FROM", "COMPARE_NOT_DISTINCT_FROM"),
}
# The operators of the comparisons with the first operand, and the one that combines them.
_PAIRWISE_OPERATORS = {
    "COMPARE_BETWEEN": ((">=", "<="), " AND "),
    "COMPARE_IN": (("=",), " OR "),
    "COMPARE_NOT_IN": (("<>",), " AND "),
}
_LIST_SEARCHES = {"contains", "&&", "@>", "<@"} | {
    f"{prefix}_{name}"
    for prefix in ("list", "array")
    for name in ("contains", "has", "has_any", "has_all", "position", "indexof")
}
_STRUCT_SEARCHES = {f"struct_{name}" for name in ("contains", "has", "position", "indexof")}
_LIKE_OPERATORS = {"~~", "!~~", "~~*", "!~~*", "like_escape", "not_like_escape"}
# The index of the first operand that each formats. A separator or a format string is converted to `text`.
_FORMATTERS = dict.fromkeys((*json_numbers.CONSTRUCTORS, "array_to_string"), 0) | dict.fromkeys(
    ("concat_ws", "format", "printf"), 1
)
# Besides comparisons, these convert their operands to one type.
_UNIFIERS = {
    *("OPERATOR_COALESCE", "CASE_EXPR", "ARRAY_CONSTRUCTOR"),
    *("if", "nullif", "greatest", "least", "list_value"),
}
_SEARCHES = {"strpos", "instr"}
_CITEXT_TEMPLATES = {
    "replace": r"regexp_replace($1, regexp_escape($2), replace($3, '\', '\\'), 'gi')",
    "split_part": "string_split_regex($1, '(?i)' || regexp_escape($2))[$3]",
    "translate": "translate(translate($1, lower($2), $3), upper($2), $3)",
}
_COLLATED_SEARCHES = {*_LIKE_OPERATORS, *_SEARCHES, "position", "replace", "split_part", "string_to_array"}
# Unlike its text form, the cast of an address to text always has the length of the network mask.
_INET_TO_TEXT = "$1 || CASE WHEN contains($1, '/') THEN '' WHEN contains($1, ':') THEN '/128' ELSE '/32' END"


class ExpressionRewriter:
    """Rewrites the expressions of one view.

    Attributes:
        has_source_types: Whether any expression so far has applied an operator to such a column.
        has_order_dependence: Whether DuckDB's own result for the SQL so far can depend on the order of rows.
        usage: Of all expressions so far.
        source_columns: For the variables of tables and unions, the labels and names of their source columns.
        find_read_columns: Returns such pairs for all that the innermost view being bound reads, or None if
            that is unknown. Without this function, ties are not broken.
        digests: The variable that stands for a long value in a tie breaker after an `unnest`.
    """

    def __init__(self, sandbox: Sandbox, rounds_text_to_integers: bool = True) -> None:
        """If `rounds_text_to_integers`, text beside an integer keeps DuckDB's cast, as join keys need."""
        self._rounds_text_to_integers = rounds_text_to_integers
        self.usage = TypeUsage()
        self.source_columns: dict[Variable, set[tuple[str, str]]] = {}
        self.find_read_columns: Callable[[], Set[tuple[str, str]] | None] | None = None
        self.digests: dict[Scalar, Variable] = {}
        self._sandbox = sandbox
        self._may_have_variant = False
        self.has_source_types = False
        self.has_order_dependence = False

    def create_builder(self, scope: Scope) -> TermBuilder:
        return TermBuilder(scope, self._sandbox, self.usage)

    def collect_source_columns(self, value: Scalar) -> set[tuple[str, str]]:
        return {column for variable in value.variables for column in self.source_columns.get(variable, ())}

    def rewrite_expression(self, node: Node, scope: Scope, is_condition: bool = False) -> Term:
        """`is_condition` allows NULL in place of false. A name that `USING` merges gets its table's name."""
        builder = self.create_builder(scope)
        if node["class"] == "COLUMN_REF":
            return self._rewrite_reference(node, builder)
        node = normalize_call(node) if node["class"] == "FUNCTION" else node
        name, children = get_operator_name(node), list_operands(node)
        if name.startswith("COMPARE_") and {get_operator_name(child) for child in children} == {"row"}:
            return Term(
                replace_operands(node, self._build_row_keys(children, builder, name not in _EQUALITIES))
            )
        operands: list[Term] = []
        for child in children:
            if child.get("syntax_type") == "LAMBDA_KEYWORD":
                operands.append(self._rewrite_lambda(child, name, operands[:1], builder))
            else:
                operands.append(self.rewrite_expression(child, scope))
        if name in (ERASE_TYPE_FUNCTION, ASSIGN_TYPE_FUNCTION):
            self.has_source_types = True
            return _change_source_type(builder, *operands)
        if not (_is_collate_c(node) or any(term.is_ascii_cased for term in operands)):
            return self._apply_operator(builder, node, operands, is_condition)
        term = ascii_case.rewrite_case_function(builder, node, operands)
        self.has_source_types |= term is not None
        term = term or self._apply_operator(builder, node, operands, is_condition)
        return replace(term, is_ascii_cased=builder.find_type(term) in ("VARCHAR", "VARCHAR[]"))

    def _apply_operator(
        self, builder: TermBuilder, node: Node, operands: list[Term], is_condition: bool
    ) -> Term:
        name = get_operator_name(node)
        if bare_casts.has_bare_structure(node):
            self.has_source_types = True
            operands[-1] = bare_casts.rewrite_bare_structure(builder, operands[-1])
        if node["class"] == "CAST" and node["type_expr"]["type_name"].upper() == "ENUM":
            # A view in PostgreSQL's dialect already has the result of `format_enum_rank`.
            labels = (Term(label).literal_text or "" for label in node["type_expr"]["children"])
            self.usage.enum_dependencies.add(tuple(labels))
        self._may_have_variant |= variants.mentions_variant(node)
        if self._may_have_variant:
            operands = variants.guard_json_operands(builder, node, operands)
        if bare_casts.is_numeric_cast(node):
            self.has_source_types = True
            return bare_casts.rewrite_numeric_cast(builder, node, operands[0])
        if converts_operands(name):
            operands, original_operands = numerics.convert_fraction_literals(builder, operands), operands
            if name.startswith("COMPARE_") or name == "nullif":  # A choice rejects such operands.
                is_join_key = is_condition and name == "COMPARE_EQUAL"
                operands = numerics.convert_texts_beside_decimal(
                    builder, operands, is_join_key, includes_integers=not self._rounds_text_to_integers
                )
            self.has_source_types |= operands != original_operands
            if any(term.reads_json and builder.find_type(term) == "JSON" for term in operands):
                self.usage.text_compared_types.add("json")
        if not any(term.source_type or term.reads_json for term in operands):
            term = Term(replace_operands(node, operands), is_varchar=_returns_varchar(name, operands))
            return _propagate_collate_c(builder, node, operands, term)
        self.has_source_types = True
        if name in ("COMPARE_IN", "COMPARE_NOT_IN"):
            operands[1:] = _share_collate_c(operands[1:])
        is_formatter = name in _FORMATTERS or (name == "concat" and not any(t.is_list for t in operands))
        operands = operands if is_formatter else _apply_collate_c(builder, operands)
        if search_operands := map_searches.rewrite_search_operands(builder, name, operands):
            operands = search_operands
        else:
            _check_nested_operands(node, operands)
        nested_type = nesting.infer_source_type(builder, node, operands)
        operands = list(map(nesting.erase_nested_type, operands))
        if name == "ARRAY_CONSTRUCTOR":
            node = builder.build_term(f"[{format_parameters(len(operands))}]", *operands).node
        if is_formatter:
            start = _FORMATTERS.get(name, 0)
            operands[start:] = [
                replace(convert_to_output_text(builder, term), has_collate_c=term.has_collate_c)
                for term in operands[start:]
            ]
            operands = _apply_collate_c(builder, operands)
        if name in json_numbers.CONSTRUCTORS:
            operands = [
                replace(builder.build_term("CAST($1 AS JSON)", term), reads_json=True)
                if term.kind == "numeric"
                else term
                for term in operands
            ]
        result = (
            (
                _rewrite_integer_equality(builder, operands)
                if is_condition and name == "COMPARE_EQUAL"
                else None
            )
            or json_numbers.rewrite_json_function(builder, node, operands)
            or _rewrite_operator(builder, node, operands)
        )
        if nested_type and not result.source_type:
            result = nesting.assign_source_type(result, nested_type, builder.find_type(result))
        reads_json = any(term.reads_json for term in operands)
        result = replace(result, reads_json=reads_json, is_varchar=_returns_varchar(name, operands))
        return (
            _propagate_collate_c(builder, node, operands, result) if result.kind in ("", "char") else result
        )

    def _rewrite_reference(self, node: Node, builder: TermBuilder) -> Term:
        names = node["column_names"]
        if (resolution := builder.scope.resolve_name(names)) is None:
            return Term(node)
        value, field_names = resolution
        if field_names and "JSON" in value.type:
            document = Term(build_column_reference(*names[:-1]))
            extraction = builder.build_term(f"($1).{quote_identifier(names[-1])}", document)
            return self.rewrite_expression(extraction.node, builder.scope)
        node = node | {"column_names": builder.scope.qualify_merged_name(names)}
        term = Term(
            node,
            value.source_type,
            is_list=value.type.endswith("[]"),
            is_varchar=value.is_varchar,
            reads_json=any("JSON" in variable.type for variable in value.variables),
        )
        if value.source_type == ascii_case.ASCII_TEXT:
            return replace(term, source_type=None, is_ascii_cased=True)
        if not isinstance(value.source_type, nesting.NestedType):
            return term
        source_type = functools.reduce(nesting.find_member_type, field_names, term.source_type)
        return nesting.assign_source_type(term, source_type, builder.find_type(term))

    def _rewrite_lambda(
        self, node: Node, function_name: str, lists: list[Term], builder: TermBuilder
    ) -> Term:
        """The first parameters are elements of the one term in `lists`, and the next one is an index."""
        names = [item["column_names"][0] for item in iterate_nodes(node["lhs"]) if "column_names" in item]
        values = dict.fromkeys(names, Scalar.from_variable(Variable("index", "BIGINT")))
        for term in lists:
            element = Variable("element", builder.find_type(term).rpartition("[")[0] or "VARCHAR")
            for name in names[: 2 if function_name.endswith("reduce") else 1]:
                values[name] = replace(Scalar.from_variable(element), source_type=term.source_type)
        scope = Scope(tuple(ScopeColumn((), *item) for item in values.items()), builder.scope)
        body = strip_padding(builder, self.rewrite_expression(node["expr"], scope))
        self.has_source_types |= body.source_type is not None
        [body] = numerics.convert_numerics(builder, [body], numerics.TO_DECIMAL)
        term = Term(node | {"expr": body.node}, reads_json=body.reads_json)
        if body.source_type and (
            list_functions.is_transform(function_name) or function_name.endswith("reduce")
        ):
            return nesting.assign_source_type(term, body.source_type, "VARCHAR" + "[][]" * body.is_list)
        return term

    def _build_row_keys(self, rows: list[Node], builder: TermBuilder, is_ordered: bool) -> list[Term]:
        fields = [
            [self.rewrite_expression(item, builder.scope) for item in list_operands(row)] for row in rows
        ]
        self.has_source_types |= any(term.source_type for row in fields for term in row)
        nesting.check_comparison(itertools.chain(*fields), is_ordered)
        fields = [list(map(nesting.erase_nested_type, row)) for row in fields]
        columns = [_apply_collate_c(builder, column) for column in zip(*fields, strict=True)]
        keys = [build_keys(builder, column, is_ordered) for column in columns]
        return [Term(replace_operands(row, [key[index] for key in keys])) for index, row in enumerate(rows)]


def converts_operands(name: str) -> bool:
    """Return whether the operator `name` converts its operands to one type."""
    return name.startswith("COMPARE_") or name in _UNIFIERS


def _is_collate_c(node: Node) -> bool:
    return bool(node["class"] == "COLLATE" and node["collation"].upper() in ("C", "POSIX"))


def _propagate_collate_c(builder: TermBuilder, node: Node, operands: list[Term], result: Term) -> Term:
    has_collate_c = any(term.has_collate_c or term.source_type == BINARY_COLLATION for term in operands)
    inherits = has_collate_c and builder.find_type(result) in ("VARCHAR", "VARCHAR[]")
    return replace(result, has_collate_c=inherits or _is_collate_c(node))


def _share_collate_c(items: list[Term]) -> list[Term]:
    """PostgreSQL compares the constants of an `IN` list as one array, which has one collation."""
    if not any(term.has_collate_c and term.is_constant for term in items):
        return items
    return [replace(term, has_collate_c=True) if term.is_constant else term for term in items]


def _apply_collate_c(builder: TermBuilder, operands: Sequence[Term]) -> list[Term]:
    """`COLLATE "C"` decides over the collation of another operand, but not over a type such as `citext`."""
    has_collation = any(term.kind == "collated" for term in operands)
    return [
        replace(strip_padding(builder, term), source_type=BINARY_COLLATION)
        if has_collation and term.has_collate_c
        else term
        for term in operands
    ]


def _change_source_type(builder: TermBuilder, value: Term, encoded_type: Term | None = None) -> Term:
    """Binding keeps a bare column as it is, and then gives it the term's source type."""
    if builder.find_type(value) not in ("VARCHAR", ""):
        raise build_refusal("a list of a PostgreSQL type such as citext, in PostgreSQL's dialect,")
    try:
        text = encoded_type.literal_text if encoded_type else "null"
        return Term(value.node, msgspec.json.decode(text or "", type=SourceType | None))
    except msgspec.DecodeError:
        raise build_refusal(f"this call of {ASSIGN_TYPE_FUNCTION}") from None


def _check_nested_operands(node: Node, operands: list[Term]) -> None:
    name, list_name = get_operator_name(node), list_functions.get_function_name(node, operands)
    if name in _EQUALITIES and sum(not term.is_null for term in operands) == 1:
        return
    if name in _STRUCT_SEARCHES:  # The value is compared with fields, so it counts as nested too.
        operands = [
            replace(term, source_type=nesting.merge_types([term.source_type, None])) for term in operands
        ]
    is_search = name in {*_LIST_SEARCHES, *_STRUCT_SEARCHES, *_COLLATED_SEARCHES} or name.startswith(
        "regexp_"
    )
    if is_search or name in (*_EQUALITIES, "nullif") or list_name in list_functions.DEDUPLICATIONS:
        nesting.check_comparison(operands, is_ordered=False)
    elif name.startswith("COMPARE_") or list_name in (*list_functions.ORDERINGS, "greatest", "least"):
        nesting.check_comparison(operands, is_ordered=True)


def _returns_varchar(name: str, operands: list[Term]) -> bool:
    """PostgreSQL gives a choice the type of its first result that is no literal, starting with `ELSE`."""
    if name in ("CASE_EXPR", "if"):
        operands = operands[-1:] + operands[1::2]
    elif name not in ("OPERATOR_COALESCE", "greatest", "least"):
        return False
    return next((term.is_varchar for term in operands if not term.is_literal), False)


def _rewrite_integer_equality(builder: TermBuilder, operands: list[Term]) -> Term | None:
    """Leave an integer that equals a numeric as it is, so that a join can still use its table's key."""
    number, other = sorted(operands, key=lambda term: term.kind != "numeric")
    sql_type = builder.find_type(other) if number.kind == "numeric" else ""
    if not numerics.INTEGER_PATTERN.fullmatch(sql_type):
        return None
    return builder.build_term(
        rf"TRY_CAST(regexp_extract($1, '^(-?\d+)(\.0+)?$', 1) AS {sql_type}) = $2", number, other
    )


def _rewrite_operator(builder: TermBuilder, node: Node, operands: list[Term]) -> Term:
    name, first = get_operator_name(node), operands[0]
    kinds = {term.kind for term in operands}
    if not any(kinds):
        return Term(replace_operands(node, operands))
    if name in _PAIRWISE_OPERATORS and comparisons.resolve_source_type(operands) is None:
        return _rewrite_pairwise(builder, name, operands)
    if name.startswith("COMPARE_"):
        return Term(replace_operands(node, build_keys(builder, operands, name not in _EQUALITIES)))
    if name in ("OPERATOR_COALESCE", "OPERATOR_TRY", "CASE_EXPR", "if"):
        return _rewrite_choice(builder, node, operands)
    if name in ("nullif", "greatest", "least"):
        return _rewrite_selection(builder, name, operands)
    if "numeric" in kinds:
        return numerics.rewrite_arithmetic(builder, node, operands)
    if name in _LIST_SEARCHES and (first.is_list or get_operator_name(first.node) == "list_value"):
        return Term(replace_operands(node, build_keys(builder, operands, is_ordered=False)))
    if name == "list_value":
        values, source_type = convert_to_common_type(builder, operands)
        is_nested = any(term.is_list for term in operands)
        return Term(replace_operands(node, values), None if is_nested else source_type, is_list=True)
    return list_functions.rewrite_list_function(builder, node, operands) or _rewrite_text_function(
        builder, node, operands
    )


def _rewrite_pairwise(builder: TermBuilder, name: str, operands: list[Term]) -> Term:
    """Rewrite `BETWEEN` or `IN` of mixed types, where PostgreSQL resolves a type for each comparison."""
    operators, conjunction = _PAIRWISE_OPERATORS[name]
    keys, parts = [], []
    for operator, other in zip(itertools.cycle(operators), operands[1:], strict=False):
        keys += build_keys(builder, [operands[0], other], name not in _EQUALITIES)
        parts.append(f"${len(keys) - 1} {operator} ${len(keys)}")
    return builder.build_term(conjunction.join(parts), *keys)


def _rewrite_choice(builder: TermBuilder, node: Node, operands: list[Term]) -> Term:
    """Rewrite an operator that returns one of its operands without comparing them."""
    indexes = list(range(len(operands)))
    if get_operator_name(node) in ("CASE_EXPR", "if"):
        indexes = [indexes[-1], *indexes[1::2]]  # PostgreSQL resolves the type from `ELSE` on.
    results = [operands[index] for index in indexes]
    values, source_type = convert_to_common_type(builder, results)
    converted = dict(enumerate(operands)) | dict(zip(indexes, values, strict=True))
    is_list = any(term.is_list for term in results)
    return Term(replace_operands(node, list(converted.values())), source_type, is_list)


def _rewrite_selection(builder: TermBuilder, name: str, operands: list[Term]) -> Term:
    """Rewrite `nullif`, `greatest` or `least`. Of equal operands, the last two return the first."""
    values, source_type = convert_to_common_type(builder, operands)
    compared = operands
    if name == "nullif" and any(term.kind == "char" for term in operands):
        # The result is the first operand, as the comparison has converted it.
        is_char = comparisons.resolve_source_type(operands) is not None
        values[0] = operands[0] if is_char else strip_padding(builder, operands[0])
        source_type = resolve_char_type(operands[:1]) if is_char else None
    elif any(term.kind == "char" for term in operands):
        compared = [replace(term, source_type=source_type) for term in values]
    keys, count = build_keys(builder, compared, is_ordered=name != "nullif"), len(operands)
    rank_sign = 1 if name == "least" else -1
    candidates = [
        f"CASE WHEN ${number} IS NOT NULL THEN "
        f"{{'key': ${count + number}, 'rank': {rank_sign * number}, 'value': ${number}}} END"
        for number in range(1, count + 1)
    ]
    template = f"struct_extract({name}({', '.join(candidates)}), 'value')"
    if name == "nullif":
        template = "CASE WHEN $3 = $4 THEN NULL ELSE $1 END"
    term = builder.build_term(template, *values, *keys, source_type=source_type)
    return replace(term, is_list=any(operand.is_list for operand in operands))


def _rewrite_text_function(builder: TermBuilder, node: Node, operands: list[Term]) -> Term:
    name, first_type = get_operator_name(node), operands[0].source_type
    first, operands = operands[0], [strip_padding(builder, term) for term in operands]
    unchanged = Term(replace_operands(node, operands))
    if name == "COLLATE" and first.kind == "char" and _is_collate_c(node):
        return first
    if name == "COLLATE":
        text = builder.build_term("CAST($1 AS VARCHAR)", *operands, source_type=BINARY_COLLATION)
        return text if _is_collate_c(node) else unchanged
    if first.kind == "char" and name in (*_LIKE_OPERATORS, "regexp_matches", "regexp_full_match"):
        return Term(replace_operands(node, [add_padding(builder, first), *operands[1:]]))
    if first_type and first_type.kind == "citext":
        has_citext_pattern = comparisons.resolve_source_type(operands[:2]) is not None
        if name in _LIKE_OPERATORS or (name in _SEARCHES and has_citext_pattern):
            lowered = [builder.build_term(comparisons.format_lower(first_type, "$1"), t) for t in operands]
            return Term(replace_operands(node, lowered))
        if name.startswith("regexp_") and len(operands) > 1:
            pattern = builder.build_term("'(?i)' || $1", operands[1])
            return Term(replace_operands(node, [operands[0], pattern, *operands[2:]]))
        if name in _CITEXT_TEMPLATES and has_citext_pattern:
            return builder.build_term(_CITEXT_TEMPLATES[name], *operands)
    is_inet = first_type and (first_type.kind, first_type.name) == ("other", "inet")
    if is_inet and name == "OPERATOR_CAST" and builder.find_type(unchanged) == "VARCHAR":
        return builder.build_term(_INET_TO_TEXT, *operands)
    collations = [term.source_type for term in operands if term.kind == "collated"]
    collation = BINARY_COLLATION if BINARY_COLLATION in collations else next(iter(collations), None)
    if collation and collation != BINARY_COLLATION and name in _COLLATED_SEARCHES:
        construct = f"a search for a substring in the nondeterministic collation {collation.name!r}"
        raise build_refusal(construct, comparisons.COLLATION_HINT)
    if collation and builder.find_type(unchanged) == "VARCHAR":
        return replace(unchanged, source_type=collation)
    return unchanged
