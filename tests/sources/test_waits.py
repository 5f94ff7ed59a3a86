from crossfeed.sources.waits import WaitTracker


def test_innermost_overdue_wait_is_described():
    now = 0
    waits = WaitTracker(lambda: now)
    waits.set_wait("log", "a position")
    with waits.track("the source"):
        assert waits.describe_overdue() is None
        now = 11
        waits.set_wait("log", "a later position")
        with waits.track("a lock"):
            assert waits.describe_overdue() == "a later position, and for the source"
            now = 22
            waits.set_wait("log", None)
            assert waits.describe_overdue() == "a lock"
    assert waits.describe_overdue() is None
