"""The commit record must equal what the stores hold, and each position must equal the store's own log."""

from collections import Counter
from contextlib import ExitStack, closing

import bson
import psycopg
import pyarrow as pa
import pymongo
import pytest
import valkey
from deltalake import DeltaTable

from crossfeed.model.errors import ConfigError, CrossfeedError
from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.freight.tables import TABLES, FreightSize
from crossfeed.testbed.load.generator import LoadRates
from crossfeed.testbed.record import parse_position
from crossfeed.testbed.servers import PostgresServer
from crossfeed.testbed.stores.postgres import WalCommitReader

pytestmark = [pytest.mark.integration, pytest.mark.slow]

RATES = LoadRates(orders=1500, shipments=500, tiers=200, rates=10, fanout_interval_seconds=2)
DURATION_SECONDS = 3
SHARD_COUNT = 2


def start_replica(url):
    """Return a connection on which the replication stream follows, and the stream's offset."""
    connection = valkey.ConnectionPool.from_url(url).get_connection("PING")
    connection.send_command("PSYNC", "?", "-1")
    stream = connection._sock.makefile("rb")
    offset = int(next(line for line in stream if line.strip()).split()[2])
    snapshot_length = int(next(line for line in stream if line.strip())[1:])
    stream.read(snapshot_length)
    return connection, stream, offset


@pytest.fixture(scope="module")
def loaded(tmp_path_factory):
    """An environment after two runs of load, with readers of shard 0's logs from before the load."""
    environment = FreightEnvironment(
        shard_counts={table.source: SHARD_COUNT for table in TABLES.values()},
        extra_views={name: f"SELECT * FROM {table.source}.{name}" for name, table in TABLES.items()},
        parent_directory=tmp_path_factory.mktemp("load"),
    )
    with ExitStack() as resources:
        urls = resources.enter_context(environment).dataset.urls
        postgres = resources.enter_context(psycopg.connect(urls["erp"][0], autocommit=True))
        postgres.execute("SELECT pg_create_logical_replication_slot('reference', 'test_decoding')")
        mongo = resources.enter_context(pymongo.MongoClient(urls["tms"][0]))
        change_stream = mongo.get_default_database().shipments.watch()
        replica = start_replica(urls["crm"][0])
        with environment.create_load(RATES, DURATION_SECONDS) as load:
            loads = load.wait_until_finished()
        with environment.create_load(RATES, 0.5) as load:
            load.wait_until_finished()
        yield environment, loads, {"erp": postgres, "tms": change_stream, "crm": replica}


def query_record(environment, sql):
    with environment.record.connect() as connection:
        return connection.execute(sql).fetchall()


def read_store(table_name, url):
    if table_name == "orders":
        with psycopg.connect(url) as connection:
            return connection.execute("SELECT * FROM orders").fetchall()
    if table_name == "shipments":
        with pymongo.MongoClient(url) as client:
            return [
                (
                    *(str(row["_id"]), row.get("order_id"), row.get("carrier_id")),
                    *(row["dest"]["city"], row["status"], row["tracking"]["scan_count"]),
                )
                for row in client.get_default_database().shipments.find()
            ]
    if table_name == "tiers":
        with valkey.from_url(url, decode_responses=True) as client:
            hashes = {int(key.removeprefix("tier:")): client.hgetall(key) for key in client.scan_iter()}
        return [(key, fields["tier"], int(fields["credit_limit"])) for key, fields in hashes.items()]
    return [
        tuple(row.values())
        for row in DeltaTable(f"{url}/rates").to_pyarrow_table(engine="datafusion").to_pylist()
    ]


def format_rows(environment, rows):
    table = pa.table({f"column_{index}": column for index, column in enumerate(zip(*rows, strict=True))})
    with environment.record.connect() as connection:
        return Counter(connection.from_arrow(table).select("COLUMNS(*)::VARCHAR").fetchall())


def count_recorded_rows(environment, table_name):
    """Return the number of row images in each commit of shard 0, by position."""
    sql = (
        f"SELECT _position, count(*) FROM history.{table_name} WHERE _shard = 0 AND _sequence > 0 GROUP BY 1"
    )
    return dict(query_record(environment, sql))


@pytest.mark.parametrize("table_name", TABLES)
def test_replayed_record_equals_the_store(loaded, table_name):
    environment, _, _ = loaded
    urls = environment.dataset.urls[TABLES[table_name].source]
    stored_rows = [row for url in urls for row in read_store(table_name, url)]
    with environment.open_oracle() as oracle:
        replayed_rows = oracle.compute_rows(table_name, oracle.get_last_positions())
    assert replayed_rows == format_rows(environment, stored_rows)


def test_postgres_positions_equal_logical_decoding(loaded):
    environment, _, logs = loaded
    expected, row_count = {}, 0
    sql = "SELECT lsn::text, data FROM pg_logical_slot_peek_changes('reference', NULL, NULL)"
    for lsn, data in logs["erp"].execute(sql):
        if data.startswith("table"):
            row_count += 2 if "old-key:" in data else 1
        elif data.startswith("COMMIT") and row_count:
            expected[parse_position("erp", lsn)], row_count = row_count, 0
    assert count_recorded_rows(environment, "orders") == expected


def test_mongo_positions_equal_the_change_stream(loaded):
    environment, _, logs = loaded
    collection = logs["tms"]._target
    collection.insert_one({"_id": "end"})
    collection.delete_one({"_id": "end"})
    event_counts = Counter()
    while (event := next(logs["tms"]))["documentKey"]["_id"] != "end":
        event_counts[parse_position("tms", f"{event['clusterTime'].time}.{event['clusterTime'].inc}")] += 1
    recorded_counts = count_recorded_rows(environment, "shipments")
    assert recorded_counts.keys() == event_counts.keys()
    # An update that sets the present values has no event.
    assert all(event_counts[position] <= recorded_counts[position] for position in event_counts)
    assert event_counts.total() > 0.9 * sum(recorded_counts.values())


def test_valkey_positions_equal_the_replication_stream(loaded):
    environment, _, logs = loaded
    _, stream, offset = logs["crm"]
    recorded_counts = count_recorded_rows(environment, "tiers")
    expected, write_count, is_in_transaction = {}, 0, False
    while offset < max(recorded_counts):
        header = stream.readline()
        lines = [stream.readline() for _ in range(2 * int(header[1:]))]
        offset += len(header) + sum(map(len, lines))
        command = lines[1].strip().upper()
        is_in_transaction = command == b"MULTI" or (is_in_transaction and command != b"EXEC")
        write_count += command in (b"HSET", b"DEL")
        if write_count and not is_in_transaction:
            expected[offset], write_count = write_count, 0
    assert recorded_counts == expected


def test_each_delta_version_equals_the_replay_at_its_position(loaded):
    environment, _, _ = loaded
    table = DeltaTable(f"{environment.dataset.urls['warehouse'][0]}/rates")
    versions = count_recorded_rows(environment, "rates")
    assert len(versions) > 2
    with environment.open_oracle() as oracle:
        for version in versions:
            table.load_as_version(version)
            rows = [tuple(row.values()) for row in table.to_pyarrow_table(engine="datafusion").to_pylist()]
            assert oracle.compute_rows("rates", {("warehouse", 0): version}) == format_rows(environment, rows)


def test_whole_schedule_is_committed_however_slow_the_stores_are(loaded):
    _, loads, _ = loaded
    for name in ("orders", "shipments"):
        assert loads[name].change_count >= 0.99 * getattr(RATES, name) * DURATION_SECONDS


def test_load_covers_every_kind_of_change(loaded):
    environment, _, _ = loaded
    [(moved_count, reinserted_count, changed_customer_count)] = query_record(
        environment,
        """
        SELECT count_if(shard_count > 1), count_if(is_reinserted), count_if(customer_count > 1) FROM (
            SELECT count(DISTINCT _shard) AS shard_count, count(DISTINCT customer_id) AS customer_count,
                min(_sequence) FILTER (_is_deleted) < max(_sequence) AND shard_count = 1 AS is_reinserted
            FROM history.orders GROUP BY order_id
        )
        """,
    )
    assert min(moved_count, reinserted_count, changed_customer_count) > 0
    sizes = count_recorded_rows(environment, "orders").values()
    assert min(sizes) == 1 and max(sizes) > 200
    assert query_record(environment, "SELECT customer_id FROM history.tiers WHERE _is_fanout") == [(0,)]


def test_initial_data_is_skewed(loaded):
    environment, _, _ = loaded
    [(large_customer_share, null_count)] = query_record(
        environment,
        "SELECT avg((customer_id = 0)::INT), count(*) - count(customer_id) "
        "FROM history.orders WHERE _sequence = 0",
    )
    assert large_customer_share == pytest.approx(0.3, abs=0.02)
    assert null_count > 0
    sql = "SELECT DISTINCT count(*) FROM history.shipments WHERE _sequence = 0 GROUP BY order_id"
    assert {(1,), (2,), (3,)} <= set(query_record(environment, sql))
    with pymongo.MongoClient(environment.dataset.urls["tms"][0]) as client:
        assert 900 < len(bson.encode(client.get_default_database().shipments.find_one())) < 1200


def test_same_seed_gives_same_changes_and_failed_writer_is_reported(tmp_path):
    histories = []
    for _ in range(2):
        with FreightEnvironment(FreightSize(500, 200), parent_directory=tmp_path) as environment:
            with environment.create_load(RATES, 1) as load:
                load.wait_until_finished()
            sql = "SELECT * EXCLUDE (_committed_at, _position) FROM history.{} ORDER BY ALL"
            histories.append([query_record(environment, sql.format(name)) for name in TABLES])
            with psycopg.connect(environment.dataset.urls["erp"][0]) as connection:
                connection.execute("DELETE FROM orders")
            with (
                pytest.raises(CrossfeedError, match="changed 0 orders"),
                environment.create_load(RATES, 1) as load,
            ):
                load.wait_until_finished()
    assert histories[0] == histories[1]
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    "build",
    [
        lambda: FreightSize(orders=0),
        lambda: LoadRates(orders=-1),
        lambda: LoadRates(tiers=float("nan")),
        lambda: FreightEnvironment(shard_counts={"postgres": 2}),
        lambda: FreightEnvironment(shard_counts={"erp": 0}),
    ],
)
def test_invalid_setting_is_refused(build):
    with pytest.raises(ConfigError):
        build()


def test_wal_reader_returns_each_commit_once_when_the_lsn_gains_a_digit(tmp_path):
    with (
        PostgresServer(tmp_path) as server,
        closing(WalCommitReader(server.url)) as reader,
        psycopg.connect(server.url, autocommit=True) as connection,
    ):
        connection.execute("CREATE TABLE items (id int)")
        reader.read_commits()
        xids = []
        for _ in range(16):  # Passes 0/10000000.
            xids += connection.execute("INSERT INTO items VALUES (1) RETURNING xmin::text::bigint").fetchone()
            connection.execute("SELECT pg_switch_wal()")
        commits = reader.read_commits() + reader.read_commits()
    assert [xid for xid, _ in commits if xid in xids] == xids
