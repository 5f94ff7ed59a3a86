"""Archives a pipeline with its source. Run `python -m tests.stored_formats.archive` once per format."""

import tarfile
import tempfile
from collections import Counter
from pathlib import Path

import duckdb
from deltalake import DeltaTable, write_deltalake

from crossfeed.config.loader import load_config
from crossfeed.storage.records import FORMAT_VERSION
from tests.system.rebuild.support import ObservedPipeline

ARCHIVE_DIRECTORY = Path(__file__).parent
VIEW_SQL = "SELECT o.*, r.rate FROM lake.orders o LEFT JOIN lake.rates r USING (carrier_id)"
CONFIG = f"""
[storage]
url = "data"
[sources.lake]
type = "delta"
urls = ["lake"]
tables.orders.primary_key = ["order_id"]
tables.rates.primary_key = ["carrier_id"]
[views.priced]
sql = "{VIEW_SQL}"
"""
ROW_SQL = {
    "orders": """
        SELECT i AS order_id, nullif(i % 12, 0) AS carrier_id, (i / 7)::DECIMAL(12, 2) AS amount,
               nullif(repeat('é', i % 20), '') AS note, i % 3 = 0 AS is_paid,
               DATE '2020-01-01' + i::INT AS day
    """,
    "rates": "SELECT i AS carrier_id, i / 3 AS rate",
}


def append_rows(directory, table_name, start, stop, partition_by=None):
    """Append the rows with keys from `start` to before `stop` to the source, and return them."""
    rows = duckdb.sql(f"{ROW_SQL[table_name]} FROM range({start}, {stop}) t(i)").to_arrow_table()
    configuration = {"delta.enableChangeDataFeed": "true"}
    write_deltalake(
        directory / "lake" / table_name,
        rows,
        mode="append",
        configuration=configuration,
        partition_by=partition_by,
    )
    return rows


def extract_archive(name, directory):
    with tarfile.open(ARCHIVE_DIRECTORY / f"{name}.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # From Python 3.11.4 on.
        archive.extractall(directory)


def read_tables(directory, **versions):
    """Return each table at its entry in `versions`, by default at the latest."""
    tables = {name: DeltaTable(directory / "lake" / name, versions.get(name)) for name in ROW_SQL}
    return {name: table.to_pyarrow_table(engine="datafusion") for name, table in tables.items()}


def compute_views(config_path, tables):
    """Return the expected rows by view name."""
    view_sql = load_config(config_path).view_sql
    with duckdb.connect() as database:
        for name, rows in tables.items():
            database.register(name, rows)
        for name, sql in view_sql.items():
            database.execute(f"CREATE VIEW {name} AS {sql.replace('lake.', '').replace('cards.', '')}")
        return {name: Counter(database.execute(f"FROM {name}").fetchall()) for name in view_sql}


def wait_until_exact(pipeline, tables):
    expected = compute_views(pipeline.config_path, tables)
    pipeline.wait_for(
        lambda: {name: Counter(pipeline.query(f"SELECT * FROM {name}")) for name in expected} == expected
    )


def write_archive(directory):
    append_rows(directory, "orders", 0, 500)
    append_rows(directory, "rates", 0, 8)
    config_path = directory / "crossfeed.toml"
    config_path.write_text(CONFIG)
    with ObservedPipeline(config_path) as pipeline:
        for index in range(1, 4):
            wait_until_exact(pipeline, read_tables(directory))
            DeltaTable(directory / "lake/orders").delete(f"order_id % 50 = {index}")
            DeltaTable(directory / "lake/rates").update(
                {"rate": "rate + 1"}, predicate=f"carrier_id = {index}"
            )
        wait_until_exact(pipeline, read_tables(directory))
    with tarfile.open(ARCHIVE_DIRECTORY / f"format-{FORMAT_VERSION}.tar.xz", "x:xz") as archive:
        for name in (config_path.name, "data", "lake"):
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(Path(temporary_directory))
