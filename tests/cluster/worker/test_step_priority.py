import threading

import pytest

from crossfeed.cluster.worker import step_priority
from crossfeed.cluster.worker.step_priority import StepPriority


def test_standby_pauses_until_all_steps_have_computed(monkeypatch):
    monkeypatch.setattr(step_priority, "_MAX_PAUSE_SECONDS", 600)
    priority = StepPriority()
    standby = threading.Thread(target=priority.create_pause())
    with priority.mark_computing():
        with priority.mark_computing():
            standby.start()
        standby.join(0.05)
        assert standby.is_alive()
    standby.join()


def test_standby_goes_on_beside_a_long_step(monkeypatch):
    monkeypatch.setattr(step_priority, "_MAX_PAUSE_SECONDS", 0.05)
    priority, timeouts = StepPriority(), []
    wait = priority._is_idle.wait
    monkeypatch.setattr(priority._is_idle, "wait", lambda timeout: timeouts.append(timeout) or wait(timeout))
    pause = priority.create_pause()
    with priority.mark_computing():
        pause()
        pause()
    assert timeouts == [0.05, pytest.approx(0, abs=0.001)]
