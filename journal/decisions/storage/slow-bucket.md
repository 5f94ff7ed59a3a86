# One slow bucket

## Problem

With `extra_buckets`, a version writes to and reads from most buckets, so it waited for the slowest. In [the run at full size](../testing/full-size-run.md), the last worker's write took 0.11 s instead of 0.004, and one starved bucket
stalled the backfill for up to 45 s. Hedging within a bucket cannot help, since it has one endpoint.

## Options

| Option | Result |
|---|---|
| A writer leaves a bucket after a slow write, by choosing other names | Rejected by reasoning. Segments, bundles, manifests and history copies have fixed names, and each process would first have to stall |
| Write under a second name, and refer to the one that finishes first | Rejected by reasoning. A manifest's name is fixed before it is written, since the next version is computed meanwhile |
| Always write to two buckets | Not tried. It doubles the requests, which already keep small buckets half busy |
| **A name has a second bucket, to which a slow or failed request is hedged** | Chosen. No caller changes, and objects that are already stored stay where they are |

A request is hedged after 0.1 s, or four times the median of the process's last 32 if that is longer. Only the winner's own duration counts. Counting the wait too would raise the delay of a capture,
which has only one first bucket, until it never hedged. Only segments, layers, manifests and history copies of up to 2 MiB have a second bucket, because their names never get other contents.
An object is missing only if both buckets say so. Otherwise an outage would look like a loss, and start a repair.

## Measured

`python -m benchmarks.slow_bucket`, three alternating runs on a machine with no idle core. The median of 12 rounds, and the slowest round, in seconds:

| | Not hedged | Hedged |
|---|---|---|
| No slow bucket | 0.26, 0.25, 0.27; 0.49 | 0.22, 0.31, 0.55; 1.54 |
| One of eight stopped 98% of the time | 2.06, 2.07, 2.33; 3.70 | 0.52, 0.48, 0.71; 1.35 |

The third hedged run without a slow bucket was twice as slow. That may be other work on the machine, or hedges that added to an overload. It was not separated.

## Cost

Every deletion goes to two buckets, and a capture lists two. An object that was written before its bucket became slow, or a large one, still waits for it.
