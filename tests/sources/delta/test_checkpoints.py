"""Every kind of checkpoint. The deltalake library writes only the classic kind, but reads them all."""

import json
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.sources.delta.lake import build_rates

pytestmark = pytest.mark.slow

VERSION = 4
PREFIX = f"{VERSION:020}.checkpoint"


def write_classic(log, actions):
    pq.write_table(actions, log / f"{PREFIX}.parquet")
    return {}


def write_parts(log, actions):
    for index, part in enumerate([actions[:3], actions[3:]]):
        pq.write_table(part, log / f"{PREFIX}.{index + 1:010}.{2:010}.parquet")
    pq.write_table(actions[:1], log / f"{VERSION + 1:020}.checkpoint.{1:010}.{2:010}.parquet")  # Incomplete.
    return {"parts": 2}


def write_sidecar(log, actions):
    sidecar = log / "_sidecars" / f"{uuid.uuid4()}.parquet"
    sidecar.parent.mkdir()
    pq.write_table(actions.filter(actions["add"].is_valid()).select(["add", "remove"]), sidecar)
    lines = [
        {"checkpointMetadata": {"version": VERSION}},
        {"sidecar": {"path": sidecar.name, "sizeInBytes": sidecar.stat().st_size, "modificationTime": 0}},
        *(
            {name: actions[name].drop_null()[0].as_py(maps_as_pydicts="strict")}
            for name in ("metaData", "protocol")
        ),
    ]
    path = log / f"{PREFIX}.{uuid.uuid4()}.json"
    path.write_text("\n".join(map(json.dumps, lines)))
    return {"v2Checkpoint": {"path": path.name, "sizeInBytes": path.stat().st_size, "modificationTime": 0}}


def create_checkpointed_table(lake, properties=None):
    lake.create(build_rates(range(9)), partition_by=["zone"], properties=properties)
    for key in range(VERSION):
        lake.open_table().update({"rate": "2"}, predicate=f"id = {key}")
    lake.open_table().create_checkpoint()
    lake.open_table().delete("id = 1")
    for version in range(VERSION):
        lake.get_commit_path(version).unlink()


@pytest.mark.parametrize("pointer", ["valid", "missing", "stale", "cut"])
@pytest.mark.parametrize("write_checkpoint", [write_classic, write_parts, write_sidecar])
def test_replay_starts_from_any_kind_of_checkpoint(lake, write_checkpoint, pointer):
    create_checkpointed_table(lake)
    log = Path(lake.url, "rates", "_delta_log")
    actions = pq.read_table(log / f"{PREFIX}.parquet")
    for name in (f"{PREFIX}.parquet", "_last_checkpoint"):
        (log / name).unlink()
    text = json.dumps({"version": VERSION, "size": actions.num_rows} | write_checkpoint(log, actions))
    expected = pa.table(lake.open_table().scan()).select(["id", "rate", "zone"]).to_pylist()
    if pointer != "missing":
        texts = {"valid": text, "stale": '{"version": 2, "size": 1}', "cut": text[:9]}
        (log / "_last_checkpoint").write_text(texts[pointer])
    with lake.follow() as replica:
        assert replica.rows["rates"] == {(row["id"],): row for row in expected}
        assert (len(expected), replica.checkpoint.position.text) == (8, str(VERSION + 1))


def test_statistics_that_are_only_a_struct_are_used(lake):
    properties = {"delta.checkpoint.writeStatsAsJson": "false", "delta.checkpoint.writeStatsAsStruct": "true"}
    create_checkpointed_table(lake, properties)
    assert lake.create_source().describe_table(["rates"]).estimated_row_count == 8


def test_resume_with_a_backlog_replays_the_log_once(lake):
    def count_requests():
        return sum(total.query_count for total in replica.source.context.meter.get_totals())

    commit_count = 40
    lake.create(build_rates([0]))
    for key in range(1, commit_count):
        lake.write(build_rates([key]))
    with lake.follow() as replica:
        lake.write(build_rates([commit_count]))
        earlier_count = count_requests()
        replica.reopen()
        lake.assert_replicated(replica)
        # A commit file takes two requests.
        assert commit_count < count_requests() - earlier_count < 3 * commit_count


@pytest.mark.parametrize("has_json", ["true", "false"])
def test_struct_statistics_beyond_the_year_9999_are_ignored(lake, has_json):
    properties = {
        "delta.checkpoint.writeStatsAsJson": has_json,
        "delta.checkpoint.writeStatsAsStruct": "true",
    }
    valid_to = pa.array([253_402_315_200 * 10**6], pa.timestamp("us", "UTC"))
    lake.create(pa.table({"id": [1], "valid_to": valid_to}), properties=properties)
    lake.open_table().create_checkpoint()
    source = lake.create_source()
    with source.open_table_reader(source.describe_table(["rates"]).schema) as parts:
        assert pa.concat_tables(parts)["valid_to"].combine_chunks() == valid_to
