"""Makes casts of computed text read words such as `now` by the clock of the client's transaction.

The tree has no node for a grouping or sort key that equals an output, so such a copy of a cast is found by
its tokens. That is a guess, and PostgreSQL's analysis of the converted query checks it.
"""

from collections.abc import Callable, Collection, Iterator, Sequence

from crossfeed.serving.admission import check_cancellation
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.analysis.node_text import RawNode
from crossfeed.serving.sql.lexer import join_tokens, locate_tokens
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.postgres.clock import is_time_input, list_nodes

# The cast to this type of setup.sql replaces the words. A postfix cast needs no start of its operand.
_CONVERSION = "::pg_catalog.text::information_schema.clock_text::pg_catalog.text"


def convert_computed_texts(analysis: Analysis, try_analysis: Callable[[str], Analysis | None]) -> Analysis:
    """Return the query with `_CONVERSION` applied to the operand of each such cast, or raise SqlError."""
    if not (casts := _list_computed_casts(analysis)):
        return analysis
    for sql in _list_conversions(analysis):
        converted = try_analysis(sql)
        if converted and _list_unconverted_casts(converted):  # A sort key is no longer merged.
            converted = try_analysis(next(_list_conversions(converted)))
        if (
            converted
            and not _list_unconverted_casts(converted)
            and len(_list_computed_casts(converted)) == len(casts)
        ):
            return converted
    raise SqlError(
        SqlState.FEATURE_NOT_SUPPORTED,
        "this spelling of a cast from computed text to a date or a time is not supported",
        "write each copy of the cast alike, or group and sort by the output's position",
    )


def convert_cast_operands(sql: str, casts: Collection[RawNode], conversion: str) -> str:
    """Return `sql` with the postfix `conversion` on the operand of each of `casts` that has a location."""
    editor = _CastEditor(sql)
    operands = {editor.find_operand(int(node["location"])) for node in casts}
    return editor.convert_operands([operand for operand in operands if operand], conversion)


def match_brackets(keywords: Sequence[str]) -> dict[int, int]:
    """Return, by the index of each bracket, the index of the one that closes or opens it."""
    partners: dict[int, int] = {}
    open_indexes = []
    for index, keyword in enumerate(keywords):
        if keyword in ("(", "["):
            open_indexes.append(index)
        elif keyword in (")", "]"):
            partners |= {open_indexes[-1]: index, index: open_indexes.pop()}
    return partners


def _list_conversions(analysis: Analysis) -> Iterator[str]:
    """Yield the query with the casts of its tree converted, and then also with guesses of their copies."""
    editor, casts = _CastEditor(analysis.sql), _list_unconverted_casts(analysis)
    operands = {editor.find_operand(int(node["location"])) for node in casts}
    for array in list_nodes(analysis):
        if array["node"] == "ARRAYEXPR":  # The casts of its elements have no location.
            elements = zip(array["elements"], editor.list_elements(int(array["location"])), strict=False)
            operands |= {
                span
                for node, span in elements
                if node.get("location") == "-1" and _needs_conversion(analysis, node)
            }
    located = {operand for operand in operands if operand}
    yield editor.convert_operands(located)
    for compares_table in (True, False):
        yield editor.convert_operands(located | editor.find_copies(located, compares_table))


def _list_unconverted_casts(analysis: Analysis) -> list[RawNode]:
    return [node for node in list_nodes(analysis) if _needs_conversion(analysis, node)]


def _needs_conversion(analysis: Analysis, node: RawNode) -> bool:
    if not _is_computed_cast(analysis, node):
        return False
    oid = node["arg"].get("funcid")
    return not oid or analysis.catalog.get_function(int(oid)).name != "get_clock_text"


def _list_computed_casts(analysis: Analysis) -> list[RawNode]:
    if "COERCEVIAIO" not in analysis.tree_text:
        return []
    return [node for node in list_nodes(analysis) if _is_computed_cast(analysis, node)]


def _is_computed_cast(analysis: Analysis, node: RawNode) -> bool:
    return is_time_input(analysis, node) and node.get("arg", node)["node"] != "CONST"


class _CastEditor:
    """An operand is a range of token indexes. Before `::`, it has only the last token or parenthesis."""

    def __init__(self, sql: str) -> None:
        located = locate_tokens(sql)
        self._tokens = list(located.values())
        self._indexes = {offset: index for index, offset in enumerate(located)}
        self._keywords = [token.keyword for token in self._tokens] + ["", "", ""]
        self._partners = match_brackets(self._keywords)

    def find_operand(self, offset: int) -> range | None:
        """`offset` is that of `::type`, `CAST(operand AS type)` or `type(operand)`."""
        if (index := self._indexes.get(offset)) is None:
            return None
        if self._keywords[index] == "::":
            return range(self._partners.get(index - 1, index - 1), index)
        start = index + (3 if self._keywords[index + 1] == "." else 1)
        return next(self._split_brackets(start, "as"), None)

    def list_elements(self, offset: int) -> list[range]:
        """`offset` is that of `ARRAY[...]`, or of a nested `[...]`."""
        if (index := self._indexes.get(offset)) is None:
            return []
        return list(self._split_brackets(index + (self._keywords[index] == "array"), ","))

    def find_copies(self, operands: Collection[range], compares_table: bool) -> set[range]:
        """Return the ranges that equal one of `operands`, and are cast in the same way."""
        copies = set[range]()
        for operand in operands:
            if operand in copies:
                continue
            if self._keywords[operand.stop] == "::":
                has_table = compares_table and self._keywords[operand.start - 1] == "."
                start, stop = operand.start - 2 * has_table, operand.stop + 2
            else:
                start, stop = operand.start - 2, operand.stop + 1 + (self._keywords[operand.stop] == "as")
            pattern = self._keywords[start:stop]
            check_cancellation()
            for index, keyword in enumerate(self._keywords):
                if keyword == pattern[0] and self._keywords[index : index + len(pattern)] == pattern:
                    copies.add(range(operand.start + index - start, operand.stop + index - start))
        return copies

    def convert_operands(self, operands: Collection[range], conversion: str = _CONVERSION) -> str:
        texts = [token.text for token in self._tokens]
        for operand in operands:
            if self._keywords[operand.stop] != "::":
                texts[operand.start] = "(" + texts[operand.start]
                texts[operand[-1]] += ")"
            texts[operand[-1]] += f"{conversion} "
        return join_tokens(token._replace(text=text) for token, text in zip(self._tokens, texts, strict=True))

    def _split_brackets(self, open_index: int, separator: str) -> Iterator[range]:
        index = start = open_index + 1
        end = self._partners.get(open_index, 0)
        while index <= end:
            if index == end or self._keywords[index] == separator:
                yield range(start, index)
                start = index + 1
            index = max(index, self._partners.get(index, 0)) + 1
