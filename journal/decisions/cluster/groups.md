# Groups: a shared mirror is a build, and each view has its own phase

This is the coordinator's half of [fills](../engine/groups-fill-in-place.md), and replaces most of [the design of format 3](../storage/format-3.md).

## Problem

Twenty views took 21 times the state of one, and a fact table disagreed with its own rollup in 43 of 200 reads. Views had to share mirrors and commits, without sharing failures.

## Where a table's state lives

A table in repair must hold only its readers, so a group needs more than one cursor for each shard.

| Option | Verdict |
|---|---|
| One cursor for each shard, and the group stops as a whole | Smallest. One locked table would make 200 views stale |
| A phase for each mirror and shard, beside the group's cursors (the first design; commit 739c4f66 has its transitions and property test) | Capture's retention, backfill requests, repair groups, gap rules, initial copies and the access controller all take "a build and its record". Each would be rewritten, and those 1,900 lines hold most of the fixes of lost changes. It also needed a rule for each pair of a partial mirror and a phase |
| A shared mirror is a build of its own, without stages (chosen) | Capture is unchanged but for one line. A view that runs alone is a group of one *mirror set*, which is the record of format 2. So there is one path through the coordinator, and the migration rewrites nothing |

The price is that a set's phase is still inferred from its fields, and that the record repeats a shard's cursor for each table. Only outputs have an explicit phase.

**Equal cursors are not enforced, but follow.** All sets read under one limit: the size of a segment counts all of the group's tables, and the corrected offset is the group's. So where a read ends depends only on where it starts, and sets that are equal stay equal.
One that is behind becomes equal at the end of the log. In a backlog that never ends it would not, and its views would stay stale. The first design had a stop cursor for that, which fails in the same way once the group reads at the limit.

**Whether a view is live is decided from the result, not from the plan.** `advance_outputs` admits views one at a time, the live ones first, and freezes each whose positions differ from those admitted. Whatever made a set differ, such as a held lookup or a repair's minimum offset,
invariant 9 holds without a case for it.

## Other decisions

| Question | Chosen | Rejected |
|---|---|---|
| A view with a partial mirror in a named group | It keeps all of its mirrors as one set, so its lookups stop with it | Stopping the group with the lookup; refusing the configuration |
| A first version | A commit of its own, after the one that made the view exact | In that commit, as before: the catalog's lock would be held through the group's steps, and a blocking error needed an undo |
| A takeover between groups | The successor sets a flag, and waits until the predecessor's next pass has seen it | Taking the other maintainer's lock, as before: two groups that swap views would deadlock |
| Initial copies | A task beside the commit loop | In the loop, as before: a copy of 10M rows would stall the group |
| A new column | A second mirror with the view's columns, copied from the first plus a scan of that column | A mirror of only the column, joined by key: every plan would need rewriting. The union of the columns: views that are added one by one would store O(n²) columns |
| A column that is dropped or no longer read | The mirror is *narrowed*: capture omits the column, and workers store NULL in it | Freezing the mirror, which the first version did. The test of a dropped column then showed five unrelated views stale until a rebuild |
| `served = false` | No build at all. Its readers inline it, and share the equal stages | An output that no gateway loads: it would still write layers |
| A lost object, or `verify --repair` | The whole group is rebuilt | Only the view's mirrors: workers load every relation of a manifest, so one damaged piece would still stop all |
| Gateways | One task applies a commit to all views, and swaps them together. A view that misses a commit is `stale` | A task for each view and a barrier: each skips to its newest record, so they need never meet |
| State in manifest nodes, and the catalog as an object | Not built. The two-phase commit writes an object before each record anyway, and a restore reads the records from those | |

A record has one integer for each live view. Its expressions are in the catalog, and `read_view_snapshot` derives each view's `ViewRecord`. So the export, `verify`, monitoring and the gateways read what they read before.

## Alignment

A read ends at the first segment whose `complete_at` has reached that of the slowest shard. Those times come from probes every 0.5 s, so the slowest source is itself held to its last probe. Letting it run to its end would save that half second, but its
cursor would then be ahead of the time at which the others are cut. It is off by default, because a late source then delays all.

## Figures

Other work kept the machine's load average between 80 and 200 on 32 cores, so no lag was measurable.

| Check | Result |
|---|---|
| `benchmarks/group_pipeline.py`: 20 different views of 1M orders in one group, 300,000 changes | All equal the oracle. The four pinned cores gave the pipeline 0.8 of one, so its lag of 12 s at the median says nothing |
| A fact table against its rollup, seven layered views in one group, under updates | Equal in 200 of 200 reads. Apart, 43 differed |
| The fault test with six views in a group, and four query nodes | Twice it injected no fault, because the lag never fell below 3 s. A step took a worker 0.11 s of CPU and 0.8 s of wall time. Its 189 samples were exact, and all reads had common positions |
| Objects that a gateway reads for one commit of 8 views | 2, where each view made its own 2 requests in turn before `storage/shared_reads.py` |

## Groups by default

Views that read a common view, or one table of a million rows, are related. A view stays in its default group for good, so a view that links two groups joins one and moves no other. A view that has
run alone is rebuilt once from its mirrors. Starting every view as a group of one would avoid that, but would move the main job to a path with a cursor for each table.

| Check before the change | Result |
|---|---|
| Seven layered views without `group`: a fact table against its rollup | Equal in 200 of 200 reads |
| A change that one mirror cannot apply | Stops only its readers. The known issue was older than the isolation of failed views |
| `crossfeed.errors` | Listed the cells of other views' columns. Each plan now names those that it reads |
| A view is added to 5M rows, and edited, at a load average of 130 | The others' maximum lag was 1.3 and 2.2 s in one run, and 1.2 and 1.1 s in another |
| Layered views of format 2, whose source files are deleted | Join one group |
| A fan-out in one view | Stopped the group for 17 s, which led to [slices](sliced-fan-outs.md) |

**Selective views defeated the group.** In `benchmarks/group_lag.py` each of 200 views reads a tenth of its tables, so each chose partial mirrors of its own: 900 mirrors, of which 7 views had loaded after 80 s. A table is now mirrored in full
once its partial mirrors together cost a scan. All 200 then loaded in 25 s. Planning them still takes 0.3 s a view.

With 200 views the workers are the limit, not the coordinator (0.15 cores): two starved workers fell 20 s behind 10,000 changes/s. No idle machine has run it.

## Wrong guesses

- That a build has a record as soon as it is in the catalog. It now joins its group in a later commit, and a rebuild that had copied a damaged mirror was not restarted in that interval. An existing test found it.
- That the builds which leave and those which join can be committed apart. A new view waits while conflicting hot keys cool, and may share a stage with a view that the same change removes. The stage would have left the dataflow, and returned empty.
  Found by reading. The catalog now keeps a removed view until the new ones have joined.
