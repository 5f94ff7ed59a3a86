"""What a translation depends on besides the query."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from crossfeed.model.schema import Column
from crossfeed.serving.sql.values import time_zones
from crossfeed.serving.sql.values.catalog import RunQuery


class Table(NamedTuple):
    """`sql` is its name in DuckDB. `columns` are in the order in which PostgreSQL has them."""

    sql: str
    columns: Sequence[Column]


class TranslationContext(NamedTuple):
    """The state of a session.

    Attributes:
        tables: By their OID in PostgreSQL.
        run_query: Runs as the session's user with `settings`, and the output settings of `text_format`.
        settings: Those that change the meaning of a text: `datestyle`, `search_path` and `timezone`.
        transaction_start: The text of a `timestamptz`.
        parameters: The text of each value's output function.
    """

    tables: Mapping[int, Table]
    run_query: RunQuery
    settings: Mapping[str, str]
    transaction_start: str
    parameters: Sequence[str | None] = ()

    @property
    def time_zone(self) -> str:
        return self.settings["timezone"]

    @property
    def date_style(self) -> str:
        return self.settings["datestyle"]

    def has_other_rules(self, zone: str) -> bool:
        return time_zones.has_other_rules(zone, self.run_query)
