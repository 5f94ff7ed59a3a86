# Registering the batches of hundreds of shards

Supersedes in part: [the control plane](control-plane.md)

**Problem.** Each batch was one object and one etcd transaction, so batches lengthened above 40 shards to keep etcd at 160 transactions a second. [At full size](../testing/where-the-time-goes.md)
a batch took 1.53 s, which was over half of the lag. Leases lengthened too, so a lost capture stopped its shard for up to 9 s.

## What a request costs

One etcd 3.4 member through its JSON gateway, on a machine with a load average of 40. CPU time in ms:

| Request | etcd | Client | etcd, for each key |
|---|---|---|---|
| A read | 1.5 | 0.8 | |
| A compare-and-swap of 700 B | 2.8 | 1.1 | 2.8 |
| 40 of 100 B in one transaction | 8.3 | 1.9 | 0.21 |
| 40 of 700 B | 9.2 | 2.2 | 0.23 |
| 40 of 700 B without the deletions of chunks; also without comparisons | 8.5; 7.0 | 2.2; 1.9 | 0.21; 0.18 |
| 40 of 1,900 B; of 5,000 B | 14; 24 | 3.2; 8.3 | 0.35; 0.6 |

So the request is the cost, and a further key is a twelfth of it. Neither the comparisons nor the deletions are worth removing.

## Options

Requests a second for batches of 0.2 s, at 244 and at 1,000 shards, with four shards on a host. These are counts, not measurements.

| Design | etcd transactions | Object writes | Result |
|---|---|---|---|
| As before, with longer batches | 160; 160 | 160; 160 | Batches of 1.5 and 6.3 s |
| As before, at 0.2 s | 1,220; 5,000 | 1,220; 5,000 | 3.4 and 14 cores of etcd |
| One process, object and transaction for a host's shards | 305; 1,250 | 305; 1,250 | Still grows with the hosts. Garbage collection, restores and takeovers would have to handle objects that several shards share |
| Announce segments to the coordinator, and write the record every 5 s | 49; 200, and 50 reads | 1,220; 5,000 | See below |
| **The coordinator commits the captures' compare-and-swaps together** | 50; 150 | 1,220; 5,000 | Chosen |

Announcements can be fenced: the coordinator reads the writers' numbers after an announcement and before it uses the segment, so a successor's later search of the bucket must find that segment.
But then the bucket's *denial* of an object decides where the log ends. A MinIO node that has just rejoined denies objects, and the successor would write the same sequence number with other
boundaries, which loses changes silently. The log could also be released only every 5 s, and every other reader of a capture's record would see an old one. It saves no transactions.

The chosen design changes no stored format and no step of the order of durability. The coordinator is a proxy without authority: the write has the capture's revision, as before.
The request is also the report, so the coordinator gets no more messages than it did for each batch. **Its price is an object for each shard and batch**, four times the third option's.

## The first version fed an overload

It gave the coordinator 0.5 s, and one conflict failed all 40 keys of a transaction. On a saturated machine with 126 shards, captures spent a fifth of their interpreter time on direct writes. A timeout
caused a direct write, the late request then conflicted, and its 39 neighbours wrote directly too. I had guessed that conflicts were rare, because they need a takeover.

Now a capture waits 5 s, or until the connection closes. A failure is retried through the coordinator for as long as the former batch lasted, which bounds direct writes at the former rate. After a conflict, the coordinator
reads the keys, answers those that already have their value, and commits the others again.

## Leases

| Option for a quick takeover | Result |
|---|---|
| Renew every 0.5 s at any size | 2,000 writes and 5,000 reads a second at 1,000 shards |
| No renewals while the holder is connected to the coordinator | A standby that is not connected would take the lease, hand it over, and take it again |
| **Slow renewals in the shared transactions, and the coordinator tells a standby of 3 s of silence** | Chosen. It is a hint, and is withheld while most shards are silent |

A standby watches its lease, and reads it only when no renewal has arrived in one and a half intervals. A watch alone could not tell a dead holder from a stalled etcd, after which every standby would take over.

The other polls were left: those of the coordinator, the exporter and a gateway are 5 to 20 reads a second each at any size, and query nodes are told of versions. A gateway's confirmation must be a read, since a stream can be late.

## Work that grew with the square of the shards

- Each capture read all records of its source to find [requests for its location](../../../src/crossfeed/cluster/capture/location_requests.py). Now the coordinator reads them for all, and a capture only if it is awaited.
- Each capture merged the tables of all shards whenever a view had a new version. That was 44% of its interpreter time during a start with 244 shards. It now does so when the catalog changes.
- Not fixed: the record of a source without slots has 5 bytes for each of its shards, which makes a key 1.5 times as costly at 300 shards.

## Measurements, and the limit that stays

All are single runs on a shared machine with a load average of 50 to 70, whose host took a quarter or more of the CPU time. So the costs are upper bounds, and the lags only comparable with each other.

`benchmarks/capture_records.py`, with the renewals of leases:

| Shards | Batch (s) | Batches/s | Transactions/s | Coordinator's cores | etcd's cores | Registration p50, p99 (s) |
|---|---|---|---|---|---|---|
| 244 | 0.2 | 1,220 | 49 | 0.56 | 0.61 | 0.03, 0.08 |
| 452 | 0.23 | 2,000 | 61 | Saturated | Saturated | 1.7, 3.6 |
| 1,000 | 0.8 | 1,250 | 57 | 0.95, with 1,000 handshakes | 0.79 | 0.08, 0.55 |

`benchmarks/control_plane.py --shards 126 --workers 2`, alternately:

| Version | etcd: transactions/s, cores | Object writes/s | Versions/s | Lag p50 (s) |
|---|---|---|---|---|
| Before | 238 and 248; 1.0 and 1.1 | 163, 173 | 4.5, 4.9 | 0.80, 0.66 |
| Batches of 0.2 s | 20 to 39; 0.33 to 0.48 | 293 to 519 | 1.0 to 1.9 | 1.64, 1.43, 2.09 |
| Batches limited by the workers, here to 0.63 s | 55; 0.44 | 214 | 4.7 | 0.65 |

**Shorter batches doubled the lag there.** I had counted etcd's and the bucket's requests, and not the workers': each segment costs one about 1.5 ms, and a longer version then has more segments. So the coordinator's reply has its
range count, and all shards write at most 50 batches a second for each range. The upper limit of 1,250 is the coordinator's: about 0.4 ms for each batch, in the interpreter that also runs the versions, of which two thirds is asyncio's
handling of one request and its reply. So batches still lengthen above 250 shards, eight times less than before. To remove that, several processes must share the relay, or a host's shards must share one message.

Neither the full size nor many workers have been measured with this change.

**The takeover's gain is not shown end to end.** In a test with one standby, the hint moves the lease after 3 to 4 s. In `control_plane.py --standbys --kill capture`, the maximum lag was 7 s at 63 shards and 11 s at 126. There, 21 captures
share an interpreter, so their probes also moved leases between healthy holders, and 21 sessions then start at once.
