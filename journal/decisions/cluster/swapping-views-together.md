# An edited view and its readers are published in one commit

A reader inlines the views that it reads, so an edit adds a build for each reader. They were published one by one, and [disagreed](../../bugs/cluster/reader-keeps-an-old-definition.md)
meanwhile. The options were compared by reasoning, not measured.

| Option | Result |
|---|---|
| Publish one by one, and mark each outdated reader `stale` | Every edit makes the views above it `stale` for the length of their fills |
| All or nothing | One reader's error blocks the edit, which may be the correction of a stale view |
| Wait for the readers that can be published, and leave the others behind as `stale` | Chosen |

| Case | Rule | Reason |
|---|---|---|
| The edit is blocked, and a reader's new build is not | The reader waits, with the cause | A failed edit then leaves all old builds `fresh` |
| The same, but the old build of the input is frozen for good | The reader is published | Nothing is left to disagree with, and the reader may not need the failed value |
| The reader is in another group | It is not awaited, and is `stale` only while its new build is blocked | No commit covers two groups, and two groups that await each other would deadlock |
| A new reader's input is moving into the group | It is awaited, unless it is blocked | `CREATE` then returns with both at common positions |

A reader that is left behind is `Frozen` in the commit that publishes the edit. A cause in the coordinator's report alone would not do, because gateways also read the committed records.
Its mirrors go on, so it holds back no log.

A takeover pauses the predecessor. So the builds are selected twice: before any takeover begins, and again among those that have reached their predecessors.
