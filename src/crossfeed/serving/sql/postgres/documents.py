"""Refuses a word such as `now` in JSON, XML or the text of a row that is read as a date or a time.

PostgreSQL calls the input function of such a field without a cast that `computed_casts` could convert. So
each input passes through `check_clock_words` of setup.sql when the query runs. Calls are found by their
tokens, which includes the copies that PostgreSQL merges, and the rewritten query's tree is checked.
"""

import re
from collections.abc import Callable, Iterator, Mapping, Sequence

from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.analysis.datums import decode_datum
from crossfeed.serving.sql.analysis.node_text import RawNode, decode_name
from crossfeed.serving.sql.lexer import Token, TokenKind, join_tokens, tokenize_sql
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.postgres.clock import list_nodes, reads_time_by_path
from crossfeed.serving.sql.postgres.computed_casts import convert_cast_operands, match_brackets
from crossfeed.serving.sql.values.clock_words import (
    CHECK_FUNCTION,
    RECORD_FUNCTION,
    build_key_array,
    contains_time,
    list_time_fields,
)

_ROW_CONVERSION = "::pg_catalog.text::information_schema.checked_text::pg_catalog.text"
_DOCUMENT_SYNTAX = re.compile('json|xmltable|u&"', re.IGNORECASE)
_XPATH_TEXT_FUNCTION = re.compile(r"(concat|substring[\w-]*|translate|name|namespace-uri)\s*\(")
# The keyword that follows the inputs of each construct.
_INPUT_TERMINATORS = {
    "json_query": "returning",
    "json_value": "returning",
    "json_table": "columns",
    "xmltable": "columns",
}


def guard_documents(analysis: Analysis, try_analysis: Callable[[str], Analysis | None]) -> Analysis:
    """Return the query with a check of each input that has a time field, or raise SqlError."""
    if not (_DOCUMENT_SYNTAX.search(analysis.sql) or "COERCEVIAIO" in analysis.tree_text):
        return analysis
    nodes = list_nodes(analysis)
    keys = _list_time_keys(analysis, nodes)
    row_casts = [node for node in nodes if _is_row_cast(analysis, node)]
    has_paths = any(reads_time_by_path(analysis, node) for node in nodes)
    if keys == [] and not row_casts and not has_paths:
        return analysis
    editor = _CallEditor(convert_cast_operands(analysis.sql, row_casts, _ROW_CONVERSION))
    if keys != []:
        editor.guard_record_functions(keys)
    if has_paths:
        editor.guard_path_inputs()
    guarded = try_analysis(editor.format_query())
    if guarded and all(_is_guarded(guarded, node, keys != []) for node in list_nodes(guarded)):
        return guarded
    raise SqlError(
        SqlState.FEATURE_NOT_SUPPORTED,
        "this way to read a date or a time from JSON, XML or the text of a row is not supported",
        "read the field as text, and cast that",
    )


def _list_time_keys(analysis: Analysis, nodes: Sequence[RawNode]) -> list[str] | None:
    """Return the keys that any `RECORD_FUNCTION` reads as times, or None if they are unknown."""
    get_type, keys = analysis.catalog.get_type, list[str]()
    definitions = {id(node["funcexpr"]): node for node in nodes if node.get("funccolnames")}
    for node in nodes:
        if not RECORD_FUNCTION.fullmatch(_get_function_name(analysis, node)):
            continue
        if definition := definitions.get(id(node)):
            columns = zip(definition["funccolnames"], definition["funccoltypes"][1:], strict=True)
            keys += [decode_name(name) for name, oid in columns if contains_time(get_type(int(oid)))]
        elif (names := list_time_fields(get_type(int(node["funcresulttype"])))) is not None:
            keys += names
        else:
            return None
    return keys


def _is_row_cast(analysis: Analysis, node: RawNode) -> bool:
    return node["node"] == "COERCEVIAIO" and bool(
        list_time_fields(analysis.catalog.get_type(int(node["resulttype"])))
    )


def _is_guarded(analysis: Analysis, node: RawNode, has_time_keys: bool) -> bool:
    if has_time_keys and RECORD_FUNCTION.fullmatch(_get_function_name(analysis, node)):
        names = [_get_function_name(analysis, item.get("arg") or item) for item in node["args"]]
        return CHECK_FUNCTION.partition(".")[2] in names
    if _is_row_cast(analysis, node):
        oid = (node["arg"].get("arg") or {}).get("resulttype")
        return oid is not None and analysis.catalog.get_type(int(oid)).name == "checked_text"
    if node["node"] == "TABLEFUNC":  # An XPath can compute a word that its document lacks.
        return not any(
            contains_time(analysis.catalog.get_type(int(oid))) and _may_compute_text(path)
            for oid, path in zip(node["coltypes"][1:], node["colexprs"], strict=False)
            if path
        )
    return True


def _may_compute_text(xpath: RawNode) -> bool:
    datum = xpath.get("constvalue")
    return not datum or bool(_XPATH_TEXT_FUNCTION.search(decode_datum(datum, "text") or ""))


def _get_function_name(analysis: Analysis, node: RawNode) -> str:
    return analysis.catalog.get_function(int(node["funcid"])).name if node["node"] == "FUNCEXPR" else ""


class _CallEditor:
    """An argument is a range of token indexes."""

    def __init__(self, sql: str) -> None:
        self._tokens: Sequence[Token] = list(tokenize_sql(sql))
        self._texts = [token.text for token in self._tokens]
        self._keywords = [token.keyword for token in self._tokens]
        self._partners: Mapping[int, int] = match_brackets(self._keywords)
        self._open_indexes = [
            index for index, keyword in enumerate(self._keywords) if index and keyword == "("
        ]

    def guard_record_functions(self, keys: Sequence[str] | None) -> None:
        for index in self._open_indexes:
            if match := RECORD_FUNCTION.fullmatch(self._tokens[index - 1].value):
                suffix = f"::pg_catalog.{match['type']}, {build_key_array(keys)}"
                for position, argument in enumerate(self._split_arguments(index, ())):
                    if "".join(self._keywords[argument.start + 1 : argument.start + 3]) in ("=>", ":="):
                        if self._tokens[argument.start].value == "from_json":
                            self._wrap_argument(argument[3:], suffix)
                    elif position == (1 if match["verb"] == "populate" else 0):
                        self._wrap_argument(argument, suffix)

    def guard_path_inputs(self) -> None:
        """A literal or a parameter takes its type from the call. `refuse_document_words` checks those."""
        for index in self._open_indexes:
            for argument in self._list_path_inputs(index):
                kinds = [self._tokens[item].kind for item in argument if self._keywords[item] not in "()"]
                if kinds not in ([TokenKind.STRING], [TokenKind.PARAMETER]):
                    self._wrap_argument(argument, "")

    def format_query(self) -> str:
        pairs = zip(self._tokens, self._texts, strict=True)
        return join_tokens(token._replace(text=text) for token, text in pairs)

    def _list_path_inputs(self, open_index: int) -> list[range]:
        """Return the document of a call, and for JSON also its path and its variables."""
        name, inputs = self._keywords[open_index - 1], []
        if not (terminator := _INPUT_TERMINATORS.get(name)):
            return []
        for argument in self._split_arguments(open_index, ("as", "by", "format", "passing", terminator)):
            previous = self._keywords[argument.start - 1]
            if previous == "passing" or (previous in ("(", ",") and name != "xmltable"):
                has_mode = name == "xmltable" and self._keywords[argument.start] == "by"
                inputs.append(argument[2:] if has_mode else argument)
            if self._keywords[argument.stop] == terminator:
                return inputs
        return []

    def _split_arguments(self, open_index: int, separators: Sequence[str]) -> Iterator[range]:
        """Split at commas and `separators`. One that follows no operand is a name."""
        index = start = open_index + 1
        while index < self._partners[open_index]:
            previous = self._tokens[index - 1]
            follows_operand = index > start and (
                previous.kind is not TokenKind.SYMBOL or previous.text in ")]"
            )
            if self._keywords[index] == "," or (follows_operand and self._keywords[index] in separators):
                yield range(start, index)
                start = index + 1
            index = self._partners.get(index, index) + 1
        yield range(start, index)

    def _wrap_argument(self, argument: range, suffix: str) -> None:
        if argument:
            self._texts[argument[0]] = f" {CHECK_FUNCTION}(({self._texts[argument[0]]}"
            self._texts[argument[-1]] += f"){suffix})"
