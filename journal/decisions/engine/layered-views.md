# What layered views repeat: filters, unused joins and fan-outs

## Problem

On an idle machine, 200 layered views fell 16 to 26 s behind, and 20 views of 10M orders had a p99 lag of 3.4 s. Their workers used 72 µs for a change, against 6.9 µs in a backlog.
[The fixed cost of a step](fixed-cost-of-a-step.md) was blamed for both. Profiles showed three other causes:

- **The 200 views cost about 35 µs for a change.** Each keeps a tenth of its driving table, but joined all rows, compared them, and only then filtered.
- **The 20 views' p99 is a fan-out.** Every 4 s the test bed changes the tier of 30% of the orders. That is 750,000 joined rows a second for each aggregate by tier, beside 40,000 changes.
- **A view on a wide view kept all of its joins.** `SELECT tier, sum(amount) FROM freight` joined the rates, and so was even aggregated in two levels, by carrier.

The limit for the 200 views: a change reaches 30 views, each of which tests one filter, at 2 ns. Three keep the row, and make about 4 probes and 5 record reads at 20 ns, and write 50 bytes. That is under 1 µs.
For a fan-out it is one probe and two record reads for each order, about 0.1 µs.

## What each change gains

CPU milliseconds of one step in one dataflow, with encoded layers. The variants took turns in one process, on a machine with a load average of about 120 on 32 cores, which about doubles all figures. Each cell is the median and the range.

**A filter on the driving table precedes the joins,** if all stages with the same first join have it. The views of a chain then share the filtered search, and evaluate no filter of their own.

| Changes in a step of the 200 views | Before | After |
|---|---|---|
| 1,000 | 274 (244 to 290) | 193 (163 to 259) |
| 3,000 | 456 (426 to 541) | 353 (332 to 378) |
| 24,000 | 1,189 (1,147 to 1,414) | 785 (705 to 851) |
| 100,000 | 3,947 (3,619 to 4,353) | 1,007 (941 to 1,107) |

The last two rows give the cost of a further change: 36 µs before, and 3 µs after. Only *leading* conjuncts move. A later one could reject a row on which an earlier one fails, and the stored errors would then depend on a choice that changes
whenever a view joins the group. Stages with different filters keep one unfiltered search, which [costs less](shared-work.md) than one for each.

**Unused left joins are removed,** and **a fan-out's left tuples are found and read once.** The 20 views of `benchmarks/group_pipeline.py` on 3M orders:

| Without | 2,000 changes | 50,000 changes | A tier change of 900,000 orders |
|---|---|---|---|
| Nothing | 78 (58 to 93) | 213 (191 to 254) | 578 (519 to 595) |
| The removal of joins | 89 (75 to 124) | 284 (260 to 300) | 905 (821 to 994) |
| Sharing a search of several batches | | | 723 (693 to 821) |
| One read of the rows that the deleted and the added tuples share | | | 594 (561 to 630) |
| Both of the last two | | | 784 (684 to 942) |
| All three | | | 1,223 (1,169 to 1,340) |

The removal also saves 8 of 55 operators and a ninth of the stored rows. It needs a key that is unique across shards, so it does nothing for a sharded dimension. The table's mirror stays: without it, positions, `verify` and the test bed's oracle would each need a rule
for a table that the SQL names and the plan lacks. A computed key keeps its join, since an existing test expects its failure to stop the view.

**A fan-out reads only the columns that it needs.** In the running pipeline, each range's share was one batch, and so took the cached path, which reads the columns of all stages in advance. That was 19% of a worker. The table above has several batches, and
missed it. For 720,000 orders and 2,000 changes, a step fell from 1,068 (827 to 1,391) to 699 (604 to 985).

**A reader groups a layer's pieces by relation once.** Each view had scanned the pieces of all views. That was 7% of the gateway's writer with 3 ranges, grows with the ranges, and is no longer in its profile.

## Tried and dropped

| Option | Gain for the 200 views at 16,000 changes, from 519 (467 to 641) |
|---|---|
| Comparing each input's own delta once, to skip the comparison of tuples where all updates change a column | 495 (438 to 556). It helps only where a step has nothing but updates |
| Caching the columns of the driving rows that a change to a later input finds | None: 522 (481 to 573) |

`argmin` for `min`, `count_nonzero` for `any` and a few skipped casts were kept, and were not measured by themselves.

## The pipeline

[The manual](../../../docs/scaling.md#many-views) has the runs on an idle machine. The p99 of the 20 views fell from 3.4 s to 1.8 and 1.9 s, but old and new did not alternate, and the old run had lost a quarter of its time to the hypervisor.
The 200 views keep up on 4 workers, with a p99 of 3.7 s. On a busy machine the same run gave 4.4 s, and the 20 views, before the last change above, 2.4 s.

**A wrong guess: that saturated workers made the 200 views fall behind.** On 12 workers they still do, as fast as before and on the same 9.4 cores. Workers start the next step at once, so they always look busy. The likely cause, which no profile has confirmed, is the gateway.
It decodes every piece of every commit, however far behind it is, and 12 ranges write about 5,000 pieces in each. Nothing slows the commits for it. Untried: pacing a group's versions by the pieces that its busiest reader must decode, or merging the ranges' small pieces of a relation.

## What stands in the way

A step in which all 30 tables change still costs each range about 2.5 ms for each view on that machine, in 2,400 Python calls. Searches take 33%, comparing updates 17%, expressions 12% and encoding 11%. Compiled kernels are under 5% of a worker's samples, and the interpreter
58%. More workers do not divide this cost, and each adds two pieces for each view to the gateway's. Only one compiled loop for each stage, from slots to encoded bytes, would gain a large factor.

The gateway's writer has a similar cost for each view and version. Decoding and applying pieces is 37% of it, pickling for the readers 16%, and decoding the coordinator's report 20%. Garbage collection, 8% in all, is part of those.

## Other checks of groups

| Check, once each | Result |
|---|---|
| Seven layered views under updates: a fact table against its rollup | Equal in 200 of 200 reads |
| Egress in the eight scenarios of `benchmarks/access_paths.py --mode auto`, against 6cd452d | From 0.2% less to 1.7% more (`selective`, 10.00 against 9.83 MB). The same paths, and all exact |
| `benchmarks/periods.py 30000000` without its shortcut | 14 to 15 s, against 0.017 s |
