"""A layered project in both dialects, against DuckDB and a real PostgreSQL under random changes and ticks."""

import tomllib
from datetime import UTC, datetime, timedelta
from pathlib import Path
from random import Random

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.model.changes import Changes, Operation
from crossfeed.model.clock import CLOCK_DESCRIPTION, CLOCK_SOURCE
from crossfeed.model.dialects import PostgresSql
from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.planner.planner import plan_view
from crossfeed.sources.clock import build_clock_rows
from tests.engine.restartable_cluster import RestartableCluster
from tests.planner.catalog import build_table, create_describer
from tests.seeds import FIRST_SEED
from tests.serving.sql.dialect.defined_views import format_view_rows
from tests.serving.sql.dialect.reference import (
    ReferenceDatabase,
    Verdict,
    compare_answers,
    copy_relation,
    fetch_answer,
)

pytestmark = [pytest.mark.integration, pytest.mark.slow]

VIEWS = {
    name: (PostgresSql if "dialect" in section else str)(section["sql"])
    for name, section in tomllib.loads(Path(__file__).with_name("views.toml").read_text())["views"].items()
}
# Its input is in PostgreSQL, and its SQL has one meaning in both dialects.
UPPER_DUCKDB_VIEW = "rpt_worst_wards"
START_TIME = datetime(2024, 2, 28, 17, tzinfo=UTC)
TIMES = [START_TIME + timedelta(hours=hours) for hours in range(-2400, 600, 31)]
DATES = [time.date() for time in TIMES]
ENCOUNTER_IDS = ("INTEGER", range(40))
CODES = ("VARCHAR", ["bed", "xray", "mri"])
AMOUNTS = ("DECIMAL(10,2)", ["0", "12.50", "99.99", "1200"])
TIMESTAMPTZ = "TIMESTAMP WITH TIME ZONE"
# By table: its key, its number of keys, and each other column's type and values.
TABLES = {
    "patients": ("patient_id", 12, {
        "first_name": ("VARCHAR", [" Ada", "Émile "]),
        "last_name": ("VARCHAR", ["Kim", "o'Neil", "Müller"]),
        "birth_date": ("DATE", ["1959-03-01", "1984-02-29", "1994-03-05", "2006-12-31", "2020-01-01"]),
        "payer": ("VARCHAR", ["", "Medicare", "AETNA", "aetna"]),
        "is_test": ("BOOLEAN", [False] * 9 + [True]),
    }),
    "encounters": ("encounter_id", 40, {
        "patient_id": ("INTEGER", range(12)),
        "kind": ("VARCHAR", ["Inpatient", "inpatient", "EMERGENCY", "outpatient"]),
        "ward": ("VARCHAR", ["ICU", "cardiology", "Oncology"]),
        "admitted_at": (TIMESTAMPTZ, TIMES),
        "discharged_at": (TIMESTAMPTZ, TIMES[30:]),
    }),
    "labs": ("lab_id", 150, {
        "encounter_id": ENCOUNTER_IDS,
        "test_code": ("VARCHAR", ["crea", "CREA", "hb"]),
        "taken_at": (TIMESTAMPTZ, TIMES),
        "result": ("VARCHAR", ["1.005", "0.9", "13", "7.25", "<0.1", "hemolyzed"]),
    }),
    "diagnoses": ("diagnosis_id", 80, {
        "encounter_id": ENCOUNTER_IDS,
        "icd_code": ("VARCHAR", ["E11.9", "I10", "J18.9", "N17"]),
        "priority": ("INTEGER", range(3)),
    }),
    "charges": ("charge_id", 100, {
        "encounter_id": ENCOUNTER_IDS,
        "code": CODES,
        "service_date": ("DATE", DATES),
        "quantity": ("INTEGER", range(4)),
    }),
    "tariffs": ("tariff_id", 15, {"code": CODES, "valid_from": ("DATE", DATES[::9]), "price": AMOUNTS}),
    "payments": ("payment_id", 50, {
        "encounter_id": ENCOUNTER_IDS, "paid_on": ("DATE", DATES), "amount": AMOUNTS,
    }),
}  # fmt: skip


def describe_tables():
    for name, (key, _, columns) in TABLES.items():
        definitions = "; ".join(f"{column} {sql_type}" for column, (sql_type, _) in columns.items())
        yield build_table(f"ehr.{name}", f"{key} INTEGER; {definitions}", 100_000 * len(columns))


class Hospital:
    """Holds the tables, and each view's expected rows in PostgreSQL."""

    def __init__(self, reference):
        self.time, self._reference, self._random = START_TIME, reference, Random(FIRST_SEED)
        self._schemas = {item.schema.name: item.schema.arrow_schema for item in describe_tables()}
        self._rows, self._changes = {name: {} for name in TABLES}, {}
        self._database = open_database(Optimizer.NONE, threads=1, async_threads=0)
        self._database.execute("CREATE SCHEMA ehr")

    def change_tables(self, changed_share):
        self._reference.execute(
            "SET TimeZone = 'UTC'; DROP SCHEMA IF EXISTS ehr, public CASCADE;"
            "CREATE SCHEMA ehr; CREATE SCHEMA public"
        )
        for name, (_, key_count, _) in TABLES.items():
            keys = self._random.sample(range(key_count), round(changed_share * key_count))
            rows = {key: self._create_row(name, key) for key in keys}
            is_deleted = np.array([self._random.random() < 0.15 for _ in keys], np.bool_)
            operations = np.where(is_deleted, Operation.DELETE, Operation.UPSERT).astype(np.uint8)
            self._changes[name] = Changes(self._build_table(name, rows.values()), operations)
            self._rows[name] |= rows | dict.fromkeys(np.array(keys)[is_deleted].tolist())
            self._database.register("new_rows", self._build_table(name, self._rows[name].values()))
            self._database.execute(f"CREATE OR REPLACE TABLE ehr.{name} AS FROM new_rows")
            copy_relation(self._database.sql(f"FROM ehr.{name}"), self._reference, f"ehr.{name}")
        for name, sql in VIEWS.items():
            query = sql.replace("now()", f"timestamptz '{self.time}'")
            query = query.replace("current_date", f"date '{self.time:%F}'")
            if isinstance(sql, PostgresSql) or name == UPPER_DUCKDB_VIEW:
                self._reference.execute(f"CREATE TABLE {name} AS {query}")
            else:
                self._database.execute(f"CREATE OR REPLACE TABLE {name} AS {query}")
                copy_relation(self._database.sql(f"FROM {name}"), self._reference, name)

    def select_changes(self, table):
        if table.source == CLOCK_SOURCE:
            return Changes.from_rows(build_clock_rows(table, round(self.time.timestamp()) * 10**6))
        return self._changes[table.name].select_columns(table.arrow_schema.names)

    def assert_exact(self, name, cluster):
        assert cluster.errors.describe_blocking() is None, name
        sql = f"SELECT * FROM {name}"
        expected = fetch_answer(self._reference, sql)
        actual = format_view_rows(cluster, sql, expected, self._database, self._reference)
        comparison = compare_answers(sql, expected, actual, is_ordered=False)
        assert expected.rows and comparison.verdict is Verdict.EQUAL, str(comparison)

    def _create_row(self, name, key):
        key_name, _, columns = TABLES[name]
        return {key_name: key} | {
            column: self._random.choice(values) if self._random.random() > 0.07 else None
            for column, (_, values) in columns.items()
        }

    def _build_table(self, name, rows):
        return pa.Table.from_pylist(list(filter(None, rows))).cast(self._schemas[name])


def test_every_view_is_exact_at_every_version(tmp_path):
    describe_table, random = create_describer([*describe_tables(), CLOCK_DESCRIPTION]), Random(FIRST_SEED)
    clusters = {name: RestartableCluster(plan_view(name, VIEWS, describe_table), 1, random) for name in VIEWS}
    with ReferenceDatabase(tmp_path) as database, database.connect() as reference:
        hospital = Hospital(reference)
        for hour_count, changed_share in ((0, 1), (7, 0.2), (31, 0.2), (400, 0.1)):
            hospital.time += timedelta(hours=hour_count)
            hospital.change_tables(changed_share)
            for name, cluster in clusters.items():
                if hour_count == 31:
                    cluster.restart_workers(2)
                mirrors = cluster.plan.mirrors
                cluster.apply({(item.name, 0): hospital.select_changes(item.table) for item in mirrors})
                hospital.assert_exact(name, cluster)
