"""Times a suite of queries, such as TPC-H, with each of its tables as a view.

    python benchmarks/query_suite.py DIRECTORY [--python OTHER/bin/python] [--threads 4]

DIRECTORY has a Parquet file for each table and an SQL file for each query. With `--python`, a second pipeline
runs under that interpreter, and the two take turns. Each query gets a further column with `random()`, so that
no result is cached. Only the first round includes analysis and planning.
"""

import argparse
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

import deltalake
import numpy as np
import pyarrow.parquet as pq

from crossfeed.testbed.pipeline import Pipeline

BACKFILL_TIMEOUT_SECONDS = 1800


def write_tables(suite_directory, lake_directory):
    """Return the lines of the configuration for the source and its views."""
    lines = [f'sources.lake.type = "delta"\nsources.lake.urls = ["{lake_directory}"]']
    for path in suite_directory.glob("*.parquet"):
        rows = pq.read_table(path)
        deltalake.write_deltalake(
            lake_directory / path.stem,
            rows.append_column("row_id", [np.arange(len(rows))]),
            configuration={"delta.enableChangeDataFeed": "true"},
        )
        lines.append(f'sources.lake.tables.{path.stem}.primary_key = ["row_id"]')
        lines.append(f'views.{path.stem}.sql = "SELECT {", ".join(rows.column_names)} FROM lake.{path.stem}"')
    return lines


def time_queries(pipeline, queries):
    times = []
    with pipeline.connect() as connection:
        for sql in queries:
            started_at = time.perf_counter()
            connection.execute(sql)
            times.append(round(1000 * (time.perf_counter() - started_at)))
    return times


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--python", help="the interpreter of another installation of Crossfeed")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=8)
    arguments = parser.parse_args()
    queries = [
        b"SELECT *, random() FROM (%s) query" % path.read_bytes().strip().rstrip(b";")
        for path in sorted(arguments.directory.glob("*.sql"))
    ]
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        lines = [
            f"gateway.threads = {arguments.threads}",
            *write_tables(arguments.directory, directory / "lake"),
        ]
        pipelines = {}
        for name in ["this", "other"] if arguments.python else ["this"]:
            config_path = directory / name / "crossfeed.toml"
            config_path.parent.mkdir()
            config_path.write_text("\n".join(['storage.url = "./data"', *lines]))
            pipelines[name] = Pipeline(config_path, 2)
            if name == "other":
                pipelines[name].python_path = arguments.python
            stack.enter_context(pipelines[name])
        for pipeline in pipelines.values():
            for path in arguments.directory.glob("*.parquet"):
                pipeline.wait_until_served(path.stem, None, BACKFILL_TIMEOUT_SECONDS)
        for _ in range(arguments.rounds):
            for name, pipeline in pipelines.items():
                times = time_queries(pipeline, queries)
                print(f"{name:5} {sum(times):5} ms:", *(f"{value:3}" for value in times), flush=True)


if __name__ == "__main__":
    main()
