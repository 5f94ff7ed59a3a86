# Prototypes for cheaper serving

## Problem

Serving 300 analysts on 2 billion orders extrapolated to 1,200 cores, or $42,100 a month, which was 87% of the whole
deployment. These prototypes chose the designs of the [store](serving-store.md), the [kernel](scan-kernel.md) and
[late binding](../engine/late-binding.md).

## Method

The data is one of 20 hash shards: 100M rows of ten columns over 6.3 years, with 1M Zipf-distributed customers and one
that has 3M rows. A version has 2,490 changes, the shard's share of 50,000 a second. Times are CPU time of one thread,
with all data in memory: the median of three runs, or one or two runs where a variant was slow. Differences under 1.5
times are noise. Answers equalled those of a plain query on flat rows.

The queries are (1) totals by tier, (2) a group-by on day and carrier, (3) a customer's orders, (4) one order,
(5) `sum(amount * rate)` by month and tier, (6) the top 20 gold customers of 90 days, (7) distinct customers and a maximum
by city for 30 days, and (8) a full scan with `LIKE`, `IN` and a product.

## Stores and executors

CPU milliseconds:

| Variant | Apply a version | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|---|
| DuckDB tables, merged at once (27 B a row) | 687 | 819 | 57 | 252 | 5 | 4,650 | 84 | 170 | 1,347 |
| With five versions of tombstones | 12 | 1,697 | 96 | 265 | 9 | 4,991 | 138 | 286 | 1,742 |
| With overlays of 200 rates and one tier | | 2,851 | 128 | 319 | 9 | 6,782 | 102 | 134 | 1,684 |
| The same with 1,000 tiers | | 5,149 | 181 | 285 | 8 | 8,382 | 203 | 205 | 1,743 |
| DuckDB with enums and no deletes (19 B) | | 774 | 46 | 233 | 4 | 3,639 | 74 | 121 | 2,131 |
| The same, with Numba functions for the bitmap and dimensions | | 1,217 | 88 | 298 | 7 | 4,029 | 79 | 123 | 1,798 |
| Parquet, no deletes (13 B) | | 1,397 | 95 | 639 | 28 | 4,015 | 119 | 139 | 1,290 |
| DuckLake | 1,077 | 1,317 | 106 | 776 | 24 | 4,605 | 178 | 212 | 2,009 |
| Vortex, no deletes | | 1,157 | 185 | 2,229 | 226 | 6,258 | 131 | 194 | 822 |
| Lance without an index, scanned before any delete | 936 | 17,595 | 1,076 | 1,356 | 1,373 | 26,496 | | | |
| chdb with `FINAL` | 17 | 6,538 | 248 | 116 | 9 | 11,310 | 6,794 | 469 | 7,959 |
| chdb with patch parts | 447 | 2,698 | 209 | 76 | 38 | 7,172 | 224 | 157 | 2,910 |
| Segments, as an Arrow stream into DuckDB | 2.5 | 1,698 | 64 | | | 5,639 | 152 | 166 | 3,048 |
| Segments, as a table function of DuckDB | 2.5 | 1,032 | 73 | | | 4,247 | 104 | 160 | 1,490 |
| **Segments, indexes and a precompiled kernel** | 2.5 | 284 | 10 | 4 | 3 | 522 | 29 | 33 | 255 |
| Segments, and a kernel compiled for each shape in 0.4 to 0.6 s | 2.5 | 223 | 7 | | | 277 to 399 | 22 to 50 | | 102 to 199 |

A change cost segments 1.0 µs, without decoding layers or encoding strings. It cost DuckDB's tables 4.9 µs as a tombstone,
and 276 µs when merged. Compaction took 45 ns a row against 1,500.

- **Roofline.** One core reads 27 GB/s, and each of eight 11 GB/s. So query 1 needs 0.3 to 0.7 ns a row. Memory's
  capacity limits earlier: 37 B a row, or an estimated 45 B with string ids, is 90 GB for a replica.
- **Lookups.** A posting list by customer took 4 B and 19 ns a row. Query 3 for the largest customer took 11 ms from the
  end of its list, and 1.8 s when it fetched every row.
- **Late binding** raised a row from 1.6 to 2.4 ns. With uniform references it took 3.0 ns for a dimension of 1M rows, and
  6 to 7 ns from 10M on. Copying 1M tiers for a new version took 0.05 ms.

These ways to run query 1 lost, in nanoseconds a row:

| Attempt | Result | On flat rows |
|---|---|---|
| An Arrow dictionary of 1M entries, in DuckDB | 37 to 48 | 10 |
| The same in DataFusion, on 2M rows and unchecked | 800 | 14 |
| Polars | | 11 |
| A join for the tier, in DuckDB | 50 | |
| `get_bit` on a variable with the delete mask | 400 | |
| A list variable with 1M tiers | Did not finish | |

Reading before-images from DuckDB took 1.8 s a version. No existing server was an option: neither Debian nor conda-forge
packages StarRocks, Doris, Pinot, Druid or Citus, and Trino stores nothing. ClickHouse's distributed inserts are not
atomic, so one version needs `FINAL` or signed rows, and even without deletes query 1 took it 1.2 s.

The old design's busy cores at 2 billion rows were estimated as 114 for queries 1 to 4, 29 for casting `timestamptz` to a
date (72 ns a row, against 10 after grouping into 15-minute buckets), 41 for merges or 90 for tombstones, and 92 for the
fixed costs of 1,200 processes. Pending overlays added 200 to 430. Hence few, large nodes.

## Maintained aggregates

Each state was kept in DuckDB, from a signed log of changes. CPU milliseconds:

| State | Groups | Build | Apply a version | Query when current; 15; 200 versions old | Tier change of 3M rows | New rate card |
|---|---|---|---|---|---|---|
| Query 1's result | 5 | 1,266 | 1.6 | 1; 4; 17 | 26 | None |
| Query 5's result | 385 | 4,475 | 2.7 | 2; 7; 45 | 151 | A full scan |
| Query 1, also grouped by the filter's `amount` | 4.3M | 12,829 | 2.4 | 50; 40; 146 | 742 | None |
| The same by `floor(amount)` | 50,000 | 2,555 | 2.4 | 3; 7; 63 | 71 | None |
| Query 2, with the rate applied last | 463,000 | 2,140 | 2.0 | 6; 5; 21 | None | 2 |
| Query 5 by status and carrier, with the rate applied last | 534,000 | 4,421 | 2.9 | 21; 20; 96 | 237 | 2 |

A tier change also had to fetch its rows, in 0.3 to 0.7 s. Caching by segment failed, because 15 versions touch 88% of the
segments. Grouping by day failed for queries 6 to 8, which then have 44 to 100 groups for 100 rows.

## The fair mix, and the result

Published traces of Redshift report that 62 to 80% of queries are exact repeats, and Snowflake's that most partitions are
pruned. Of the 646 Tableau queries in CWI's Public BI benchmark, 96% aggregate one table: 72% with only sums, counts and
averages, 13% with a minimum or maximum, and 11% with a distinct count. The fair mix follows those shares. Its shares
of new literals, lookups and time ranges are assumptions, under which a query reads 14% of the rows on average.

| Design | CPU-seconds for 3,500 aggregates of the mix | Estimated busy cores at 2 billion rows |
|---|---|---|
| DuckDB on large nodes, with cheap date casts and no overlays | 702 | 112 |
| Segments and DuckDB, with maintained aggregates | 443, derived | 46 |
| **Segments and the kernel** | 151, and 58 for medians | 23 |
| With maintained aggregates (425 MB) | 90, and 58 | 17 |
| With their filters in the key (500 MB) | 78, and 58 | 16 |

That suggested 96 cores in three replicas. Maintained aggregates would save a further quarter of the busy cores, but
memory would still set the size, so they were not built.
