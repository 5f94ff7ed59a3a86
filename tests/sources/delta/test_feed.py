import pytest

from tests.sources.delta.lake import build_rates

LAYOUTS = {
    "plain": {},
    "partitioned": {"partition_by": ["zone"]},
    "deletion_vectors": {"properties": {"delta.enableDeletionVectors": "true"}},
    "column_mapping": {"properties": {"delta.columnMapping.mode": "name"}, "partition_by": ["zone"]},
}


def merge_rates(lake, rows):
    merger = lake.open_table().merge(rows, "t.id = s.id", source_alias="s", target_alias="t")
    merger.when_matched_update_all().when_not_matched_insert_all().when_not_matched_by_source_delete(
        "t.id < 12"
    ).execute()


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("reads_every_version", [True, False])
def test_every_operation_is_replicated(lake, layout, reads_every_version):
    lake.create(build_rates(range(50)), **LAYOUTS[layout])
    operations = [
        lambda: lake.write(build_rates(range(50, 60))),
        lambda: lake.open_table().update({"rate": "rate + 1"}, predicate="id % 4 = 0"),
        lambda: lake.open_table().update({"id": "id + 1000"}, predicate="id = 7"),
        lambda: lake.open_table().update({"zone": "'south'"}, predicate="id = 9"),
        lambda: lake.open_table().delete("id % 5 = 0"),
        lambda: merge_rates(lake, build_rates(range(55, 70), 3.0)),
        lambda: lake.open_table().optimize.compact(),
        lambda: lake.open_table().delete("zone IS NULL"),
        lambda: lake.write(build_rates([300, 303], 4.0), mode="overwrite", predicate="zone = 'north'"),
        lambda: lake.open_table().restore(2),
        lambda: lake.write(build_rates(range(40, 80)), mode="overwrite"),
        lambda: lake.open_table().delete(),
        lambda: lake.write(build_rates(range(3))),
    ]
    with lake.follow() as replica:
        lake.assert_replicated(replica)
        for operation in operations:
            operation()
            if reads_every_version:
                replica.reopen()
                lake.assert_replicated(replica)
        lake.assert_replicated(replica)
