# ROW-35: the restore of one MongoDB shard could go unnoticed (fixed for recent changes)

The author of the list of promises found it in the manual. Capture proved a history by its last event, and a restored shard that did not have that event
passed.

The resume token now counts the stream's events in a window: about the last 100,000, within 300 s of the newest. Each session counts them again in
the oplogs, and fewer is a gap. A restore or forced failover ends the cursor and removes the end of a shard's oplog, so it is detected if that shard had
an event in the window. Restarts and elections keep every majority-committed event, so they cause no repair.

Cost: [after a change of a shard's primary](mongodb-session-start-rereads-oplog.md), a session's start reads the window again (only the events' tokens are sent).

Open: a shard whose last captured event precedes the window, or that has had none since the backfill. A proof needs
each shard's last event, or the knowledge that no shard has restarted:

| Option | Why not |
|---|---|
| The last event of each shard | Events do not name their shard. Deriving it from the shard key needs `config.chunks` as of the event, a new privilege |
| A repair whenever a shard's process id has changed | Every election and restart of any shard would compare every collection |
| A repair unless `explain` attributes an event of the window to each shard | One quiet shard would make every election, and every restart of capture, compare every collection |
| A window since the backfill | Each session would start by reading the whole oplog |

Tests: `test_restore_of_a_shard_that_lacks_an_earlier_change_is_a_gap` (its largest case is the expected failure),
`test_restarts_and_elections_of_shards_under_load_are_no_gap`.
