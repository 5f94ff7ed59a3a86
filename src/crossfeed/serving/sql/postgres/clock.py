"""Gives a query that PostgreSQL runs the start time of the client's transaction.

Each such query has a transaction of its own on a pooled connection, so the built-in `now()` would advance.
"""

from crossfeed.serving.sql.lexer import Token, join_tokens

_KEYWORD_TYPES = {
    "current_date": "date",
    "current_time": "timetz",
    "current_timestamp": "timestamptz",
    "localtime": "time",
    "localtimestamp": "timestamp",
}


def replace_clock_functions(tokens: list[Token]) -> str:
    """Return the query with the functions of setup.sql, which have the same names and types."""
    tokens = list(tokens)
    keywords = [token.keyword for token in tokens] + ["", "", ""]

    def replace_token(index: int, text: str) -> None:
        tokens[index] = tokens[index]._replace(text=text)

    for index, keyword in enumerate(keywords):
        if keyword in ("now", "transaction_timestamp") and keywords[index + 1 : index + 3] == ["(", ")"]:
            if keywords[index - 1] == ".":
                replace_token(index - 2, " information_schema")
            else:
                replace_token(index, f"information_schema.{keyword}")
        elif keyword in _KEYWORD_TYPES and keywords[index - 1] not in ("as", "."):
            cast = (
                f"::{_KEYWORD_TYPES[keyword]}" if keywords[index + 1] == "(" else ""
            )  # Takes the precision.
            replace_token(index, f"information_schema.{keyword}(){cast}")
    return join_tokens(tokens)
