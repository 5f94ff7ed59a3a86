# A write that was sent directly to a MongoDB shard left wrong rows

**Found by:** the independent tester of the stores.

**Symptom.** The URL was a `mongos`, and a script wrote through a direct connection to a shard. The collection had the documents 2, 3 and 9, and the `fresh` view had 1, 2, 3, 4 and 9.
A direct update stopped the view with "updates the row ... which does not exist".

**Cause.** The `documentKey` of such an event has only `_id`. Capture took the missing shard key for null, so the event named another row.

| Option | Result |
|---|---|
| Every event without a shard key is a gap | A routed write of a document that lacks the key's fields looks the same, and would cause a repair each time |
| Take an insert's key from `fullDocument`, and read the other events' rows | Not built. It needs the old key of each event, also inside a transaction that spans replies, and would save only the repair after a rare write |
| **A gap, unless the document is shown to have had no shard key** | Chosen |

An insert shows that itself. For other events, `direct_writes` reads the keys of the documents with that `_id` in a snapshot before the first of them, and applies the reply's events to those.

**Cost.** A direct write causes a repair, and a steady stream of them keeps the views `stale`. A reply with changes of documents that lack the whole shard key costs a snapshot read.
Such a change is a gap if the log is older than the server's history, or if another shard has the same `_id`.

**Upgrade.** The resume token has version 2. After a token of version 1, each collection with a shard key other than `_id` is compared once. A pipeline of 0.4.0 that had both a deleted row and the stopped view
was exact and `fresh` 15 s after the new release's start.

**Tests:** `test_write_that_bypasses_the_routers_is_a_gap`, `test_routed_writes_of_documents_without_a_shard_key_are_no_gap`, `test_sharded_collection_of_an_earlier_release_is_repaired_once`
