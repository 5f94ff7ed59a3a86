import pyarrow as pa
import pytest

from crossfeed.model.errors import DataError
from tests.sources.delta.lake import build_rates


@pytest.mark.parametrize("rate", [1.0, 2.0], ids=["identical_row", "different_row"])
def test_append_of_existing_key_stops_capture_until_it_is_removed(lake, rate):
    lake.create(build_rates(range(10)))
    with lake.follow() as replica:
        lake.write(build_rates([7, 20], rate))
        for _ in range(2):
            with pytest.raises(DataError, match=r"'rates' at version 1 has 2 rows .* \(id = 7\)"):
                replica.catch_up()
            replica.reopen()
        assert replica.checkpoint.position.text == "0"
        lake.open_table().delete(f"id = 7 AND rate = {rate}")
        lake.assert_replicated(replica)


@pytest.mark.parametrize(
    ("keys", "message"), [([30, 30], r"2 rows .* \(id = 30\)"), ([None], r"NULL .* \(id = NULL\)")]
)
def test_invalid_key_within_one_commit_is_refused(lake, keys, message):
    lake.create(build_rates(range(10)))
    with lake.follow() as replica:
        lake.write(build_rates(keys))
        with pytest.raises(DataError, match=message):
            replica.catch_up()


def test_update_onto_existing_text_key_is_refused(lake):
    lake.create(pa.table({"a": ["x", "x"], "b": ["é", "z"]}), primary_key=["a", "b"], partition_by=["a"])
    with lake.follow() as replica:
        lake.open_table().update({"b": "'é'"}, predicate="b = 'z'")
        with pytest.raises(DataError, match=r"\(a = x, b = é\)"):
            replica.catch_up()


def test_duplicate_at_first_start_does_not_turn_its_removal_into_a_delete(lake):
    lake.create(build_rates(range(10)))
    lake.write(build_rates([3], 2.0))
    with lake.create_replica() as replica:
        with pytest.raises(DataError, match=r"\(id = 3\)"):
            replica.backfill()
        lake.open_table().delete("rate = 2")
        replica.reopen()
        replica.backfill()
        lake.assert_replicated(replica)


def test_duplicate_is_found_in_files_without_statistics(lake):
    lake.create(build_rates(range(10)), properties={"delta.dataSkippingNumIndexedCols": "0"})
    with lake.follow() as replica:
        lake.write(build_rates([3]))
        with pytest.raises(DataError, match=r"\(id = 3\)"):
            replica.catch_up()
