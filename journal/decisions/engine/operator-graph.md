# The engine as a graph of operators

> Superseded in part by [Aggregates store no input](streamed-aggregates.md) and [Steps of any size in bounded memory](bounded-steps.md).

Until a986771 one function ran the mirrors and then the stages, and each stage was a join that also knew about
overlays, staged fan-outs and hot keys. A relation had one bit for "committed". Nothing but a join could be added, and
a version could not start before the previous one was durable.

## Exchanges

An operator is a generator: it takes its inputs' deltas, yields the rows that it sends, and returns its delta and its
errors. The question was who decides when workers talk.

| Option | Outcome |
|---|---|
| Each operator runs its own round | Simplest, but a view over four tables would have four rounds for its mirrors where it had one. Rejected on paper |
| The planner assigns operators to rounds | The stored plan would depend on how each operator is implemented. Rejected on paper |
| Run every operator until it yields, then send all pending exchanges in one round | Chosen. No decision depends on data, so all workers have the same rounds |

## Deletes

A delete used to evaluate the stage's conditions and keys again. If a function gives another result than it did
at the insert, as after an upgrade of DuckDB or of its time zone data, the old row stayed for ever.

| Option | Outcome |
|---|---|
| Send a delete for every candidate, and ignore those that match nothing | Does not find a row whose partition key was computed, and a selective filter would send mostly useless deletes |
| Rebuild when DuckDB's version changes | Costs the whole view at every upgrade, and misses changes that have no version |
| Index each stage's output by the ids of every input | The output is on another worker, and workers do not hold the view's own rows |
| Store a *lineage* relation beside the join: the ids of each emitted tuple, and its destination if computed | Chosen. Stages without conditions or computed keys need none |

## Speed

`python benchmarks/workers.py WORKLOAD --workers 2 --rows 3000000`, alternating with 420ae71, on shared cores. The
figures are thousands of changes per CPU-second. The new side also has [late-bound dimensions](late-binding.md) and
[checksums](../storage/local-checksums.md).

| Workload | Before | After |
|---|---|---|
| `freight`, before the [other operators](operators.md) | 472, 451, 493 | 506, 508, 529 |
| `freight` | 583, 571, 494 | 568, 560, 625 |
| `chain` | 449, 531, 409 | 450, 495, 522 |
| `computed`, which has a lineage | 522, 560, 580 | 532, 567, 532 |
| `freight-error-columns`, not alternating | | 477, 499, 567 |

The differences between the two sides are within the noise. The lineage costs space: `computed` stores 109 MB instead
of 98, and its workers' files have 247 to 310 MB instead of 158 to 191. With an [error column](error-cells.md) beside
every column, `freight` is about 12% slower, and those files are 23% larger.
