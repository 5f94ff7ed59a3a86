# Format 3: groups, explicit phases, and objects that are sufficient

> Superseded in part by [the restore from objects](restore-from-objects.md).

> Superseded in part by [Overlapping steps](../cluster/overlapping-steps.md), for the size of records, and by [sliced fan-outs](../cluster/sliced-fan-outs.md).

> Superseded in part by [Groups](../cluster/groups.md), which has what was built: mirror sets in place of mirror phases, no state in nodes, and no migration step. The output phases and their invariants are as below.

This is the design from before the coordinator's part was written. The options were compared by reasoning, apart from [the fill](../engine/groups-fill-in-place.md).

## Problem

Five planned changes each need another stored format, and all of them touch the view's record or its manifest. Designing them one at a time would give five migrations.

| Need | What format 2 lacks |
|---|---|
| Many views on shared mirrors | Cursors, row ids and the manifest belong to one view |
| A table in repair holds only the views that read it | One cursor for each shard, and one phase for the whole build, inferred from which of 21 fields are empty |
| Lost metadata must not mean a reload | Positions, definitions and the connectors' checkpoints exist only in etcd |
| A version's cost must not grow with shards and views | The record has every cursor and the view's expressions: 69 kB at 452 shards, sent to etcd and every gateway |
| A query node maps rows instead of rebuilding them | Only layers are in the bucket |

Layers, pieces, the hash of keys, row ids and the encoding of changes stay as they are. So the migration rewrites records and no rows.

## Names

A *build* is one definition of a view, as today. A *group* is one dataflow, with one manifest and one commit. Both numbers come from one counter, and a group keeps its objects under `views/builds/GROUP`.
So a build of format 2 becomes a group with its own number and one output, and no object moves.

## The catalog

`ViewDefinition` keeps its whole `Plan`, with the relation names of its group, and gains `group`, `owner` (the file or SQL), `dialect`, `is_served` and `is_aligned`. What describes a mirror moves from the view to a
`GroupDefinition`, by mirror name: the table's references and digests, its estimate, its origin builds, and whether it is invalid. A group's `plan_revision` rises with each change to its plans.

The catalog is an immutable object, and its key in the metadata store only names it. Plans then never pass through etcd, and a restore finds the definitions. It holds no secret, as today.

## A group's state

```
GroupState
  version            rises with every commit that moves a cursor or a phase
  catalog, plan_revision
  next_row_id, hot_keys, mirror_sizes, partial_mirrors
  cursors            by shard: where the live mirrors are
  mirror_phases      by mirror and shard, only for those that are not live
  fills              by stage, the watermark, only while it is being filled
  outputs            by build

mirror phase = Copying | Loading(chunk counts, initial copy, previewed sequences)
             | Replaying(cursor, exact from) | Held(cursor, exact from, cause) | Repairing(number, manifest, cause)
output phase = Building | Live(version offset) | Frozen(version, manifest, cursors, errors)
```

Only exceptions are stored, so the state of a healthy group is its cursors and one integer for each view. A live view's version is the group's plus its offset, which is set at publication so that it exceeds that of the view's predecessor.
`StoredView` leaves the record, since it follows from the plan.

| Phase | Leaves it for | When |
|---|---|---|
| `Copying` | `Loading` | Its initial copy is stored |
| `Loading` | `Replaying` | All chunks are in |
| `Replaying` | Live | It is exact, and its cursors equal the group's |
| Live, `Replaying` | `Held` | Its table has an error at the end of the log |
| Live | `Replaying` | Its table had an error after the cursor, which has been corrected |
| Live, `Replaying`, `Held` | `Repairing` | Its log has a gap |
| `Held`, `Repairing` | `Replaying` | The cause has ended, or the differences are applied |
| `Building`, `Frozen` | `Live` | All its mirrors are live, its sources are reachable, none of its stages has a fill, and it has no blocking error |
| `Live` | `Frozen` | One of those ceases to hold. It keeps the manifest and cursors from before that commit |

A replaying mirror reads up to the group's cursor and never past it, unless no mirror of the shard is live. So the cursors become equal in one step, and no mirror waits for another.
A frozen view's operators go on, over mirrors at unequal cursors. That is an exact join of those rows, merely not one to publish. Its errors count only once its mirrors are live again.

An unreachable source needs no phase of a mirror: the shard's cursor simply stays. A repair names the manifest that capture compares, because the group's own goes on. A group with a `lookup` mirror stops as a whole when that
mirror does, since its keys would lose their coverage. A relation's name is never used again in its group, because its pieces outlive it until a compaction.

The property test checks the first four of these invariants, and that every view recovers once the faults end. It found one fault in the design: of two edits that became live in one commit, the second restarted at version 1.

1. A live output's mirrors are all at the group's cursors.
2. For one view name, versions rise and no cursor goes back, through edits, freezes and moves between groups.
3. A mirror's phase changes no output that does not read it.
4. No cursor passes a gap without a repair that began at or after it.
5. Capture keeps the log from the lowest cursor of any phase, and the compactor keeps each frozen output's pieces.

**An edit** within a group is one commit that makes the new build live and removes the old, at the same cursors. Only a move to another group needs today's takeover, and only that move copies mirrors.

**A new column** of a mirrored table is loaded as a mirror of its own, with the key, and joined by that key in the same partition. It reuses `Loading` and `Replaying`, and the first mirror's rows are not rewritten. Fusing the two later
is a fill of a third, and is worth building only if measurements ask for it. Widening the mirror in place was rejected: the column would need its own cursor inside a row, and every view would see an update of every row.

**Sliced fan-outs** need a held cursor and a second state of one relation. `Held` gives the first. The second waits for a measurement against the single step, and would add one optional field.

## Commits

The state goes into the manifest node, which is written before the compare-and-swap anyway. The metadata record is the node's reference, the epoch, and the `complete_at` times. A node has the cursors that moved, and a snapshot has all.

An idle source's position moves without any segment. Writing a node for that would cost an idle pipeline several objects a second. So such a commit changes only the record, which carries the cursors that are ahead of the node. A node is written
whenever a cursor's *sequence* moves, and at least every 1,000 versions.

| Option | Verdict |
|---|---|
| State only in the metadata, as today, with a periodic copy in the bucket | The objects after the copy are garbage to a restore, and the log before it has been released |
| State only in objects, and a conditional write as the commit | MinIO's conditional writes do not fence a paused writer ([the export](../export/delta-export.md)) |
| One record for each output | 200 keys in a transaction pass etcd's default limit of 128, and most would not change |

## Capture

A segment's header gains the connector's whole `Checkpoint` and the sequence of its state. The other fields of `CaptureRecord` change rarely, and are then written as an object before the record is.
**A source is acknowledged only up to a checkpoint that is in an object.** Otherwise a restore would find PostgreSQL's slot ahead of it, which is a gap. An idle shard therefore writes an empty segment every 10 s, if its log has moved.

One process may capture several shards of a source into one stream. A header then has parts and a checkpoint by shard, and one record covers those shards. A format 2 stream is the case of one shard, so `Cursor.sequence` keeps its meaning.
The set of shards is fixed for a stream. Changing it ends the stream at a sequence that its successor records.

## Restore

For each group, `crossfeed restore` takes the node with the highest epoch and attempt whose objects exist. A node that was never committed is as good as one that was: it is exact at its cursors, and a coordinator commits its attempts in order.
It then raises every epoch, adds 1,000 to the version, and keeps every output frozen until its cursors reach the sources' heads as of the restore. So no read goes back, although the last idle positions were lost.
It must not take a successor of an attempt that failed, so it checks the chain of parents.

**The same search closes a known wrong answer.** Today a backup from the last 0.25 s before a crash of every node cannot be told from the crash itself, and reads go back. A start that finds a node beyond the record
will commit it, whether it was lost or never committed, together with the segments that it has read. If the stop was not clean, versions then skip 1,000 as in a restore. What remains open is a position that moved without a segment:
it can be withheld only until the source answers, which would fail queries during an outage.

## Serving

Segments in serving layout are caches, under `serving/GROUP/BUILD/SHARD`, and no record refers to them. A descriptor names the manifest that it equals, by name, since sequences repeat after a restore, and has its own format number.
One that is missing, damaged or of another format costs a load from the layers. Its later layers are pinned, as a replica's are. A subscription's history is the same kind of pin, so `AFTER version` needs only the versions that nodes now have.

`serving/views/NAME` becomes one record for each group, so that a transaction gets all views of a group at one version.

## Migration

1. Format 1 still goes through today's steps, to format 2. The runner's steps become a list for each format, and the record says which it has reached.
2. Each build becomes a group. No cursors means `Loading` or `Copying` for every mirror, no version means `Replaying`, `repair_causes` gives `Repairing`, and `unpublished` gives `Frozen`. The step writes the catalog's object, one node for each group and one object for each capture.
3. Afterwards, and online, each view with full mirrors moves to its group like any edit, copying only the mirrors that the group lacks.

The archives in `tests/stored_formats` cover layered views, partial mirrors, a blocking error, an unfinished edit, an export and three stores' positions.

## Order of work

Main works after each step, and each has its own migration test.

| Step | Users gain |
|---|---|
| 1. Explicit phases for mirrors and outputs, with one view in each group | A repair of one table no longer restarts another's replay |
| 2. Several views in a group, when they are planned together. Errors and freezes by output | Shared mirrors, and equal positions |
| 3. Fills: add, edit and drop in place | No copy for a new view |
| 4. State in nodes, the catalog as an object, checkpoints in headers | `crossfeed restore` |
| 5. Streams of several shards | Batches that do not lengthen with the cluster |

Step 4 depends only on step 1, and step 5 on none.
