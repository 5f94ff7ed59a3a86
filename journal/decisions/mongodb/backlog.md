# MongoDB: draining a backlog faster than one cursor

## Problem and roofline

One server thread runs a change stream. The backlog here is 403,400 shipment changes from the load generator, in
transactions of about 20, over 1.6 million documents. Server and client had 10 reserved cores of a machine whose
other cores were busy, and rates varied by 30% between runs.

| One cursor | Thousand events/s | Bytes |
|---|---|---|
| Only the resume token, not decoded (the ceiling) | 62 to 118 | 14 |
| No pipeline, not decoded | 64 | 102 |
| Crossfeed's pipeline, not decoded | 55 to 57 | 30 |
| The connector | 41 to 61 | 30 |

The client took 2.5 µs an event and the server 13 to 16, so the connector was at about 55% of the ceiling.

## Options

Wrong guess: that the pipeline's expressions were the cost, and could be trimmed. In a `perf` profile of the
server they took 19%, and the stream's own fixed stages 58%. Without the first `$match`, the rate was 67,000 to
74,000. A stream on the collection instead of the database raised the ceiling from 62,000-79,000 to 99,000 in
the same runs, but cannot order several tables. Neither can pass one thread's rate. Cursors that divide the keys each scan the
whole oplog.

Chosen: cursors that divide time. The server seeks to a start time, so their work does not overlap. Four
alternating runs, in thousands of events a second:

| Ceiling | 1 cursor | 4 cursors |
|---|---|---|
| 108 | 61 | 123 |
| 118 | 59 | 131 |
| 91 | 49 | 119 |
| 108 | 41 | 107 |

A backlog of 900,000 gave 120,000, so the gain is about 2.2, not 4. The server's CPU per event rose from 13-15
to 18 µs in the quieter runs. The cause of the rest was not found. Egress rises from 29.8 to 32.1 B, because each
cursor's last reply reaches into the next slice.

A cursor that is opened later could reach a restored server. At each switch the old cursor is therefore killed,
and the server's confirmation shows that its process is the same.

## Other changes

| Change | Own gain |
|---|---|
| An idle `getMore` waits in the server | Idle log: 35 to 17 ms of CPU a second in both client and server, and 4.4 to 2.0 kB/s |
| One `getMore` per batch under load (not built) | Decoding a reply costs 1.4 ms plus 0.85 µs an event, so it would save under 2% of a core, and add the fetch to the lag |
| Backfill (unchanged) | 228,000 documents/s with 1 cursor, 426,000 to 500,000 with the default 4, and 730,000 with 8. The server's 3.3 to 5 µs a document is the limit |
