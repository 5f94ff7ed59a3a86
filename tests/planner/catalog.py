"""A catalog of source tables for planner tests."""

import msgspec

from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import Column, TableDescription, TableSchema
from crossfeed.planner.planner import plan_view


def build_table(qualified_name, definitions, row_count=0, key_length=1, **options):
    """Describe a table whose primary key is the first `key_length` of `definitions` ("name TYPE; ...")."""
    source, name = qualified_name.split(".", 1)
    columns = tuple(Column(*definition.strip().split(" ", 1)) for definition in definitions.split(";"))
    primary_key = tuple(column.name for column in columns[:key_length])
    return TableDescription(TableSchema(source, name, columns, primary_key), row_count, **options)


TABLES = (
    build_table(
        "erp.orders",
        "order_id BIGINT; customer_id BIGINT; amount DECIMAL(12,2); status VARCHAR; reference VARCHAR;"
        "parent_id INTEGER; created_at TIMESTAMP WITH TIME ZONE",
        10_000_000,
    ),
    build_table("tms.shipments", "_id VARCHAR; order_id BIGINT; carrier_id BIGINT; city VARCHAR", 3_000_000),
    build_table("crm.tiers", "customer_id BIGINT; tier VARCHAR", 1_000_000),
    build_table("warehouse.rates", "carrier_id BIGINT; rate DOUBLE", 20_000),
    build_table("warehouse.zones", "carrier_id BIGINT; status VARCHAR; fee INTEGER", 500, key_length=2),
    build_table("erp.billing.invoices", "invoice_id UUID; order_id BIGINT; tags VARCHAR[]", 8_000_000),
    build_table(
        "erp.sites",
        "__crossfeed_key VARCHAR; Name VARCHAR; delay INTERVAL; opens TIME WITH TIME ZONE",
        100,
        unsupported_columns={"outline": "the type polygon has no DuckDB equivalent"},
    ),
)


def create_describer(tables):
    tables_by_name = {f"{table.schema.source}.{table.schema.name}".lower(): table for table in tables}

    def describe_table(source_name, name_parts):
        name = ".".join([source_name, *name_parts]).lower().replace(".public.", ".")
        if name not in tables_by_name:
            raise ConfigError(f"the table {name} does not exist")
        return tables_by_name[name]

    return describe_table


def plan_sql(sql, tables=TABLES, **other_views):
    return plan_view("report", {"report": sql, **other_views}, create_describer(tables))


def replace_tables(**changes_by_name):
    """Return `TABLES` with the fields in `changes_by_name[table name]` replaced."""
    return [msgspec.structs.replace(table, **changes_by_name.get(table.schema.name, {})) for table in TABLES]
