# Faults on separate machines

> Superseded in part by [one paused node of MinIO](../storage/paused-node.md).

## Problem

One machine cannot lose power or skew a clock, and its object store shares idle cores with everything else.
The set-up is in docs/internals/fault-tests.md, and later runs are in journal/decisions/testing/audit.md. This is the first 20-minute run, on commit
37a7302, at 40,000 changes/s with four one-core MinIO nodes. All 33 samples were exact, also through two power
losses of the whole pipeline. The faults below cost only time.

For such a power loss, the roles and each etcd and MinIO node were first cut off from one another. All then lost
their unsynced writes within 3.5 s, so none could react to another's failure.

## Hedged requests kept the store overloaded

After the first whole power loss, the views were fresh again only after about 165 s. MinIO was at 100% CPU with
up to 2,400 connections a node, answered 429, and its nodes missed each other's pings. Every worker and gateway
was loading. Each read that took over 0.5 s was sent again, up to five times, and given up after 15 s, which
restarted the whole load. The abandoned requests went on.

| Option | Verdict |
|---|---|
| Cancel the losing requests | Not tried. A write cancelled while it replaces its own duplicate might damage an acknowledged object |
| An adaptive limit on concurrency | Not tried. A step's small reads would queue behind a standby's load |
| A budget for hedges, refunded when a hedge wins; a read waits while any other succeeds | Chosen. A dead endpoint is still bypassed at once, because those hedges win |

With only that change, and more rows, the second power loss took 88 s. The maximum lag fell from 118 s to 65 s.
The rest is the time to load every copy from the store, so it grows with the data: 149 s at about 18 million orders.

## One paused MinIO node stopped all writes

A 90 s pause gave a reported lag of 126 s. On one machine it had been 16 s, so `MINIO_CONN_USER_TIMEOUT=3s` had
seemed enough. A probe showed that reads and 1-byte writes went on, and 300 kB writes hung for the whole pause. The
likely cause is that a paused node's kernel still acknowledges whatever fits its 4 MB receive buffer, so the TCP
timeout never starts. Smaller buffers behaved as that predicts:

| `MINIO_RECV_BUF_SIZE` | Pause (s) | The probe's writes hung for (s) | Reported lag (s) |
|---|---|---|---|
| Default | 90 | 90 | 126 |
| 65,536 | 55 | 25 | 50 |
| 32,768 | 45 | 10 | 35 |

The last is now in the manual. It limits a connection to about 64 kB per round trip. Steady lag stayed at 1 to 2 s.

The pipeline needs about 25 s longer than MinIO to resume. Three causes showed in the logs:

- Reads of single committed objects hung, probably on MinIO's lock for their name. A write is now hedged once, not
  four times. Its gain was not measured alone.
- Captures give up a write after 16 s and hand over. The successor then reads its state from the degraded store.
- A worker that waits for the store counts as a straggler. Its ranges move away and back, which adds two loads.

The last two were fixed later (journal/decisions/cluster/takeovers.md).

## The transient 404

An earlier run saw one 404 for a committed object after a one-way partition of MinIO. Two more such partitions,
one with a probe that read each new object through the affected node, did not reproduce it. This MinIO build is known
to answer 404 when a node lacks a read quorum, and the client took one 404 among five failures as proof. It now
needs three. A false 404 costs a reload, never a wrong answer.

## Showing that recovery reads only what was not durable

The sources' proxies count bytes. Before the first fault a change costs a steady number of bytes, so the excess
between two faults is what was read twice. It is accurate to about 3 MB, against 8.5 MB of log a second. A period
that ends behind passes its bytes to the next: -230 MB and then +249 MB in the first run. In the second run only three
faults exceeded 3.3 MB, and each hit a capture: 3.5, 11.5 and 37 MB. The last two are 1.4 and 4.4 s of log.
