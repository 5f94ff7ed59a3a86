# A commit was served before its synchronous standby had confirmed it

With `synchronous_standby_names` naming an absent standby, an `INSERT` blocked and no query in PostgreSQL saw it, but a `fresh` view
served it. The commit record is flushed before the wait, and logical decoding sends whatever is flushed. So synchronous replication did not
protect views from a failover. The connector knew these transactions, but only made scans and lookups wait for them.

| Option | Result |
|---|---|
| Block in `read_log` after decoding, until the transactions are visible (the prototype) | Passes the reproduction. But it holds the reserved connection, so heads and acknowledgements stop, no catalog is read, and it fails after 600 s |
| Decode, and return the changes without a checkpoint until all are visible | Not built. Under load the newest commit can always be invisible, so no checkpoint need ever come |
| Keep the part undecoded, and repeat the last checkpoint (chosen) | The catalog's snapshot already says which transactions are visible, so the usual case costs no request. The stream's status thread keeps the WAL sender alive |

The first version held the whole part, and with it the confirmed commits just before the blocked one. A part that fails one wait is now split at
that commit. Commits after it must wait, even with `synchronous_commit = local`, because a position is a prefix of the log.

Every decoded transaction is now visible to each later snapshot. That removed the list of invisible transactions from backfills, checksums,
partition reads, moved rows and the lookup history. A session only waits once for the list in a checkpoint of an earlier release.

Cost, from commit schedule to the connector's checkpoint, at 40,000 inserts/s in 200 transactions/s for 8 s, with 0.2 s batches, on four
cores of a shared machine. Old and new ran alternately, three times each:

| Setup | Old p50 / p99, ms | New p50 / p99, ms | Old requests/s | New requests/s |
|---|---|---|---|---|
| One host | 113-114 / 214-216 | 113-114 / 214-215 | 12.1 | 11.8-12.1 |
| Synchronous standby in the URL | 115 / 216-217 | 114-116 / 216-219 | 11.8 | 16.6-17.1 |

The added requests go to the standby; see `failover-to-a-late-standby.md`.
Test: `test_commit_that_no_synchronous_standby_has_confirmed_is_not_served`, for streaming, polling and a large transaction.
