"""Maintains a view in PostgreSQL's dialect in the engine, and compares it with a real PostgreSQL."""

import re
from datetime import UTC, datetime

import numpy as np

from crossfeed.model.changes import Changes
from crossfeed.model.clock import CLOCK_DESCRIPTION, CLOCK_TABLE
from crossfeed.model.dialects import PostgresSql
from crossfeed.model.errors import ConfigError, DataError
from crossfeed.model.private_database import Optimizer, open_database
from crossfeed.model.schema import Column, TableDescription, TableSchema, build_arrow_schema
from crossfeed.model.types import get_carried_type, quote_identifier
from crossfeed.planner.planner import plan_view
from crossfeed.sources.clock import build_clock_rows
from tests.engine.local_cluster import LocalCluster
from tests.planner.catalog import create_describer
from tests.serving.sql.dialect.reference import Answer, build_input_text, compare_answers, fetch_answer
from tests.serving.sql.dialect.views import VIEWS

NOW = datetime(2024, 3, 10, 7, 30, tzinfo=UTC)


def _substitute_time(sql):
    sql = re.sub(r"now\(\)", f"timestamptz '{NOW}'", sql, flags=re.IGNORECASE)
    return sql.replace("current_date", f"date '{NOW:%F}'")


class DefinedViews:
    """Each of `VIEWS` is a table of the source `db`, and a view of it in DuckDB's dialect."""

    def __init__(self, reference_connection):
        self._reference = reference_connection
        self._reference.execute("SET TimeZone = 'UTC'")
        self._database = open_database(Optimizer.NONE, threads=1, async_threads=0)
        clock_rows = build_clock_rows(CLOCK_DESCRIPTION.schema, round(NOW.timestamp()) * 10**6)
        self._rows, descriptions = {CLOCK_TABLE: clock_rows}, [CLOCK_DESCRIPTION]
        for name, sql in VIEWS.items():
            relation = self._database.sql(sql)
            columns = tuple(map(Column, relation.columns, map(str, relation.types)))
            casts = ", ".join(f"{c.name}::{get_carried_type(c.type)} AS {c.name}" for c in columns)
            self._rows[name] = relation.project(casts).to_arrow_table().cast(build_arrow_schema(columns))
            schema = TableSchema("db", name, columns, (columns[0].name,))
            descriptions.append(TableDescription(schema, self._rows[name].num_rows))
        self._describe_table = create_describer(descriptions)

    def compare_view(self, sql):
        expected = fetch_answer(self._reference, _substitute_time(sql))
        try:
            actual = self._maintain_view(sql, expected)
        except (ConfigError, DataError) as error:
            actual = Answer(error=str(error))
        return compare_answers(sql, expected, actual, is_ordered=False)

    def _maintain_view(self, sql, expected):
        """Every key first has the values of another row, so the second step replaces all rows."""
        names = [name for name, _ in expected.columns]
        if len(set(map(str.lower, names))) < len(names):
            sql = f"SELECT * FROM ({sql}) q({', '.join(f'c{index}' for index in range(len(names)))})"
        view_sql = {name: f"FROM db.{name}" for name in VIEWS} | {"report": PostgresSql(sql)}
        cluster = LocalCluster(plan_view("report", view_sql, self._describe_table), 2)
        for shift in (1, 0):
            changes = {}
            for mirror in cluster.plan.mirrors:
                rows = self._rows[mirror.table.name].select(mirror.table.value_names)
                rotated = rows.take(np.roll(np.arange(rows.num_rows), shift))
                changes[mirror.name, 0] = Changes.from_rows(rotated.set_column(0, rows.field(0), rows[0]))
            cluster.apply(changes)
        if cause := cluster.errors.describe_blocking():
            return Answer(error=cause)
        if expected.error:
            return Answer()
        return format_view_rows(cluster, sql, expected, self._database, self._reference)


def format_view_rows(cluster, sql, expected, database, reference):
    """Return the text that the PostgreSQL connection `reference` prints for the view's values."""
    columns, rows = cluster.plan.columns, cluster.read_view()
    texts = [build_input_text(f"({quote_identifier(c.name)}::{c.type})", c.type) for c in columns]
    with reference.transaction(force_rollback=True):
        reference.execute(f"CREATE TEMPORARY TABLE actual AS {sql} WITH NO DATA")
        with reference.cursor().copy("COPY actual FROM STDIN") as copy:
            for row in database.from_arrow(rows).project(", ".join(texts)).fetchall():
                copy.write_row(row)
        return Answer(expected.columns, fetch_answer(reference, "TABLE actual").rows)
