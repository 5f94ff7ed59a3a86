"""Checks of a connector's checksums against rows that a test has stored or altered."""

import itertools
from contextlib import closing

import pyarrow as pa

from crossfeed.columnar.arrays import compare_arrays, get_array
from crossfeed.sources.checksums import select_differing_rows
from crossfeed.sources.session import SessionRequest


def read_table(source, table):
    """Return the rows that a backfill of an idle table loads."""
    with closing(source.open_session(SessionRequest([table]))) as session:
        start = wait_for_checkpoint(session)
        chunks = [session.read_chunk(table, chunk) for chunk in session.plan_backfill(table, start)]
        return pa.concat_tables(chunk.rows for chunk in chunks).combine_chunks()


def wait_for_checkpoint(session):
    return next(filter(None, (session.read_log(0.01).checkpoint for _ in range(6000))))


def count_selected_rows(checksums, stored_rows):
    """Return how many stored rows and how many source rows are in differing buckets."""
    stored, fetched = [], []
    select_differing_rows(checksums, lambda: iter([stored_rows]), stored.append, fetched.append, 2)
    return sum(map(len, stored)), sum(map(len, fetched))


def assert_nothing_is_fetched(source, table, rows):
    """Check each column by itself, which names the one that fails, and then all of them."""
    for names in [*([column.name] for column in table.columns), table.arrow_schema.names]:
        part = table.select_columns(names)
        with source.open_table_reader(part) as checksums:
            assert count_selected_rows(checksums, rows.select(part.arrow_schema.names)) == (0, 0), part


def assert_distinct_values_hash_differently(source, table, rows):
    """Replace each value of the first row by each of its column's values, and by NULL."""
    with source.open_table_reader(table) as checksums:
        for name in set(rows.column_names) - set(table.primary_key):
            values = pa.concat_arrays([get_array(rows, name), pa.nulls(1, rows[name].type)])
            variants = rows.take([0] * len(values)).combine_chunks()
            hashes = checksums.hash_rows(variants.set_column(rows.column_names.index(name), name, values))
            for left, right in itertools.combinations(range(len(values)), 2):
                is_equal = compare_arrays(values.slice(left, 1), values.slice(right, 1))[0]
                assert (hashes[left] == hashes[right]) == is_equal, (name, values[left], values[right])
