"""What the status shows after the coordinator's own restart or stall."""

from crossfeed.monitoring.node_history import NodeHistory
from crossfeed.monitoring.report import NodeStatus, PipelineStatus
from crossfeed.monitoring.sampler import RateEstimator


def test_predecessor_at_the_same_address_is_lost():
    history = NodeHistory(
        PipelineStatus("id", 0, True, (), nodes=(NodeStatus("coordinator", "a:1", "", "1"),))
    )
    [role] = history.add_sample([NodeStatus("coordinator", "a:1", "", "2")], {}, 1)
    assert role.lost_count == 1
    assert [event.message for event in history.events] == ["coordinator joined: a:1", "coordinator lost: a:1"]


def test_only_nodes_that_stay_away_after_a_stall_are_lost():
    def list_nodes(port, *worker_names):
        workers = [NodeStatus("worker", name, "", f"{name}:{port}") for name in worker_names]
        return [NodeStatus("capture", f"c:{port}", "erp shard 0"), *workers]

    history = NodeHistory(None)
    history.add_sample(list_nodes(1, "a", "b"), {}, 0)
    history.add_sample([], {}, 10, has_stalled=True)
    history.add_sample(list_nodes(2, "a"), {}, 20)
    assert [event.message for event in history.events if event.time] == ["worker lost: b"]


def test_totals_from_before_a_stall_cause_no_spike():
    estimator = RateEstimator(10)
    rates = [estimator.add_sample(now, 100 * now) for now in range(20)]
    rates += [estimator.add_sample(now, 1900 if now < 52 else 100 * now, now >= 60) for now in range(50, 80)]
    assert max(rates) == rates[-1] == 100
