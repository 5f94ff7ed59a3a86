# ROW-35: the restore of one MongoDB shard can go unnoticed (open)

The author of the list of promises found it in the manual. Capture proves a history by its last event, and a restored shard that did not have that event
passes.

A proof needs each shard's last event, or the knowledge that no shard has restarted. The options, none of which was built:

| Option | Why not |
|---|---|
| The last event of each shard | Events do not name their shard. Deriving it from the shard key needs `config.chunks` as of the event, a new privilege |
| The shards' process ids | A router passes on only its own. Shards are often unreachable for clients |
| A repair at each lost cursor | Every election or restart of any shard, and of capture, would compare every collection |
| A sample of earlier events | It misses a quiet shard, so it would still be an inference |

Expected failure: `test_restore_of_a_shard_that_lacks_an_earlier_change_is_a_gap`.
