"""Makes casts of computed text read words such as `now` by the clock of the client's transaction."""

from crossfeed.serving.sql.lexer import join_tokens, tokenize_sql
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.postgres.clock import list_time_casts

# The cast to this type of setup.sql replaces the words. A postfix cast needs no end of its operand.
_CONVERSION = "::pg_catalog.text::information_schema.clock_text::pg_catalog.text"


def convert_computed_texts(analysis: Analysis) -> str:
    """Return the query's text, with `_CONVERSION` applied to the operand of each such cast.

    The tree lacks the locations of casts inside an array, and of a grouping or sort key that equals an
    output. Converting only one of two equal expressions would break the query, so it stays as it is.
    """
    text = analysis.sql.encode()
    offsets = {int(node["location"]) for node in list_time_casts(analysis) if node["arg"]["node"] != "CONST"}
    if -1 in offsets or "SORTGROUPCLAUSE" in analysis.tree_text:
        return analysis.sql
    for offset in sorted(offsets, reverse=True):
        text = text[:offset] + _convert_operand(text[offset:].decode()).encode()
    return text.decode()


def _convert_operand(sql: str) -> str:
    """`sql` starts with `::type`, `CAST(operand AS type)` or `type(operand)`."""
    if sql.startswith("::"):
        return _CONVERSION + sql
    tokens = list(tokenize_sql(sql))
    keywords, depth = [token.keyword for token in tokens], 0
    start = 3 if keywords[1:2] == ["."] else 1
    if keywords[start : start + 1] == ["("]:
        for end in range(start + 1, len(tokens)):
            if depth == 0 and keywords[end] in ("as", ")"):
                head, operand, tail = map(
                    join_tokens, (tokens[: start + 1], tokens[start + 1 : end], tokens[end:])
                )
                return f"{head}({operand}){_CONVERSION} {tail}"
            depth += (keywords[end] == "(") - (keywords[end] == ")")
    return sql
