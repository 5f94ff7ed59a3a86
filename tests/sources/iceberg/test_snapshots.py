"""The changes between any two snapshots, whatever lies between them."""

import random
from pathlib import Path

import pyarrow as pa
import pytest
from pyiceberg.manifest import DataFileContent
from pyiceberg.transforms import BucketTransform

from crossfeed.model.errors import DataError, LogGapError
from tests.sources.conformance import get_state
from tests.sources.iceberg.warehouse import (
    build_items,
    write_deletion_vector,
    write_position_deletes,
    write_rows,
)

pytestmark = pytest.mark.slow

EQUALITY = DataFileContent.EQUALITY_DELETES


def follow_state(replica):
    replica.catch_up()
    return get_state(replica.rows["items"].values())


def scan_state(warehouse):
    with warehouse.open_replica(chunk_row_count=40) as replica:
        replica.backfill()
        return follow_state(replica)


def remove_file(location):
    Path(location.removeprefix("file://")).unlink()


class RandomWriter:
    """Keeps a model: by key, the row, the path of its file and its index there."""

    def __init__(self, warehouse, seed, uses_vectors):
        self.warehouse, self.table, self.random = warehouse, warehouse.create_table(), random.Random(seed)
        self.uses_vectors, self.rows, self.paths, self.vectors = uses_vectors, {}, [], {}

    def commit(self):
        keys = sorted(self.random.sample(range(200), self.random.choice([1, 5, 80])))
        action = self.random.choice(["positions", "keys", "keys", "amount", "compact"])
        amount, added, removed = self.random.randrange(4), [], []
        if action == "compact":
            rows = [{"id": key, "amount": row[0], "note": row[1]} for key, (row, *_) in self.rows.items()]
            written = pa.Table.from_pylist(rows, build_items([]).schema)
            removed, self.paths, self.vectors = self.paths, [], {}
        elif action == "amount":  # By a column that is not the key.
            added.append(write_rows(self.table, pa.table({"amount": [amount]}), EQUALITY))
            self.rows = {key: item for key, item in self.rows.items() if item[0][0] != amount}
            written = build_items([])
        else:
            positions = [self.rows.pop(key)[1:] for key in keys if key in self.rows]
            if action == "keys":
                added.append(write_rows(self.table, pa.table({"id": keys}), EQUALITY))
            elif self.uses_vectors:
                added, removed = self._replace_vectors(positions)
            elif positions:
                added.append(write_position_deletes(self.table, positions))
            written = build_items(keys[::2], amount, self.random.choice(["a", None]))
        if len(written):
            added.append(write_rows(self.table, written))
            for index, row in enumerate(written.to_pylist()):
                self.rows[row["id"]] = ((row["amount"], row["note"]), added[-1].file_path, index)
        self.paths += [file.file_path for file in added]
        self.warehouse.commit_files(
            self.table, added, removed, "replace" if action == "compact" else "overwrite"
        )

    def _replace_vectors(self, positions):
        added, removed = [], []
        for path in {path for path, _ in positions}:
            previous_path, indexes = self.vectors.get(path, ("", []))
            indexes = indexes + [index for item, index in positions if item == path]
            added.append(write_deletion_vector(self.table, path, indexes))
            removed.append(previous_path)
            self.vectors[path] = (added[-1].file_path, indexes)
        return added, removed


@pytest.mark.parametrize("uses_vectors", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_random_deletes_and_compactions(warehouse, seed, uses_vectors):
    writer = RandomWriter(warehouse, seed, uses_vectors)
    with warehouse.open_replica() as replica:
        replica.backfill()
        for step in range(20):
            for _ in range(writer.random.choice([1, 1, 3])):
                writer.commit()
            expected = {key: item[0] for key, item in writer.rows.items()}
            assert follow_state(replica) == expected
            if step % 5 == 4:
                assert scan_state(warehouse) == expected
                replica.reopen()


def test_position_delete_applies_within_its_commit_as_the_library_reads_it(warehouse):
    table = warehouse.create_table()
    data = write_rows(table, build_items([1, 1, 2]))
    warehouse.commit_files(table, [data, write_position_deletes(table, [(data.file_path, 0)])])
    assert (
        scan_state(warehouse) == get_state(table.scan().to_arrow().to_pylist()) == {1: (0, "a"), 2: (0, "a")}
    )


def test_equality_delete_keeps_to_its_partition_unless_it_has_none(warehouse):
    table = warehouse.create_table()
    table.append(build_items([1, 2], note="old"))
    with warehouse.open_replica() as replica:
        replica.backfill()
        table.update_spec().add_identity("note").commit()
        table.append(pa.concat_tables([build_items([3], note="x"), build_items([4], note="y")]))
        warehouse.commit_files(table, [write_rows(table, pa.table({"amount": [0]}), EQUALITY, ["x"])])
        assert set(follow_state(replica)) == {1, 2, 4}
        warehouse.commit_files(table, [write_rows(table, pa.table({"id": [1, 4]}), EQUALITY)])
        assert set(follow_state(replica)) == {2}
        # A file need not store the column that it is partitioned by.
        warehouse.commit_files(table, [write_rows(table, pa.table({"id": [5]}), partition=["z"])])
        table.update_spec().add_field("id", BucketTransform(2), "bucket").commit()
        assert follow_state(replica) == scan_state(warehouse) == {2: (0, "old"), 5: (None, "z")}


def test_rollback_raises_the_generation_without_a_gap(warehouse):
    table = warehouse.create_table()
    table.append(build_items([1, 2]))
    first_id = table.current_snapshot().snapshot_id
    with warehouse.open_replica() as replica:
        replica.backfill()
        table.overwrite(build_items([2, 3], 5))
        assert follow_state(replica) == {2: (5, "a"), 3: (5, "a")}
        assert (replica.checkpoint.position.generation, replica.checkpoint.position.text) == (1, "items=3")
        table.manage_snapshots().rollback_to_snapshot(first_id).commit()
        replica.reopen()
        assert follow_state(replica) == {1: (0, "a"), 2: (0, "a")}
        assert (replica.checkpoint.position.generation, replica.checkpoint.position.text) == (2, "items=1")


def test_branch_counts_only_once_it_is_published(warehouse):
    table = warehouse.create_table()
    table.append(build_items([1]))
    with warehouse.open_replica() as replica:
        replica.backfill()
        table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "audit").commit()
        table.append(build_items([2]), branch="audit")
        assert set(follow_state(replica)) == {1}
        table.manage_snapshots().set_current_snapshot(ref_name="audit").commit()
        assert set(follow_state(replica)) == {1, 2}


def test_only_changed_files_are_read(warehouse):
    table = warehouse.create_table()
    files = [write_rows(table, build_items(range(start, start + 10))) for start in (0, 10, 20)]
    warehouse.commit_files(table, files)
    with warehouse.open_replica() as replica:
        replica.backfill()
        remove_file(files[0].file_path)
        added = [write_rows(table, pa.table({"id": [11]}), EQUALITY), write_rows(table, build_items([40]))]
        warehouse.commit_files(table, [*added, write_position_deletes(table, [(files[2].file_path, 1)])])
        assert set(follow_state(replica)) == {*range(30), 40} - {11, 21}
        warehouse.commit_files(
            table, [write_rows(table, build_items(range(10)))], [files[0].file_path], "replace"
        )
        assert len(follow_state(replica)) == 29


@pytest.mark.parametrize("expires_parent", [False, True])
def test_compaction_after_an_empty_table_adds_its_rows(warehouse, expires_parent):
    """PyIceberg removes the id of an expired parent, so such a snapshot looks like a table's first."""
    table = warehouse.create_table()
    with warehouse.open_replica() as replica:
        replica.backfill()
        data = write_rows(table, build_items([1, 2]))
        warehouse.commit_files(table, [data], operation="append")
        parent_id = table.current_snapshot().snapshot_id
        warehouse.commit_files(table, [write_rows(table, build_items([1, 2]))], [data.file_path], "replace")
        if expires_parent:
            table.maintenance.expire_snapshots().by_id(parent_id).commit()
        assert set(follow_state(replica)) == {1, 2}


@pytest.mark.parametrize("keys", [[2], [1, 2]])
def test_compaction_that_overtakes_an_equality_delete_is_compared(warehouse, keys):
    """A delete does not apply to a rewritten file that has a later sequence number."""
    table = warehouse.create_table()
    data = write_rows(table, build_items([1, 2]))
    warehouse.commit_files(table, [data])
    warehouse.commit_files(table, [write_rows(table, pa.table({"id": [1]}), EQUALITY)])
    with warehouse.open_replica() as replica:
        replica.backfill()
        warehouse.commit_files(table, [write_rows(table, build_items(keys))], [data.file_path], "replace")
        assert set(follow_state(replica)) == set(scan_state(warehouse)) == set(keys)


@pytest.mark.parametrize("removed", ["manifest_list", "data"])
def test_expired_snapshot_is_a_gap_in_its_table(warehouse, removed):
    table = warehouse.create_table()
    table.append(build_items([1]))
    locations = {
        "manifest_list": table.current_snapshot().manifest_list,
        "data": next(iter(table.scan().plan_files())).file.file_path,
    }
    with warehouse.open_replica() as replica:
        replica.backfill()
        table.overwrite(build_items([2]))
        remove_file(locations[removed])
        replica.reopen()
        assert "expiry" in replica.session.read_log(0).table_gaps["items"]


def test_duplicate_key_holds_the_table_until_it_is_removed(warehouse):
    table = warehouse.create_table()
    table.append(build_items([1, 2]))
    with warehouse.open_replica() as replica:
        replica.backfill()
        table.append(build_items([2, 3], 7))
        with pytest.raises(DataError, match="2 rows with the primary key"):
            replica.catch_up()
        table.delete("amount = 0 AND id = 2")
        assert follow_state(replica) == {1: (0, "a"), 2: (7, "a"), 3: (7, "a")}


def test_recreated_table_is_an_error_and_then_a_gap(warehouse):
    warehouse.create_table().append(build_items([1]))
    with warehouse.open_replica() as replica:
        replica.backfill()
        warehouse.catalog.drop_table("finance.items")
        assert "does not exist" in replica.session.read_log(0).table_errors["items"]
        warehouse.create_table().append(build_items([2]))
        with pytest.raises(LogGapError, match="created again"):
            replica.catch_up()
