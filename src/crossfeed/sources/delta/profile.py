"""What the cost model needs to know about a Delta table, from its log and one Parquet footer."""

from functools import lru_cache

import duckdb

from crossfeed.model.schema import TableProfile, TableSchema
from crossfeed.sources.delta.data_files import open_parquet_file
from crossfeed.sources.delta.snapshot import Snapshot
from crossfeed.sources.lake.pruning import build_conditions
from crossfeed.sources.warehouse import open_cursor

_DEFAULT_RETENTIONS = {
    "delta.deletedFileRetentionDuration": "7 days",
    "delta.logRetentionDuration": "30 days",
}


def profile_snapshot(snapshot: Snapshot, table: TableSchema) -> TableProfile:
    """Only partition columns count as indexed: a lookup by another reads a whole row group for each key."""
    files = snapshot.list_files()
    selected_size = sum(file.size or 0 for file in snapshot.list_files(build_conditions(table)))
    row_size = TableProfile().row_size
    if files:
        metadata = open_parquet_file(snapshot.directory, max(files, key=lambda file: file.size or 0)).metadata
        prefixes = tuple(f"{snapshot.columns[column.name].physical_name}." for column in table.value_columns)
        if metadata.num_rows:
            group = metadata.row_group(0)
            chunks = map(group.column, range(group.num_columns))
            size = sum(c.total_compressed_size for c in chunks if f"{c.path_in_schema}.".startswith(prefixes))
            row_size = size / max(group.num_rows, 1)
    return TableProfile(
        row_size=row_size,
        selectivity=(selected_size + 1) / (sum(file.size or 0 for file in files) + 1),
        history_seconds=min(
            _parse_duration(snapshot.properties.get(*item)) for item in _DEFAULT_RETENTIONS.items()
        ),
        indexed_columns=frozenset(snapshot.partition_columns) & frozenset(table.arrow_schema.names),
    )


def get_log_retention_seconds(snapshot: Snapshot) -> float:
    name = "delta.logRetentionDuration"
    return _parse_duration(snapshot.properties.get(name, _DEFAULT_RETENTIONS[name]))


@lru_cache
def _parse_duration(text: str) -> float:
    with open_cursor() as cursor:
        try:
            interval = text.lower().strip().removeprefix("interval")
            return cursor.execute("SELECT epoch(?::INTERVAL)", [interval]).fetchall()[0][0]
        except duckdb.ConversionException:
            return 0.0
