"""Columns whose types are in a schema on which the role lacks USAGE."""

import pytest

from tests.sources.postgres.database import create_postgres_source

pytestmark = pytest.mark.integration


@pytest.fixture
def source(database):
    database_name = database.connection.info.dbname
    role = f"owner_{database_name}"
    database.execute(f"""
        CREATE SCHEMA types; CREATE TYPE types.region AS ENUM ('eu', 'us');
        CREATE EXTENSION citext SCHEMA types;
        CREATE TABLE customers (id int PRIMARY KEY, regions types.region[], email types.citext);
        CREATE TABLE orders (id int, region types.region, PRIMARY KEY (id, region))
            PARTITION BY LIST (region);
        CREATE TABLE orders_eu PARTITION OF orders FOR VALUES IN ('eu'); INSERT INTO orders VALUES (1, 'eu');
        CREATE ROLE {role} LOGIN REPLICATION; GRANT CREATE ON DATABASE {database_name} TO {role};
        ALTER TABLE orders OWNER TO {role}; ALTER TABLE customers OWNER TO {role}""")
    return create_postgres_source(database.url.replace("postgres@", f"{role}@"))


def test_attached_partition_is_read_although_its_constraint_names_the_type(database, source):
    with database.replicate("orders", source=source) as replica:
        database.execute("""
            CREATE TABLE orders_us (LIKE orders INCLUDING ALL); INSERT INTO orders_us VALUES (1, 'us');
            ALTER TABLE orders ATTACH PARTITION orders_us FOR VALUES IN ('us')""")
        database.assert_replicated(replica)


def test_table_has_no_lookups_unless_the_role_can_name_its_types(database, source):
    def find_lookup_columns():
        table = database.describe("customers")
        profiles = {name: source.profile_table(table.select_columns([name])) for name in table.value_names}
        return [name for name, profile in profiles.items() if profile.history_seconds]

    assert find_lookup_columns() == ["id"]
    database.execute("GRANT USAGE ON SCHEMA types TO PUBLIC")
    assert find_lookup_columns() == ["id", "regions", "email"]
