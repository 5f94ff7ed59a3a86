# Three faults of reader processes and their shared state

**Found by:** the independent tester of reader processes and maintained results, from the code.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Each lookup of a maintained result copied it, and no version was published meanwhile: 200 ms of CPU for 128 MiB | The result stayed in the writer's private memory, so the publisher copied it to the shared heap for each reply, under its lock | It is moved to the shared heap once, when it is stored. A lookup then takes 0.1 ms | `test_result_is_kept_in_shared_memory` |
| SIGTERM to a gateway's process group, as from a service manager, cut off running statements | It killed the fork server and the readers at once | They ignore it, and end with the writer | `test_sigterm_lets_a_running_statement_end` |
| A view could go back to the version of the bucket's checkpoint | A group showed a member without checking its record. One that fell far behind between its load and its first commit in the group was loaded again, from the copy | A member is shown only at the group's record | `test_group_member_that_is_reloaded_from_the_copy_is_not_shown_before_it_catches_up` |

## Tried without a further find

- Random queries against PostgreSQL, without the thresholds, on one node and on three shards. 3,500 scans came from maintained results and 1,900 from rollups.
  They had outliers, dimension changes, old transactions, four time zones, division and `LIKE`. Only ties, last digits of doubles and errors differed.
- A real gateway and a real query node with 2.3M rows under changes, while readers and their PostgreSQL servers were killed or paused. Reads never went back, and
  cursors and transactions kept their rows. The writer's descriptors and the number of processes stayed constant, and no process survived a killed fork server.
- Three readers with TLS and channel binding: cancellation, a changed password, and users who were removed or restricted while a reader was paused.
- Functions of the clock in repeated scans, the text of 4,700 doubles, and enums, intervals, UUIDs and other types as keys and arguments.

The copies in the bucket were tested only in one process, and a live edit of an enum not at all.

## Left as it is

- A query node leases each version for 10 s, so it keeps about 50 copies of each array of a dimension that changes in every version. That is the likely reason why
  80 MB of rows with a dimension of 300,000 rows took a steady 395 MB. `VersionedArray` tracks only 16 copies, so it cannot recycle them either.
- While the only query node restarts, a forwarded query can fail with `the shard count has changed` (40001), since no node is known.
