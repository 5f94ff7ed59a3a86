"""Carrier rates in Iceberg. A transaction is a delete and an append in one commit to a SQLite catalog."""

import warnings
from collections.abc import Sequence
from functools import cached_property
from pathlib import Path

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.expressions import In
from pyiceberg.table import Table

from crossfeed.testbed.stores.base import Row, Statement, StoreWriter

_SCHEMA = pa.schema([("carrier_id", pa.int64()), ("rate", pa.decimal128(12, 2)), ("contract", pa.string())])


class IcebergRatesWriter(StoreWriter):
    def __init__(self, url: str) -> None:
        super().__init__(url)
        directory = Path(url.removeprefix("sqlite:///")).parent
        directory.mkdir(exist_ok=True)
        self._catalog = SqlCatalog("default", uri=url, warehouse=directory.as_uri())

    @cached_property
    def _table(self) -> Table:
        return self._catalog.load_table("default.rates")

    def create_table(self) -> None:
        self._catalog.create_namespace("default")
        self._catalog.create_table(
            "default.rates", _SCHEMA, properties={"commit.manifest-merge.enabled": "true"}
        )

    def load_rows(self, rows: pa.Table) -> None:
        self._table.append(rows.cast(_SCHEMA))

    def commit_transaction(self, statements: Sequence[Statement]) -> int:
        last_rows: dict[int, Row | None] = {}
        for statement in statements:
            last_rows |= {row["carrier_id"]: None for row in statement.deleted_rows}
            last_rows |= {row["carrier_id"]: row for row in statement.written_rows}
        rows = pa.Table.from_pylist(list(filter(None, last_rows.values())), _SCHEMA)
        with warnings.catch_warnings(action="ignore"):  # An insert deletes nothing.
            self._table.overwrite(rows, In("carrier_id", list(last_rows)))  # type: ignore[call-arg,arg-type]
        return self._table.metadata.next_sequence_number() - 1
