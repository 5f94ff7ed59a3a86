"""Random nested views of citext, enum, char and numeric columns, compared with PostgreSQL's own results."""

import os
from collections import Counter
from dataclasses import replace
from random import Random

import msgspec
import pytest

from crossfeed.model.changes import Changes
from crossfeed.planner.planner import plan_view
from tests.engine.random_operators import OperatorGenerator
from tests.engine.random_tables import ROW_COUNT_ESTIMATES
from tests.engine.reference import assert_verification_passes
from tests.engine.restartable_cluster import RestartableCluster
from tests.sources.checksum_checks import read_table

pytestmark = [pytest.mark.integration, pytest.mark.slow]

SEED_COUNT = int(os.environ.get("CROSSFEED_TEST_SEED_COUNT", "1"))
# By name: the generator's kind, the type, and the possible values.
COLUMNS = {
    "k": ("integer", "integer", ["0", "1", "2"]),
    "d": ("decimal", "numeric(5,2)", ["0", "1", "1.5"]),
    "name": ("text", 'text COLLATE "C"', ["", "a", "A"]),
    "x": ("citext", "citext", ["a", "A", "b", "B", "Z"]),
    "y": ("enum", "stage", ["new", "paid", "delivered"]),
    "key": ("char", "char(3)", ["", "a", "a b"]),
    "n": ("numeric", "numeric", ["1", "1.00", "-2.5", "10", "2", "1.5", "NaN"]),
}


def create_tables(database):
    definitions = ", ".join(f"{name} {sql_type}" for name, (_, sql_type, _) in COLUMNS.items())
    database.execute("CREATE EXTENSION citext; CREATE TYPE stage AS ENUM ('new', 'paid', 'delivered')")
    database.execute("CREATE SCHEMA db")
    for index in range(3):
        database.execute(f"CREATE TABLE db.t{index} (id bigint PRIMARY KEY, {definitions})")
    return {f"t{index}": database.source.describe_table(["db", f"t{index}"]) for index in range(3)}


def replace_random_rows(database, table_name, random):
    for row_id in random.sample(range(12), 7):
        values = [random.choice([*choices, *choices, None]) for _, _, choices in COLUMNS.values()]
        database.execute(f"DELETE FROM {table_name} WHERE id = {row_id}")
        if random.random() < 0.85:
            literals = ("NULL" if value is None else f"'{value}'" for value in values)
            database.execute(f"INSERT INTO {table_name} VALUES ({row_id}, {', '.join(literals)})")


def count_rows(rows):
    return Counter(tuple(None if value is None else str(value) for value in row) for row in rows)


def generate_views(random):
    kinds = {"id": "integer"} | {name: kind for name, (kind, _, _) in COLUMNS.items()}
    return OperatorGenerator(random, kinds, is_portable=True).generate_views(random.choice([0, 1, 1, 2]))


def check_against_postgres(database, tables, view_sql, random, directory):
    def describe_table(source_name, name_parts):
        return msgspec.structs.replace(tables[name_parts[0]], estimated_row_count=sizes[name_parts[0]])

    def read_rows(mirror, shard):
        return read_table(database.source, mirror.table)

    print(view_sql)
    sizes = {name: random.choice(ROW_COUNT_ESTIMATES) for name in tables}
    cluster = RestartableCluster(plan_view("result", view_sql, describe_table), random.randint(1, 2), random)
    definitions = ", ".join(f"{name} AS ({sql})" for name, sql in view_sql.items())
    outputs = (f"{c.name}::{c.type}" if "DECIMAL" in c.type else c.name for c in cluster.plan.columns)
    query = f"WITH {definitions} SELECT {', '.join(outputs)} FROM result"
    for _ in range(3):
        changes = {}
        for mirror in cluster.plan.mirrors:
            replace_random_rows(database, mirror.table.name, random)
            changes[mirror.name, 0] = replace(Changes.from_rows(read_rows(mirror, 0)), truncate=True)
        cluster.apply(changes)
        assert cluster.errors.describe_blocking() is None
        actual = count_rows(row.values() for row in cluster.read_view().to_pylist())
        expected = count_rows(database.execute(query))
        assert actual == expected, f"extra rows {actual - expected}, missing rows {expected - actual}"
    assert_verification_passes(cluster, view_sql, describe_table, read_rows, directory)


@pytest.mark.parametrize("seed", range(6 * SEED_COUNT))
def test_random_view_equals_the_result_in_postgres(database, seed, tmp_path):
    random = Random(seed)
    check_against_postgres(database, create_tables(database), generate_views(random), random, tmp_path)
