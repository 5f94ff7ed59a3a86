import psutil

from crossfeed.model.private_database import open_private_database


def list_thread_ids():
    return {thread.id for thread in psutil.Process().threads()}


def test_databases_start_no_threads():
    initial_ids = list_thread_ids()
    databases = [open_private_database() for _ in range(8)]
    assert len(list_thread_ids() - initial_ids) < len(databases)


def test_cursors_use_utc():
    with open_private_database() as database:
        assert database.cursor().sql("SELECT current_setting('TimeZone')").fetchall() == [("UTC",)]
