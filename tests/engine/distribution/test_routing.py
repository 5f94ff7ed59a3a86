import math

import numpy as np
import pyarrow as pa
import pytest

from crossfeed.engine.distribution.routing import ALL_RANGES, Router, list_hops
from crossfeed.engine.local_steps import exchange_messages
from crossfeed.model.partitions import split_partitions
from tests.engine.local_cluster import LocalCluster
from tests.engine.test_hazards import View, upsert


@pytest.mark.parametrize("range_count", [1, 2, 12, 13, 16, 23, 50])
@pytest.mark.parametrize("is_relayed", [False, True])
def test_every_row_reaches_its_owner_once(range_count, is_relayed):
    ranges, indexes = split_partitions(range_count), np.arange(range_count)
    runs = [
        Router(ranges, sender).exchange_rows(
            [
                (("direct", 0), pa.table({"owner": 1000 * indexes[::-1] + sender}), indexes[::-1]),
                (("broadcast", 0), pa.table({f"schema{sender % 2}": [sender]}), ALL_RANGES),
            ],
            is_relayed,
        )
        for sender in range(range_count)
    ]
    inboxes = exchange_messages(list(map(next, runs)))
    for index, run in enumerate(runs):
        with pytest.raises(StopIteration) as stop:
            run.send(inboxes[index])
        [direct], broadcast = stop.value.value["direct", 0], stop.value.value["broadcast", 0]
        assert sorted(direct["owner"].to_pylist()) == list(1000 * index + indexes)
        assert sorted(value for table in broadcast for value in table[0].to_pylist()) == list(indexes)


@pytest.mark.parametrize("range_count", [64, 399, 1000])
def test_peers_of_a_range_grow_with_the_square_root(range_count):
    for hops in (list_hops(range_count, index) for index in range(range_count)):
        assert sum(len(hop.receivers) for hop in hops) <= 2 * math.sqrt(range_count) + 2
        assert sum(hop.sender_count for hop in hops) <= 3 * math.sqrt(range_count)


@pytest.mark.parametrize("range_count", [64, 399, 1000])
def test_relayed_exchange_has_at_most_three_messages_per_range(range_count):
    hops = [hop for index in range(range_count) for hop in list_hops(range_count, index, True)]
    assert sum(len(hop.receivers) for hop in hops) <= 3 * range_count


def test_fan_out_of_a_hot_key_is_shared_evenly():
    view = View()
    view.cluster = LocalCluster(view.plan, 16)
    view.run_step(tiers=[upsert((1, 1, "old"))], orders=[upsert(*((key, 1, "") for key in range(16_000)))])
    [tiers] = [mirror for mirror in view.plan.mirrors if mirror.table.name == "tiers"]
    changes = upsert((1, 1, "new")).select_columns(tiers.table.arrow_schema.names)
    results = view.cluster.run_step({(tiers.name, 0): changes})
    row_counts = [result.deltas[view.plan.stages[-1].name].inserted.num_rows for result in results]
    assert sum(row_counts) == 16_000
    assert max(row_counts) < 1_200
