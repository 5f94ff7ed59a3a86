# Restoring the metadata from the objects

Supersedes in part: [format 3](format-3.md), [the new era](../../bugs/storage/restored-metadata-starts-a-new-era.md)

**Problem.** Lost metadata meant a reload from the sources, which takes hours at full size, and so did a backup of any age. Positions, definitions and the connectors' checkpoints were only in etcd.

## The views and the catalog

| Option | Result |
|---|---|
| The state in each manifest node, and the catalog as an object, as format 3 planned | A restore must list and check chains of nodes. It loses idle positions, so it must skip versions and withhold every view until its sources answer |
| A periodic dump of the metadata | Its objects are collected within seconds, and the sources have released the log |
| **The values in the object that [every commit already writes](../../bugs/storage/backup-of-the-last-commits.md)** | Chosen. No further request, no knowledge of the records' format, and the result is exactly the last commit |

A copy has the values that its commit changes, and for each other key the name of the copy that has it. So a restore reads one level and replays nothing, a large catalog is written once for each coordinator, and
all other copies can be deleted. The last copy may be of a commit that was never applied. Its objects were written before it, and a successor's first commit replaces it.

Because the result includes all that was served, nodes that find a restored backup do this by themselves. Otherwise a service manager would restart them into the reload before an operator could run the command.

## Captures and exports

A segment's header has the whole record that registers it, so the usual batch needs no further request. Any other change of the record is first written as an object of its own.

Format 3 planned to write an idle position only every 10 s, and to delay the acknowledgement. That was rejected by reasoning: a view's position would then be ahead of the restored checkpoint, and ClickHouse's position is a count of polls,
which a restored capture would repeat with other contents. **The cost is one small write for each move of an idle log**, at most as many as a busy log has segments. A capture therefore also stops while the object store is down.

Objects written a second for this purpose, with one view of PostgreSQL, counted once over 15 s:

| The source | The coordinator | Capture |
|---|---|---|
| Has no write | 0 | 0 |
| Writes only other tables | 4.7 | 4.7 |
| Writes the view's table | 4.4 | 0 |

An export's record is copied after its commit and before the table's log shows the version, only when the head has changed. So it can still record an error while the object store is down.

## When the objects are incomplete

A log that lacks a registered object is abandoned, and repaired in a new generation. A log that ends before a view's cursor would reuse sequence numbers that the view has passed, and so lose changes silently. That, a corrupt last copy, or a record that a
running node has seen beyond the last copy, leads to the reload in a new era, as before. Epochs and writers continue 1,000 above the last that wrote an object, within their era, so the usual garbage collection goes on.

Later changes: [copies of a running pipeline](../../bugs/storage/restore-of-a-running-copy.md), [older copies](../../bugs/storage/backup-of-the-objects-repeats-versions.md) and [replaced machines](../../bugs/storage/replaced-machine-uses-the-objects.md).

## Two regressions of the two-phase commit

An independent tester found both within 20 minutes.

| Fault | Effect | Fix |
|---|---|---|
| etcd reaches its quota between the copy and the application | A gateway that had been paused tried to roll the commit forward, and failed every query | The coordinator deletes the prepared commit, which a full etcd allows. Overlaying it in the reader was rejected: another gateway would go on serving the earlier version |
| The bucket is full | Removing a view, which frees space, waited for its copy | While copies fail, only new versions wait. Other writes are applied at once, and copied later |

A restore could then find a catalog that is older than a capture's log, which would seem to have no changes to a removed view's tables. So such a write also sets a key, and no capture starts a session until a copy has cleared it.
