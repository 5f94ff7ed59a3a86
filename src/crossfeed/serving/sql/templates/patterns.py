"""Templates for LIKE and regular expressions. PostgreSQL rewrites SIMILAR TO to a regular expression."""

import re
from collections.abc import Callable

from crossfeed.model.types import quote_literal
from crossfeed.serving.sql.templates.fallback import build_fallback_call
from crossfeed.serving.sql.templates.regular_expressions import Regex, translate_regex
from crossfeed.serving.sql.templates.result_sizes import build_checked_pattern
from crossfeed.serving.sql.templates.strings import LowerCase, build_lower_case
from crossfeed.serving.sql.templates.table import (
    TemplateTable,
    build_error,
    escape_braces,
    format_sql,
    get_constant,
)
from crossfeed.serving.sql.values import nodes
from crossfeed.serving.sql.values.calls import Call
from crossfeed.serving.sql.values.expression import Expression, Padding

TEMPLATES = TemplateTable()

_CITEXT_PARAMETERS = ("text,text", "citext,text", "citext,citext")
_LITERAL_LIKE_PATTERN = re.compile(r"(%?)((?:[^%_\\]|\\.)+)(%?)", re.DOTALL)
_LITERAL_MATCHES = {("", ""): "({} = {})", ("", "%"): "prefix({}, {})", ("%", ""): "suffix({}, {})"}
_TRAILING_ESCAPE_ERROR = build_error("LIKE pattern must not end with escape character", "22025")
# In any other character, PostgreSQL's `[:alpha:]` equals RE2's `\pL`.
_AMBIGUOUS_CHARACTER = r"'[^\x00-\x{2ff}\pL\pP\pZ]'"


@TEMPLATES.register(
    *("textlike(text,text)", "textnlike(text,text)", "bpcharlike(bpchar,text)", "bpcharnlike(bpchar,text)"),
    *(f"textic{name}({parameters})" for name in ("like", "nlike") for parameters in _CITEXT_PARAMETERS),
)
def _translate_like(call: Call, text: Expression, pattern: Expression) -> str:
    fold_case: Callable[[str], str] = str
    if call.function.name.startswith("textic"):
        fold_case = (
            "lower({})".format if pattern.constant and pattern.constant.isascii() else build_lower_case
        )
    subject = fold_case(text.sql)
    if match := _LITERAL_LIKE_PATTERN.fullmatch(pattern.constant or ""):
        if isinstance(text.origin, Padding) and match[3] and not match[2].endswith(" "):
            subject = fold_case(text.origin.stored_sql)  # The match cannot end in the padding.
        needle = re.sub(r"(?s)\\(.)", r"\1", match[2])
        sql = _LITERAL_MATCHES.get((match[1], match[3]), "contains({}, {})").format(
            subject, fold_case(quote_literal(needle))
        )
        sql = _mark_search(sql, text, needle, f"{match[1]}x{match[3]}", fold_case is not str)
    elif pattern.constant is not None and "\\" not in pattern.constant:
        sql = f"({subject} LIKE {fold_case(pattern.sql)})"
    else:
        sql = format_sql(
            rf"CASE WHEN suffix(replace({{1}}, '\\', ''), '\') AND {{0}} <> '' THEN {_TRAILING_ESCAPE_ERROR} "
            r"WHEN {0} = '' THEN trim({1}, '%') = '' ELSE like_escape({0}, {1}, '\') END",
            subject,
            fold_case(pattern.sql),
        )
    return f"(NOT {sql})" if call.function.name.endswith("nlike") else sql


def _mark_search(sql: str, text: Expression, needle: str, pattern: str, ignores_case: bool) -> str:
    needle = needle.lower() if ignores_case and needle.isascii() else needle
    if isinstance(text.origin, LowerCase):
        text, ignores_case = text.origin.text, True
    if text.origin or text.type.name not in ("text", "varchar") or (ignores_case and not needle.isascii()):
        return sql
    return nodes.mark_operator(sql, "SEARCH", text.sql, texts=(needle, pattern, "lower" * ignores_case))


@TEMPLATES.register(
    *("textregexeq(text,text)", "textregexne(text,text)", "regexp_like(text,text)"),
    *(f"texticregex{name}({parameters})" for name in ("eq", "ne") for parameters in _CITEXT_PARAMETERS),
    constants=[1],
)
def _translate_match(call: Call, text: Expression, pattern: Expression) -> str | None:
    if not (regex := translate_regex(get_constant(pattern), call.function.name.startswith("textic"))):
        return None
    sql = f"regexp_matches({text.sql}, {quote_literal(regex.pattern)})"
    return _guard_letter_class(call, regex, f"(NOT {sql})" if call.function.name.endswith("ne") else sql)


@TEMPLATES.register(
    "substring(text,text)", "regexp_substr(text,text)", "regexp_match(text,text)", constants=[1]
)
def _translate_extraction(call: Call, text: Expression, pattern: Expression) -> str | None:
    regex = translate_regex(get_constant(pattern), ignores_case=False)
    if not (regex and regex.has_same_extent):
        return None
    has_groups = regex.group_count and call.function.name != "regexp_substr"
    groups = [
        f"regexp_extract({{0}}, {{1}}, {index})"
        for index in (range(1, regex.group_count + 1) if has_groups else [0])
    ]
    result = f"[{', '.join(groups)}]" if call.result_type.element else groups[0]
    sql = format_sql(
        f"CASE WHEN regexp_matches({{0}}, {{1}}) THEN {result} END".replace(
            "{1}", escape_braces(quote_literal(regex.pattern))
        ),
        text.sql,
    )
    return _guard_letter_class(call, regex, sql)


@TEMPLATES.register("regexp_replace(text,text,text)", constants=[1, 2])
@TEMPLATES.register("regexp_replace(text,text,text,text)", constants=[1, 2, 3])
def _translate_replacement(call: Call, text: Expression, *constants: Expression) -> str | None:
    pattern, replacement, flags = [*map(get_constant, constants), ""][:3]
    regex = translate_regex(pattern, ignores_case="i" in flags)
    if not (regex and regex.has_same_extent) or flags.strip("gi") or ("g" in flags and regex.may_be_empty):
        return None
    escapes = {"\\", *map(str, range(1, regex.group_count + 1))}
    if not escapes.issuperset(re.findall(r"(?s)\\(.?)", replacement)):
        return None
    texts = [regex.pattern, replacement, "g" if "g" in flags else ""]
    sql = build_checked_pattern("regexp_replace", [None, *texts]) or "regexp_replace({0}, {1}, {2}, {3})"
    sql = sql.format("{0}", *(escape_braces(quote_literal(item)) for item in texts))
    return _guard_letter_class(call, regex, format_sql(sql, text.sql))


def _guard_letter_class(call: Call, regex: Regex, sql: str) -> str:
    if not regex.has_letter_class:
        return sql
    is_ambiguous = f"regexp_matches({call.arguments[0].sql}, {_AMBIGUOUS_CHARACTER})"
    return f"CASE WHEN {is_ambiguous} THEN {build_fallback_call(call).sql} ELSE {sql} END"
