"""Which builds of a shared group the catalog keeps, and which columns its mirrors capture."""

from msgspec.structs import replace

from crossfeed.catalog.reconciliation import prune_catalog
from crossfeed.cluster.coordinator.builds.phases import lacks_reused_relation, set_builds, set_mirror_sets
from crossfeed.model.plan import Plan
from crossfeed.storage.group_record import GroupRecord
from crossfeed.storage.records import Catalog, OriginBuild, ViewDefinition, ViewSnapshot
from tests.planner.catalog import plan_sql

GROUP = 9
PLAN = plan_sql("SELECT order_id, amount, customer_id FROM erp.orders")
[MIRROR] = PLAN.mirrors
SHARED_MIRROR = ViewDefinition("mirror", 1, "", (), Plan(PLAN.mirrors, ()), shared_group=GROUP)


def define_view(build, column_name, **fields):
    imports, read_columns = {MIRROR.name: 1}, {MIRROR.name: ("order_id", column_name)}
    view = ViewDefinition(f"view{build}", build, "", (), PLAN, imports=imports, read_columns=read_columns)
    return replace(view, shared_group=GROUP, **fields)


def prune_builds(joined, waiting=(), is_loaded=True):
    """The group's record has the shared mirror and the views in `joined`."""
    record = set_builds(GroupRecord(GROUP, 1), {item.build: item for item in (SHARED_MIRROR, *joined)}, ())
    record = set_mirror_sets(record, replace(record.mirror_sets[1], version=1 if is_loaded else None))
    catalog = Catalog().replace_builds([SHARED_MIRROR, *joined, *waiting])
    return {
        item.build: item
        for item in prune_catalog(ViewSnapshot.from_groups(catalog, {GROUP: record})).list_builds()
    }


def list_captured_columns(builds):
    return set(builds[1].list_read_mirrors()[0].table.value_names)


def test_removed_view_stays_until_a_view_that_may_share_its_stages_has_joined():
    removed, added = define_view(2, "amount", is_removed=True), define_view(3, "amount")
    assert prune_builds([removed], [added]).keys() == {1, 2, 3}
    assert prune_builds([removed, added]).keys() == {1, 3}
    assert prune_builds([removed]) == {}


def test_mirror_captures_the_columns_of_its_valid_readers_and_of_pending_copies():
    reader = define_view(2, "amount")
    assert list_captured_columns(prune_builds([reader])) == {"order_id", "amount"}
    copy = ViewDefinition(
        "copy", 3, "", (), PLAN, origin_builds={MIRROR.name: (OriginBuild(1, ("customer_id",)),)}
    )
    assert list_captured_columns(prune_builds([reader], [copy])) == {"order_id", "amount", "customer_id"}


def test_altered_column_freezes_the_other_readers_only_during_the_first_load():
    altered = define_view(3, "customer_id", invalid_mirrors=frozenset([MIRROR.name]), freeze_cause="dropped")
    for is_loaded in (True, False):
        builds = prune_builds([define_view(2, "amount"), altered], is_loaded=is_loaded)
        assert [builds[1].is_frozen, builds[2].is_frozen] == [not is_loaded] * 2


def test_waiting_view_lacks_a_relation_only_if_no_running_view_has_it():
    first, second = define_view(2, "amount"), define_view(3, "amount")
    waiting = define_view(4, "amount", reused_names=frozenset([MIRROR.name]))
    record = set_builds(GroupRecord(GROUP, 1), {1: SHARED_MIRROR, 2: first, 3: second}, ())
    assert not lacks_reused_relation(record, {1: SHARED_MIRROR, 2: first, 4: waiting})
    assert lacks_reused_relation(record, {1: SHARED_MIRROR, 4: waiting})
