"""LSNs at which ordinary tables provably have no inheritance child.

A first child sets `relhassubclass`, and ANALYZE clears it after the child has left. Both replace the table's
row in `pg_class`, and so does TRUNCATE, which then hides them. Skipping to the log's head after each TRUNCATE
would leave a table that is truncated continually without checkpoints. But an LSN is exact if the same rows,
without that flag, are read before and after it. One request does all three, within microseconds.
"""

from collections.abc import Collection

from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.client.transactions import HEAD_QUERY, parse_lsn

_ROWS_QUERY = """
SELECT CASE WHEN NOT bool_or(relhassubclass) THEN array_agg(xmin ORDER BY oid) END
FROM pg_class WHERE oid IN ({oids})
"""


def probe_childless_lsn(connection: Connection, oids: Collection[int]) -> tuple[int, bool]:
    """Return `fetch_head_lsn`, and whether the tables `oids` are known to have no child at that LSN."""
    rows_query = _ROWS_QUERY.format(oids=", ".join(map(str, oids)))
    results = connection.fetch_results(f"{rows_query}; {HEAD_QUERY}; {rows_query}")
    xmins_before, lsn, xmins_after = (result.get_value(0, 0) or b"" for result in results)
    return parse_lsn(lsn.decode()), bool(xmins_before) and xmins_before == xmins_after
