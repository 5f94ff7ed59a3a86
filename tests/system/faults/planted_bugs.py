"""`python planted_bugs.py BUG ARGUMENT...` runs the `crossfeed` command with one safeguard removed."""

import sys
import time

from crossfeed.cli.main import main

MIN_LOST_CHANGE_COUNT = 100  # A quarter of a second of the default load.


def plant_early_acknowledgement():
    """Capture releases the source's log before the batch is stored, and does not notice the gap later."""
    from crossfeed.cluster.capture.session import CaptureSession
    from crossfeed.sources.postgres.log import slot
    from crossfeed.sources.postgres.session import PostgresSession
    from crossfeed.storage.object_store import ObjectStoreError

    store_batch, capture_batch = CaptureSession._store_batch, CaptureSession.capture_batch

    def acknowledge_then_store(self, batch, *arguments):
        if batch.checkpoint:
            self.source_session.acknowledge(batch.checkpoint)
        return store_batch(self, batch, *arguments)

    def acknowledge_during_outage(self, duration, views):
        try:
            capture_batch(self, duration, views)
        except ObjectStoreError:
            # An outage fails only one batch, which may have no change that reaches a view.
            change_count = 0
            while isinstance(self.source_session, PostgresSession) and change_count < MIN_LOST_CHANGE_COUNT:
                batch = self.source_session.read_log(duration)
                if batch.checkpoint:
                    self.source_session.acknowledge(batch.checkpoint)
                    change_count += sum(map(len, batch.changes.values()))
                    wait_until_confirmed(self.source_session, batch.checkpoint.position.offset)
            raise

    def wait_until_confirmed(session, lsn):
        query = "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn - '0/0' >= %s"
        with session._pool.acquire() as connection:
            while not connection.query(query, [lsn]):
                time.sleep(0.01)

    CaptureSession._store_batch = acknowledge_then_store
    CaptureSession.capture_batch = acknowledge_during_outage
    slot.check_slot = lambda connection, lsn: lsn


def plant_no_fencing():
    """A record's former owner overwrites what its successor has written, and the coordinator believes it."""
    from crossfeed.cluster.coordinator.nodes.membership import Membership
    from crossfeed.model.errors import FencedError
    from crossfeed.storage.owned_record import OwnedRecord

    write, add_capture_report = OwnedRecord.write, Membership._add_capture_report

    def overwrite_record(self, *arguments):
        is_owner = hasattr(self, "has_written")
        while True:
            try:
                write(self, *arguments)
                self.has_written = True
                return
            except FencedError:
                if not is_owner:
                    raise
                self.revision = self._metadata.get(self._key).revision

    def accept_any_writer(self, connection, report):
        self.captures.pop(report.shard_id, None)
        add_capture_report(self, connection, report)

    OwnedRecord.write = overwrite_record
    Membership._add_capture_report = accept_any_writer


def plant_stale_gateway():
    """A gateway that applies versions slowly answers without confirming that it has the committed one."""
    from crossfeed.serving.store.build_follower import BuildFollower
    from crossfeed.serving.store.follower import Follower

    update_table = BuildFollower.update_served_table

    async def skip_confirmation(self, metadata, scope):
        return dict  # It withholds no view, and can be sent to a reader.

    def update_table_slowly(self):
        result = update_table(self)
        time.sleep(1)
        return result

    Follower.wait_for_committed_versions = skip_confirmation
    BuildFollower.update_served_table = update_table_slowly


if __name__ == "__main__":
    globals()[f"plant_{sys.argv.pop(1)}"]()
    main()
