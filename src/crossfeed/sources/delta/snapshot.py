"""The metadata and the file list of a Delta table at one version."""

import json
from collections.abc import Mapping

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from deltalake import DeltaTable

from crossfeed.model.errors import CrossfeedError
from crossfeed.model.schema import TableSchema
from crossfeed.sources.delta.actions import DataFile, DeletionVector
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.schema import (
    DeltaColumn,
    UnsupportedColumnError,
    get_physical_name,
    parse_column,
)
from crossfeed.sources.warehouse import check_column_types

_SUPPORTED_READER_FEATURES = {
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "typeWidening-preview",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantShredding-preview",
    "variantType",
    "variantType-preview",
}


class Snapshot:
    """Valid while `delta_table` stays at its version."""

    def __init__(self, directory: TableDirectory, delta_table: DeltaTable) -> None:
        self.directory = directory
        self.version = delta_table.version()
        self._delta_table = delta_table
        metadata = delta_table.metadata()
        self.table_id = str(metadata.id)
        self.partition_columns = metadata.partition_columns
        self._properties = metadata.configuration
        mapping_mode = self._properties.get("delta.columnMapping.mode", "none").lower()
        self.columns: dict[str, DeltaColumn] = {}
        self.unsupported_columns: dict[str, str] = {}
        self._physical_names: dict[str, str] = {}
        for field in json.loads(delta_table.schema().to_json())["fields"]:
            name = field["name"]
            self._physical_names[name] = get_physical_name(field, mapping_mode)
            try:
                self.columns[name] = parse_column(field, mapping_mode, name in self.partition_columns)
            except UnsupportedColumnError as error:
                self.unsupported_columns[name] = str(error)

    def check_feed(self, error_type: type[CrossfeedError]) -> None:
        """Raise `error_type` unless the table has a change data feed that this connector can read."""
        label, url = self.directory.label, self.directory.url
        if features := set(self._delta_table.protocol().reader_features or ()) - _SUPPORTED_READER_FEATURES:
            raise error_type(
                f"{label} uses the unsupported reader features {', '.join(sorted(features))}",
                "Remove them with ALTER TABLE ... DROP FEATURE.",
            )
        if self._properties.get("delta.enableChangeDataFeed", "").lower() != "true":
            raise error_type(
                f"{label} does not have the change data feed enabled at version {self.version}",
                f"Run: ALTER TABLE delta.`{url}` SET TBLPROPERTIES (delta.enableChangeDataFeed = true)\n"
                f"Or, in Python: DeltaTable({url!r}).alter.set_table_properties("
                '{"delta.enableChangeDataFeed": "true"})',
            )

    def check_columns(self, table: TableSchema, error_type: type[CrossfeedError]) -> None:
        """Raise `error_type` unless every column of `table` exists with its type."""
        label = f"{self.directory.label} at version {self.version}"
        check_column_types(label, table, {n: c.sql_type for n, c in self.columns.items()}, error_type)

    def estimate_row_count(self) -> int:
        return self.directory.send_request(self._delta_table.count)

    def list_files(
        self, integer_ranges: Mapping[str, tuple[int, int]] | None = None
    ) -> list[tuple[DataFile, int | None]]:
        """Return the data files, each with its row count if the log has it.

        A file is omitted if its statistics put a column outside that column's inclusive range in
        `integer_ranges`. Only integer statistics are used, because writers truncate or round the others.
        """
        actions = pa.table(self.directory.send_request(self._delta_table.get_add_actions))
        is_excluded = np.zeros(actions.num_rows, np.bool_)
        for name, (low, high) in (integer_ranges or {}).items():
            for statistic, compare, bound in (("min", pc.greater, high), ("max", pc.less, low)):
                physical_name = self._physical_names[name]
                if statistic in actions.column_names and physical_name in actions[statistic].type.names:
                    values = pc.struct_field(actions[statistic], [physical_name])
                    is_excluded |= compare(values, bound).fill_null(False).to_numpy()
        actions = actions.filter(~is_excluded)
        partition_texts = {
            self._physical_names[name]: pc.struct_field(actions["partition"], [name])
            .cast(pa.string())
            .to_pylist()
            for name in self.partition_columns
            if name in self.columns and actions.num_rows
        }
        names = [name for name in ("path", "num_records", "deletion_vector") if name in actions.column_names]
        return [
            (
                DataFile(
                    action["path"],
                    {name: texts[index] for name, texts in partition_texts.items()},
                    msgspec.convert(action.get("deletion_vector"), DeletionVector | None),
                ),
                action["num_records"],
            )
            for index, action in enumerate(actions.select(names).to_pylist())
        ]
