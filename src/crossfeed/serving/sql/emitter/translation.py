"""Translates a query that PostgreSQL has analyzed to DuckDB SQL with the same result.

DuckDB accepts most of PostgreSQL's syntax, but resolves overloads, literals, common types and defaults in
its own way, so it must never see the client's text. The result is right by induction over the typed tree:

1. PostgreSQL has resolved every name, function and cast, and has parsed every literal.
2. Each node becomes an `Expression` of the node's type, in the representation that `values.expression`
   defines. The emitter checks that type.
3. A function is evaluated by PostgreSQL, or by a template that is tested for exactly its signature.
4. Rows are compared, grouped and sorted only by the keys of `values.comparison`, with an explicit order of
   NULLs. Operands of different DuckDB types are never left to DuckDB's implicit casts.
5. Any other node is refused.

The SQL has generated aliases only. The client's text occurs in it only within quoted literals.
"""

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.emitter.queries import QueryEmitter
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.sql.values.text_format import format_text


def format_output(value: Expression) -> str:
    """A numeric whose display scale differs by row is sent as text."""
    return format_text(value) if value.scale_sql else value.sql


def emit_statement(emitter: QueryEmitter, root: tree.Query) -> str:
    """Return SQL with a column for each output of `root`, or with one constant column if it has none."""
    rows = emitter.emit_query(root)
    return rows.format_select(map(format_output, rows.values))
