"""A stored table beside a DuckDB database that has the same relations and joins them from scratch."""

import math
from collections import Counter
from contextlib import contextmanager

import pyarrow as pa

from crossfeed.model.plan import InputColumn
from crossfeed.model.private_database import open_private_database
from crossfeed.model.schema import Column
from crossfeed.model.stored_view import StoredRelation
from crossfeed.model.types import get_arrow_type
from crossfeed.serving.scan.scan import Scan
from crossfeed.serving.scan.values import parse_view_expression
from crossfeed.serving.scan_requests import Call
from crossfeed.serving.store.stored_table import RelationDelta, StoredTable


def build_relation(name, key_count=1, **types):
    return StoredRelation(name, key_count, tuple(Column(*item) for item in types.items()))


def build_binary(left, operator, right, time_zone="UTC"):
    left, right = (Call(item, (), "", time_zone) if isinstance(item, str) else item for item in (left, right))
    return Call(f"{{0}} {operator} {{1}}", (left, right), operator, time_zone)


def format_value(value):
    if isinstance(value, InputColumn):
        return f"t{value.input_index}.{value.name}"
    return "(" + value.template.format(*map(format_value, value.arguments)) + ")"


def count_rows(rows):
    """Floats are compared to 9 digits, since sums depend on the order of their terms."""

    def round_value(value):
        if isinstance(value, float):
            return f"{value + 0.0:.9g}" if math.isfinite(value) else str(value)
        return value

    return Counter(tuple(map(round_value, row)) for row in rows)


class ComparedTable:
    _freezes_each_change = True

    def __init__(self, context, pool, view):
        self.context, self.view = context, view
        self.table = StoredTable(pool, view)
        self.database = open_private_database()
        self.columns = [InputColumn(i, c.name) for i, r in enumerate(view.relations) for c in r.columns]
        self.version = self.table.freeze_version()
        for relation in view.relations:
            keys = [f"id{index} BIGINT" for index in range(relation.key_count)]
            columns = [f"{column.name} {column.type}" for column in relation.columns]
            self.database.execute(f"CREATE TABLE {relation.name} ({', '.join(keys + columns)})")

    def change_rows(self, name, delete_condition="false", insert_query=None):
        """Delete rows, and insert or replace those of `insert_query`. Then freeze a version."""
        [relation] = [item for item in self.view.relations if item.name == name]
        keys, database = ", ".join(f"id{index}" for index in range(relation.key_count)), self.database
        database.execute(f"CREATE OR REPLACE TABLE inserted AS FROM {name} LIMIT 0")
        if insert_query:
            database.execute(f"INSERT INTO inserted {insert_query}")
        condition = f"({delete_condition}) OR ({keys}) IN (SELECT ({keys}) FROM inserted)"
        deleted = database.sql(f"SELECT {keys} FROM {name} WHERE {condition}").to_arrow_table()
        database.execute(f"DELETE FROM {name} WHERE {condition}; INSERT INTO {name} FROM inserted")
        fields = [(f"c{index}", get_arrow_type(column.type)) for index, column in enumerate(relation.columns)]
        schema = pa.schema([*deleted.schema, *fields])
        inserted = database.table("inserted").to_arrow_table().rename_columns(schema.names).cast(schema)
        self.table.apply_delta({name: RelationDelta(deleted, [inserted])})
        if self._freezes_each_change:
            self.version = self.table.freeze_version()

    @contextmanager
    def combine_changes(self):
        """Freeze one version for all changes in the block."""
        self._freezes_each_change = False
        yield
        self._freezes_each_change, self.version = True, self.table.freeze_version()

    def format_source(self, conditions=()):
        """Return the FROM and WHERE clauses of the flat rows."""
        sql = f"FROM {self.view.fact.name} t0"
        for index, item in enumerate(self.view.dimensions, 1):
            pairs = zip(item.fact_columns, item.dimension_columns, strict=True)
            equalities = " AND ".join(f"t0.{left} = t{index}.{right}" for left, right in pairs)
            sql += f" {item.kind} JOIN {item.relation.name} t{index} ON {equalities}"
        guarded = "true"
        for condition in reversed([*map(parse_view_expression, self.view.filters), *conditions]):
            guarded = f"CASE WHEN {format_value(condition)} THEN {guarded} END"
        return f"{sql} WHERE {guarded}"

    def fetch_texts(self, query, **tables):
        for name, table in tables.items():
            self.database.register(name, table)
        return Counter(self.database.execute(f"SELECT COLUMNS(*)::VARCHAR FROM ({query})").fetchall())

    def read_expected(self, conditions=(), values=None):
        select_list = ", ".join(f"{format_value(v)} AS c{i}" for i, v in enumerate(values or self.columns))
        return self.fetch_texts(f"SELECT {select_list} {self.format_source(conditions)}")

    def read_actual(self, version=None):
        rows = Scan(self.context, version or self.version).read_rows(self.columns)
        return self.fetch_texts("FROM actual", actual=rows)

    def check_rows(self, conditions=(), values=None):
        scan = Scan(self.context, self.version, conditions)
        applied = [item for index, item in enumerate(conditions) if index not in scan.residual_indexes]
        actual = self.fetch_texts("FROM actual", actual=scan.read_rows(values or self.columns))
        required = allowed = self.read_expected(applied, values)
        if scan.residual_indexes:  # They may still exclude blocks.
            required = self.read_expected([Call("TRY({0})", (item,)) for item in conditions], values)
        differences = list(actual - allowed)[:5], list(required - actual)[:5]
        assert differences == ([], []), (differences, list(map(format_value, [*conditions, *(values or ())])))
        return scan

    def check_groups(self, conditions, keys, aggregates):
        """Return whether the kernel has computed them."""
        groups = Scan(self.context, self.version, conditions).aggregate_rows(keys, aggregates)
        if groups is None:
            return False
        expected = [f"{format_value(key)}::VARCHAR" for key in keys]
        actual = [f"c{index}::VARCHAR" for index in range(len(keys))]
        for index, item in enumerate(aggregates, len(keys)):
            argument = format_value(item.argument) if item.argument else "*"
            if item.function in ("quantile_lower", "quantile_upper"):
                values = f"list_sort(list({argument}) FILTER ({argument} IS NOT NULL))"
                position = f"(count({argument}) - 1) * {item.fraction}::DOUBLE"
                rounding = "floor" if item.function == "quantile_lower" else "ceil"
                expected.append(f"{values}[1 + {rounding}({position})::BIGINT]")
            elif item.function.startswith("quantile"):
                expected.append(f"{item.function}({argument}, {item.fraction}::DOUBLE)")
            else:
                expected.append(f"{item.function}({argument})".replace("_distinct(", "(DISTINCT ", 1))
            actual.append(f"c{index}")
        grouping = ", ".join(map(str, range(1, len(keys) + 1))) or "()"
        query = f"SELECT {', '.join(expected)} {self.format_source(conditions)} GROUP BY {grouping}"
        rows = self.database.from_arrow(groups).project(", ".join(actual)).fetchall()
        assert count_rows(rows) == count_rows(self.database.execute(query).fetchall()), query
        return True
