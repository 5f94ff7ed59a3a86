"""Carrier rates in Delta Lake. A transaction is one MERGE, and its position is the table version."""

from collections.abc import Sequence
from functools import cached_property
from urllib.parse import parse_qsl

import pyarrow as pa
from deltalake import DeltaTable

from crossfeed.testbed.stores.base import Row, Statement, StoreWriter

_SCHEMA = pa.schema([("carrier_id", pa.int64()), ("rate", pa.decimal128(12, 2)), ("contract", pa.string())])


class RatesWriter(StoreWriter):
    """The query string of an `s3://` URL holds the storage options."""

    def __init__(self, url: str) -> None:
        url, _, query = url.partition("?") if url.startswith("s3://") else (url, "", "")
        super().__init__(url)
        self._storage_options = dict(parse_qsl(query))

    @cached_property
    def _table(self) -> DeltaTable:
        return DeltaTable(f"{self.url}/rates", storage_options=self._storage_options)

    def create_table(self) -> None:
        DeltaTable.create(
            f"{self.url}/rates",
            _SCHEMA,
            configuration={"delta.enableChangeDataFeed": "true"},
            storage_options=self._storage_options,
        )

    def load_rows(self, rows: pa.Table) -> None:
        self.commit_transaction([Statement([], rows.to_pylist(), ())])

    def commit_transaction(self, statements: Sequence[Statement]) -> int:
        last_changes: dict[int, Row] = {}
        for statement in statements:
            for rows, is_deleted in ((statement.deleted_rows, True), (statement.written_rows, False)):
                last_changes.update({row["carrier_id"]: {**row, "is_deleted": is_deleted} for row in rows})
        schema = _SCHEMA.append(pa.field("is_deleted", pa.bool_()))
        changes = pa.Table.from_pylist(list(last_changes.values()), schema)
        values = {name: f"changes.{name}" for name in _SCHEMA.names}
        (
            self._table.merge(changes, "rates.carrier_id = changes.carrier_id", "changes", "rates")
            .when_matched_delete("changes.is_deleted")
            .when_matched_update(values)
            .when_not_matched_insert(values, "NOT changes.is_deleted")
            .execute()
        )
        return self._table.version()
