# The server's time in a backlog and in a large transaction

Supersedes in part: [what limits a backlog](backlog-limits.md)

**Problem.** A stored backlog of 6M updates was served in 17.7 s. The server used 5.2 µs a change, capture 0.8, the workers 1.2, the gateway 1.2 and the compactor 0.6. Capture, workers and gateway
already overlapped: the last range was decoded at 14.2 s. So the server's time comes first, of which 40 s on four copies allow 6.2 µs for each of 25.6M changes.

**All figures are from a machine with a load average of 60 to 230 on 32 cores.** CPU times can be compared, and wall times only show an order. The full size was not run.

## The projection

CPU time of one server process, over TLS, for 368,000 changes of 12 columns of which the first 4 are used. The ranges cover two to eight runs.

| Call | µs a change | Bytes |
|---|---|---|
| Decode and count, which is the limit | 2.4 to 2.6 | |
| Whole messages | 2.7 | 215 |
| A fixed prefix, which can cut a value | 2.6 to 3.0 | 77 |
| Walk the fields in subqueries, as before | 3.6 to 4.1 | 69 |
| One expression that reads two-byte lengths, and otherwise the walk | 3.1 to 3.4 | 69 |
| **One expression that compares each field's header with a constant, and otherwise the walk** | **2.7 to 3.0** | 69 |

The guess was that only a prefix, verified by the client and with a second read after a cut, could reach 2.7 µs. The last row is as fast, exact, and has no state.
It does not apply to a message with a NULL or a value of over 255 bytes up to its last used field, nor after three fields of variable length, since each doubles the expression.

## WAL that is read again

Skipping costs 1.1 ms for each MB of dense WAL, or 0.3 µs a change. A call began 219 MB before its range, which cost it 0.3 s. A second advance moved that to 139 MB, and cost more than it saved.

Restart points are 15 s apart, and under load the slot stays one behind. So every range reads about 1M earlier changes twice, once to skip and once in its call, and the skips follow each other.
At 2,900 B of WAL a change, as with 50M orders, that is 2.5 GB for a range that was limited to 1 GB. Ranges now grow to 4 GB, and the end of a backlog is not divided into less than half a range.
By arithmetic, the skips then read the backlog 2.2 times instead of 3.5. **That was not measured**, since it needs tens of GB of WAL.

Larger ranges made an existing fault likelier: the density of changes varies tenfold between checkpoints, and a range with over 256 MB of results ended polling. A range now returns each call's result by itself, and waits for the caller.

Setting a copy's position by a standby's reply would skip without reading. It was not built, because the call then does the same reading at a higher cost, still in sequence.

## The whole pipeline

Three alternating runs of the stored 6M changes, with two workers. Every view was exact.

| | Served after (s) | Server, µs a change |
|---|---|---|
| Before | 19.5, 21.2, 20.4 | 5.5 to 5.7 |
| After | 15.6, 16.5, 16.5 | 4.4 to 4.6 |

On four copies, 25.6M changes then take the server 29 s. **The steps are now as slow**, at 1.5 µs of wall time a change, or 38 s: one worker reads and collapses a version's whole input, for about half of the step, while the others wait.
`StageInputs` could do that for the next version, or for a large transaction's next step, as it does in a backfill. That is not built.

The first large ranges start together, so the workers were idle for 5 s. Sizes of 40, 60, 80 and 100% filled that gap in the spans, but three runs took 20 to 36 s as the machine's load rose. It was removed as unproven.

## A large transaction

An `UPDATE` of 3M rows took 20 s, beside 40,000 changes/s, and was served 39 s after its commit. The WAL sender spent 42% of its time in `send`, 27% of all in delivering one packet for each message, and 9% in polling for replies.

| For 10M rows, by arithmetic from these runs | Seconds after the commit |
|---|---|
| The stream, at 9 µs a message, of which the other load takes a third | 73 |
| Capture's replay, at 0.85 µs | 8 |
| Workers and gateway, at 1.2 µs each | 15 to 24 |
| Instead of the stream, one SQL call after the commit, at 2.5 µs, before it sends anything | 32 |

**So 45 s cannot be met by any client of this server.** The call would bring about 95 s down to about 60, for a temporary file of 3 GB on a disk whose free space capture cannot see. It is still not built.
No reader can take a part of an open transaction: each sends it from its start.

Decoding the blocks as they arrive could save only the second row. Over a quarter of that row was decompression, which a thread now does for the next piece, and the subtransaction of each message is read only if one was aborted.
