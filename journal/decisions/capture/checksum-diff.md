# Finding the rows that differ from a source

Repair after a lost log and `crossfeed verify` both need the rows in which a mirror and a live table differ,
for a small share of a reload's egress. The target was 5% with 0.1% of 10M orders changed.

## Buckets

| Option | Verdict |
|---|---|
| Key ranges, split recursively | Reasoning: random changes touch nearly every large range, and both sides must agree on the order of keys, which collations prevent. |
| Buckets by a hash of the row | Reasoning: saves one hash, but a row that changes between the sum and the fetch moves to a bucket that is not fetched, and looks deleted. |
| Buckets by a hash of the key, sums downloaded | Arithmetic: at best 16 rows a bucket, 0.5 B a row of sums plus 0.75 B of rows, or 2.7%. |
| The same, sums uploaded (chosen) | Only differing buckets leave the source, so they can be smaller. |

Egress as a share of a reload, by rows per bucket. One run each, except three at 8.

| Rows per bucket | PostgreSQL, 10M | Uploaded | MongoDB, 1M | ClickHouse, 1M |
|---|---|---|---|---|
| 4 | 0.46% | 20.7 MB | 0.72% | 1.69% |
| 8 (chosen) | 0.86% | 10.4 MB | 1.07 to 1.10% | 1.69% |
| 16 | 1.65% | 5.2 MB | 1.93% | 1.82% |
| 32 | 3.21% | 2.6 MB | 3.57% | 3.38% |

ClickHouse stops at its poller's 65,536 buckets. Eight keeps the sums at one byte a row. Beyond 500M rows the
buckets grow, so that the sums stay under 512 MB.

Key ranges came back for another reason: one `GROUP BY` over 2 billion rows would hold a snapshot for hours and
spill on the source. They are used where the key's order is known locally. A row that the two sides put in
different ranges only makes two buckets differ, so a wrong guess about order costs egress and no correctness.

## Hashes

The first version hashed every key with MD5, in the sum and again in the fetch. A multiplication for integer
keys changed the PostgreSQL diff of 10M rows as follows (three runs each, one version after the other, on a
busy machine):

| Key hash | Time | Server CPU | Local CPU |
|---|---|---|---|
| MD5 | 27.9 to 28.3 s | 59 to 62 s | 42 s |
| Multiplication | 14.1 to 14.9 s | 31 to 32 s | 18 to 19 s |

A reload takes the server 6 to 7 s, so the diff trades source CPU for egress. MongoDB needs 17 µs a document,
against 3.4 µs for a reload. Neither was tuned further.

PostgreSQL hashes `record_send`, which frames every field and ignores session settings. Text would have needed
two databases to print floats, dates and arrays alike.

MongoDB's `$toHashedIndexKey` is used only on strings
and binary data, because it truncates numbers. For `JSON` columns `$toString` of `$serializeEJSON` looked
sufficient on 8.3, but it printed the double `2.0` as `2`, so two different stored texts would have matched. A
recursive expression of bounded depth replaced it. Its first version nested one `$let` per path element, and a
path of 34 elements exceeded the server's nesting limit.

## Logs of net changes

Wrong first idea: run the same live diff for every store. Valkey, Delta and ClickHouse sessions report net
changes. If a value goes from A to B and back between two checkpoints, a live read may keep B, and nothing
corrects it. So a repair compares with what those sessions' chunks would hold: Valkey's copy of its keys, a
Delta version, and ClickHouse's row hashes of the last poll. The last needs SipHash and RowBinary locally.
`test_diff_does_not_keep_a_value_that_the_log_never_reports` covers it.

A ClickHouse session without stored hashes first downloads all keys and hashes: 11.1 MB, where the rows are
18.1 MB. That is not avoided. ClickHouse has no log to lose, so it happens only if the state is lost.

## Verification under load

| Option | Verdict, by reasoning |
|---|---|
| Look up differing keys in later versions until they match | A hot row may never match. Dropping rows that changed misses a wrong column in a hot row, and a row that alternates between two values looks constant. |
| Read the source as of the view's position | PostgreSQL and Valkey cannot. |
| Drop what the captured log writes, by column (chosen) | Exact for a complete log. Needs the segments before capture deletes them. |

`verify` pins nothing, so it cannot delay garbage collection and needs no connection to a node. It copies the
version, moving to a newer manifest if an object disappears, and copies segments every 0.1 s. A missed segment
repeats that comparison from a newer version, up to three times. On a scan of many hours, a pause of a few
seconds therefore costs the whole scan. A retention hold in capture would remove that.

For net logs, a key that has its other value a fraction f of the time passes one read, and the checkpoints
around it, with a probability of at most f(1 - f)^2, or 0.15, if the samples are independent. Five reads make
that less than 1e-4 for the worst f.

With 2M orders and 6,600 changes/s, three runs in a row reported no difference, in 22, 36 and 43 s, while other
work raised the machine's load average to 100.
