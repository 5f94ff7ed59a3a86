"""Each type reads the same from the log, from a query and through the Python binlog library."""

import datetime
import json
import random
import struct
from contextlib import closing
from decimal import Decimal

import pyarrow as pa
import pytest
from pymysqlreplication import BinLogStreamReader
from pymysqlreplication.row_event import WriteRowsEvent

from crossfeed.model.cell_errors import CellError, get_error_column_name
from crossfeed.model.types import SourceType
from crossfeed.sources.comparison import RowComparison
from crossfeed.sources.diff import collect_rows
from tests.sources.mysql.database import Database, build_server

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def generate_integer(bit_count, is_signed):
    low = -(1 << bit_count - 1) * is_signed
    return lambda rng: rng.choice([low, low + (1 << bit_count) - 1, 0, low + rng.getrandbits(bit_count)])


def generate_decimal(precision, scale):
    def generate(rng):
        digits = rng.randrange(10 ** rng.randint(0, precision))
        return Decimal(f"{rng.choice('+-') if digits else ''}{digits}e-{scale}")

    return generate


def generate_text(alphabet, length):
    return lambda rng: "".join(rng.choices(alphabet, k=rng.choice([0, 1, length, rng.randint(0, length)])))


def generate_datetime(scale, first_year=1, last_year=9999):
    def generate(rng):
        start = datetime.datetime(rng.randint(first_year, last_year), 1, 1, 0, 0, 1)
        microseconds = rng.randrange(10**scale) * 10 ** (6 - scale)
        return start + datetime.timedelta(rng.randrange(365), rng.randrange(86_399), microseconds)

    return generate


def generate_double(rng):
    [value] = struct.unpack("d", rng.randbytes(8))
    return rng.choice(
        [value if abs(value) < 1e308 else 0.0, rng.random() * 10 ** rng.randint(-17, 19), 1e15, 5.0]
    )


def generate_json(rng, depth=2):
    scalars = [None, True, False, generate_double(rng), generate_text('a"\\\n\x01\x7f/é😀', 5)(rng)]
    scalars += [rng.choice([1, -1]) * rng.getrandbits(rng.choice([4, 15, 16, 31, 32, 62])), 2**64 - 1]
    if not depth or rng.random() < 0.3:
        return "x" * 70_000 if rng.random() < 0.002 else rng.choice(scalars)
    members = [generate_json(rng, depth - 1) for _ in range(rng.randrange(5))]
    return rng.choice([members, {generate_text('ab"é', 3)(rng): member for member in members}])


INTEGER_BITS = {"tinyint": 8, "smallint": 16, "mediumint": 24, "int": 32, "bigint": 64}
GENERATORS = {
    **{name: generate_integer(bits, True) for name, bits in INTEGER_BITS.items()},
    **{f"{name} unsigned": generate_integer(bits, False) for name, bits in INTEGER_BITS.items()},
    "int(12) zerofill": generate_integer(32, False),
    **{f"bit({bits})": generate_integer(bits, False) for bits in (1, 9, 64)},
    "year": lambda rng: rng.choice([0, 1901, 2155]),
    **{
        f"decimal({precision},{scale})": generate_decimal(precision, scale)
        for precision, scale in [(1, 0), (12, 2), (9, 9), (18, 9), (38, 0), (38, 30), (65, 30), (40, 0)]
    },
    "float": lambda rng: struct.unpack("f", struct.pack("f", rng.random() * 10 ** rng.randint(-30, 30)))[0],
    "double": generate_double,
    "double(12,3)": lambda rng: rng.randrange(10**9) / 8,
    "date": lambda rng: generate_datetime(0)(rng).date(),
    **{f"datetime({scale})": generate_datetime(scale) for scale in (0, 1, 3, 6)},
    **{f"timestamp({scale}) NULL": generate_datetime(scale, 1970, 2037) for scale in (0, 2, 4, 5)},
    **{f"time({scale})": lambda rng, s=scale: generate_datetime(s)(rng).time() for scale in (0, 1, 3, 6)},
    **{f"char({length})": generate_text("aé😀", length) for length in (3, 255)},
    **{f"varchar({length})": generate_text("a é😀\0'\\", length) for length in (63, 64, 300)},
    "varchar(9) CHARACTER SET latin1": generate_text("aé€\x81", 9),
    "varchar(9) CHARACTER SET ascii": generate_text("ab ", 9),
    **{f"{size}text": generate_text("aé", 100) for size in ("tiny", "", "medium", "long")},
    "binary(4)": lambda rng: bytes(rng.choices(b"\0\xff ", k=4)),
    "varbinary(300)": lambda rng: rng.randbytes(rng.randrange(300)),
    "blob": lambda rng: rng.randbytes(rng.randrange(300)),
    "enum('a','it''s','é,','x\\\\y')": lambda rng: rng.choice(["a", "it's", "é,", "x\\y"]),
    f"enum({','.join(repr(f'm{index}') for index in range(300))})": lambda rng: f"m{rng.randrange(300)}",
    f"set({','.join(repr(f'm{index}') for index in range(64))})": lambda rng: ",".join(
        f"m{index}" for index in sorted(rng.sample([0, 1, 8, 40, 63], rng.randrange(4)))
    ),
    "json": lambda rng: json.dumps(generate_json(rng)),
}


def normalize(value, definition):
    if value is None:
        return None
    if definition == "json":
        return json.loads(value, parse_float=lambda text: f"{float(text):.8e}")  # MySQL parses inexactly.
    if isinstance(value, datetime.datetime):
        return value.replace(tzinfo=None)
    return Decimal(value) if definition.startswith("decimal") else value


def insert_random_rows(database, generators, row_count):
    rng = random.Random(1)
    columns = ", ".join(f"c{index} {definition}" for index, definition in enumerate(generators))
    database.execute("SET time_zone = '+00:00'", f"CREATE TABLE items (id int PRIMARY KEY, {columns})")
    rows = [
        [key, *(None if rng.random() < 0.1 else generate(rng) for generate in generators.values())]
        for key in range(row_count)
    ]
    replica = database.open_replica("items")
    with replica:
        replica.backfill()
        with database.connection.cursor() as cursor:
            cursor.executemany(f"INSERT INTO items VALUES ({', '.join(['%s'] * len(rows[0]))})", rows)
        replica.catch_up()
    return rows, replica


def scan_table(database):
    with database.open_replica("items") as replica:
        replica.backfill()
        return replica.rows["items"]


def count_fetched_rows(database, replica):
    """Return how many rows a comparison by checksums has to fetch."""
    table, counts = replica.tables["items"], []
    stored = pa.Table.from_pylist(list(replica.rows["items"].values()), table.arrow_schema)
    with database.source.open_table_reader(table) as reader, closing(RowComparison(table)) as comparison:
        comparison.add_source_rows = lambda rows: counts.append(len(rows))
        collect_rows(reader, lambda: iter([stored]), comparison, 1)
    return sum(counts)


def test_log_and_scan_return_the_written_values(database):
    generators = GENERATORS | ({"uuid": lambda rng: rng.choice(UUIDS)} if database.is_mariadb else {})
    rows, replica = insert_random_rows(database, generators, 600)
    for key, *values in rows:
        logged = replica.rows["items"][key,]
        for index, (definition, value) in enumerate(zip(generators, values, strict=True)):
            assert normalize(logged[f"c{index}"], definition) == normalize(value, definition), definition
    assert scan_table(database) == replica.rows["items"]


UUIDS = [
    "12345678-9abc-1ef0-8234-56789abc0000",
    "0189abcd-ef01-7234-9678-9abcdef01234",
    "-".join("0" * n for n in (8, 4, 4, 4, 12)),
]


def test_checksums_of_equal_rows_fetch_nothing(database):
    generators = GENERATORS | {
        "float": lambda rng: 0.1,
        "double": lambda rng: rng.choice([1, 0.1, -1e9, 1 / 3]),
    }
    _, replica = insert_random_rows(database, generators, 100)
    assert count_fetched_rows(database, replica) == 0
    database.execute("UPDATE items SET c0 = ifnull(c0, 0) DIV 2 + 3 WHERE id = 5")
    assert 0 < count_fetched_rows(database, replica) < 30


def test_kernel_agrees_with_the_binlog_library(tmp_path):
    # The library has other conventions for the rest, such as text for a bit or an empty blob.
    prefixes = (*INTEGER_BITS, "decimal", "float", "double", "date", "varchar(6", "char", "text")
    generators = {name: item for name, item in GENERATORS.items() if name.startswith(prefixes)}
    with build_server("8.4", tmp_path, {"binlog_row_metadata": "FULL"}) as server:
        _, replica = insert_random_rows(Database(server), generators, 300)
        settings = {"host": server.host, "port": server.port, "user": "root"}
        with closing(
            BinLogStreamReader(settings, 7, only_events=[WriteRowsEvent], enable_logging=False)
        ) as stream:
            expected_rows = [row["values"] for event in stream for row in event.rows]
    assert len(expected_rows) == 300
    for expected in expected_rows:
        for index, definition in enumerate(generators):
            value = replica.rows["items"][expected["id"],][f"c{index}"]
            if not definition.startswith("decimal") or len(str(value)) < 28:  # The library's own precision.
                assert normalize(value, definition) == expected[f"c{index}"], definition


@pytest.mark.parametrize(
    ("definition", "literal"),
    [
        ("date", "0000-00-00"),
        ("date", "2021-02-30"),
        ("datetime(3)", "2021-00-01 10:00:00"),
        ("timestamp(2)", "0000-00-00 00:00:00"),
        ("time(1)", "-00:00:00.5"),
        ("time(4)", "-838:59:58.0001"),
        ("time(6)", "-01:00:00.000001"),
        ("time", "24:00:01"),
    ],
)
def test_invalid_time_is_an_error_cell_also_in_a_key(database, definition, literal):
    database.execute(
        "SET sql_mode = 'ALLOW_INVALID_DATES'", f"CREATE TABLE items (id {definition} PRIMARY KEY)"
    )
    with database.open_replica("items") as replica:
        replica.backfill()
        database.query("INSERT INTO items VALUES (%s)", [literal])
        replica.catch_up()
        [row] = replica.rows["items"].values()
        assert (row["id"], row[get_error_column_name("id")]) == (None, CellError.OUT_OF_RANGE)
        assert scan_table(database) == replica.rows["items"]
        database.execute("DELETE FROM items")
        replica.catch_up()
        assert not replica.rows["items"]


def test_json_with_sql_values_has_the_text_of_a_query(database):
    database.execute("CREATE TABLE items (id int PRIMARY KEY, document json)")
    values = "1.50, -0.000, 0.5, now(3), curdate(), CAST('-100:00:01.5' AS time(1))"
    with database.open_replica("items") as replica:
        replica.backfill()
        binary = "" if database.is_mariadb else f", x'cafe', x'{'00' * 57}', x'{'01' * 200}', b'101'"
        database.execute(f"INSERT INTO items VALUES (1, json_array({values}{binary}))")
        database.assert_matches(replica)


def test_row_larger_than_a_packet(database):
    database.execute("SET GLOBAL max_allowed_packet = 64 << 20")
    database = Database(database.server, database.name)
    database.execute("CREATE TABLE items (value longblob, id int PRIMARY KEY)")
    with database.open_replica("items") as replica:
        replica.backfill()
        database.execute("INSERT INTO items VALUES ('a', 1), (repeat('b', 17000000), 2), ('c', 3)")
        database.assert_matches(replica)
        assert scan_table(database) == replica.rows["items"]


def test_unreadable_columns_are_named_and_skipped(database):
    database.execute(
        "CREATE TABLE items (shape point, wide varchar(5) CHARACTER SET utf16, id int PRIMARY KEY, "
        "doubled int AS (id * 2) VIRTUAL, tripled int AS (id * 3) STORED, hidden int INVISIBLE DEFAULT 7)"
    )
    assert set(database.source.describe_table(["items"]).unsupported_columns) == {"shape", "wide", "doubled"}
    with database.open_replica("items") as replica:
        replica.backfill()
        database.execute("INSERT INTO items (shape, wide, id) VALUES (point(1, 2), 'ab', 1)")
        database.assert_matches(replica)


def test_text_keeps_its_collation_unless_bytes_are_asked_for(database):
    database.execute("CREATE TABLE items (id varchar(5) COLLATE utf8mb4_general_ci PRIMARY KEY)")
    [column] = database.source.describe_table(["items"]).schema.columns
    assert column.source_type == SourceType("collated", "utf8mb4_general_ci")
    [column] = database.create_source(compare_text_by_bytes=True).describe_table(["items"]).schema.columns
    assert column.source_type is None
