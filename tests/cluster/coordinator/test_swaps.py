"""Random edits, moves and errors over random graphs of views, in which no swap disagrees or deadlocks."""

from random import Random

import pytest

from crossfeed.cluster.coordinator.builds.swaps import SwapPlanner, ViewBuilds
from crossfeed.storage.records import ViewDefinition
from tests.planner.catalog import plan_sql

PLAN = plan_sql("SELECT order_id FROM erp.orders")
NAMES, GROUPS = "abcdefg", (101, 102)


class SimulatedViews:
    """A build's digest spells out the revisions of its view and of all that it reads."""

    def __init__(self, random):
        self.random, self.inputs = random, {}
        for index, name in enumerate(NAMES):
            direct = random.sample(NAMES[:index], min(index, random.randrange(3)))
            self.inputs[name] = sorted({*direct, *(item for other in direct for item in self.inputs[other])})
        self.revisions, self.groups = dict.fromkeys(NAMES, 0), {name: random.choice(GROUPS) for name in NAMES}
        self.served, self.successors, self.failed_names, self.stale_builds = {}, {}, set(), set()
        self.next_build = 1

    def compute_digest(self, name):
        return repr([self.revisions[item] for item in (name, *self.inputs[name])])

    def plan_successors(self):
        for name in self.random.sample(NAMES, len(NAMES)):
            expected = (self.compute_digest(name), self.groups[name])
            served, successor = self.served.get(name), self.successors.pop(name, None)
            if served and (served.sql_digest, served.group) == expected:
                continue
            if not successor or (successor.sql_digest, successor.group) != expected:
                digests = {item: self.compute_digest(item) for item in self.inputs[name]}
                successor = ViewDefinition(
                    name,
                    self.next_build,
                    expected[0],
                    (),
                    PLAN,
                    shared_group=expected[1],
                    input_digests=digests,
                )
                self.next_build += 1
            self.successors[name] = successor

    def create_planner(self):
        def describe_view(name):
            served, successor = self.served.get(name), self.successors.get(name)
            error = "overflow" if successor and name in self.failed_names else None
            return ViewBuilds(
                served, bool(served) and served.build not in self.stale_builds, successor, error
            )

        return SwapPlanner({name: describe_view(name) for name in NAMES})

    def commit_group(self, group, ready_share):
        ready = [
            item
            for name, item in self.successors.items()
            if item.group == group and name not in self.failed_names and self.random.random() < ready_share
        ]
        planner = self.create_planner()
        swapped = planner.select_builds(ready)
        for item in swapped:
            self.served[item.name] = self.successors.pop(item.name)
        members = [item for item in self.served.values() if item.group == group]
        self.stale_builds -= {item.build for item in members}
        self.stale_builds |= planner.apply_swap(swapped).find_input_causes(group).keys()
        for reader in (item for item in members if item.build not in self.stale_builds):
            for item in members:
                assert reader.input_digests.get(item.name, item.sql_digest) == item.sql_digest


@pytest.mark.parametrize("seed", range(60))
def test_live_views_agree_and_every_edit_is_published_once_no_error_is_left(seed):
    views = SimulatedViews(random := Random(seed))
    has_faults = seed % 3 > 0
    if not has_faults:
        views.groups = dict.fromkeys(NAMES, GROUPS[0])
    for _ in range(40):
        name, kind = random.choice(NAMES), random.random()
        if kind < 0.4:
            views.revisions[name] = random.randrange(3)
        elif has_faults and kind < 0.55:
            views.groups[name] = random.choice(GROUPS)
        elif has_faults and kind < 0.75:
            views.failed_names ^= {name}
        views.plan_successors()
        views.commit_group(random.choice(GROUPS), 0.7)
        assert has_faults or not views.stale_builds
    views.failed_names = set()
    for group in GROUPS * len(NAMES):
        views.commit_group(group, 1)
    assert not views.successors
    assert views.stale_builds.isdisjoint(item.build for item in views.served.values())
