"""Random DDL and writes behind a late log. Every checkpoint without a gap or an error is exact."""

import random

import pymysql
import pytest

from crossfeed.model.errors import DataError
from crossfeed.sources.mysql.catalog import TableLayout
from crossfeed.sources.mysql.log.statements import Effect, Statement, find_effect

pytestmark = [pytest.mark.integration, pytest.mark.slow]

# All columns have one type, so no table map can reveal a wrong layout.
CLAUSES = [
    *(
        "ADD {x} int DEFAULT 7",
        "ADD COLUMN `{x}` int FIRST",
        "ADD {x} int AFTER {y}",
        "ADD {x} int AFTER amount",
    )
    * 3,
    *("DROP {x}", "DROP COLUMN `{x}`") * 4,
    *("ADD INDEX {x} ({y})", "DROP INDEX {x}", "ALTER {x} SET DEFAULT 2", "COMMENT 'DROP {x}, ADD {y} int'"),
    *("ADD {x} int AS (id + 1) VIRTUAL AFTER id", "ADD INDEX (({x} + 1))", "ADD UNIQUE (id) USING HASH"),
    *("MODIFY {x} int FIRST", "RENAME COLUMN {x} TO amount, RENAME COLUMN amount TO {x}", "ALGORITHM = COPY"),
]


def alter_randomly(database, rng):
    clauses = [
        rng.choice(CLAUSES).format(x=rng.choice("abcB"), y=rng.choice("abcA"))
        for _ in range(rng.choice([1, 2, 3]))
    ]
    try:
        database.execute(statement := f"ALTER TABLE items {', '.join(clauses)}")
    except pymysql.Error:
        alter_randomly(database, rng)
    else:
        print(statement, [row[0] for row in database.query("SHOW COLUMNS FROM items")])


@pytest.mark.parametrize("seed", range(2))
def test_table_is_exact_or_has_a_gap(database, seed):
    rng, exact_count = random.Random(seed), 0
    database.execute("CREATE TABLE items (id int PRIMARY KEY, a int, amount int, b int)")
    with database.open_replica("items", columns=["amount"]) as replica:
        replica.backfill()
        for _ in range(25):
            for _ in range(rng.choice([1, 2])):
                alter_randomly(database, rng)
                values = ", ".join(f"({rng.randrange(20)}, {rng.randrange(1000)})" for _ in range(3))
                database.execute(f"REPLACE INTO items (id, amount) VALUES {values}")
            try:
                database.assert_matches(replica)
                exact_count += 1
            except DataError:
                database.execute(
                    "DROP TABLE items", "CREATE TABLE items (id int PRIMARY KEY, a int, amount int)"
                )
                replica.checkpoint = None
                replica.reopen()
                replica.backfill()
    assert exact_count >= 5


@pytest.mark.parametrize(
    ("text", "effect"),
    [
        ("INSERT INTO mysql.rds_heartbeat2(id, value) values (1,1) ON DUPLICATE KEY UPDATE value = 1", None),
        ("DROP DATABASE shop_test", None),
        ("ALTER TABLE items_archive DROP amount", None),
        ("DROP SCHEMA IF EXISTS `shop`", Effect.REDEFINED),
        ("CREATE OR REPLACE TABLE items (id int)", Effect.REDEFINED),
        ("ALTER IGNORE TABLE items ADD UNIQUE (amount)", Effect.REDEFINED),
        ("ALTER TABLE items TRUNCATE PARTITION p0", Effect.REDEFINED),
        ("ALTER TABLE items ADD x int COMMENT '\\', DROP amount -- '", Effect.REDEFINED),
        ("ALTER TABLE items COMMENT 'a' ENGINE=MyISAM COMMENT 'b'", Effect.REDEFINED),
        ("ALTER TABLE items COMMENT 'it''s'", None),
        ("ALTER TABLE items ADD x int /*!80000 , DROP amount */", Effect.REDEFINED),
        ("ALTER TABLE other.t RENAME TO items", Effect.REDEFINED),
        ("TRUNCATE TABLE ITEMS", Effect.REDEFINED),
        ("-- comment\nTRUNCATE shop . items;", Effect.TRUNCATED),
        ("CREATE TABLE t SELECT change_items()", Effect.WRITTEN),
        ("SELECT `shop`.`change_rows`()", Effect.WRITTEN),
    ],
)
def test_statement_has_its_effect(text, effect):
    layout = TableLayout({"id": "", "amount": ""}, ("id",), "PRIMARY")
    assert find_effect(Statement("shop", text), "shop", "items", layout) == (effect or layout)
