# MongoDB: what the change stream sends, and how it is decoded

## Problem

Egress is billed, one server thread runs a change stream, and collections have no post-images by default. So
the stream must carry deltas of the declared fields only, and still give exact rows.

## Projection in the server

The pipeline asks `updatedFields` for each declared path and each of its ancestors by name, and turns a
removal or an array truncation into an assignment of null. The client then sees one shape, "this node has this
new value", and descends from it as it does from a whole document. An update with no such entry is dropped.

Measured with 60,000 events of each kind, documents of about 950 B, five fields, zstd on, three alternating
runs, on a machine shared with other work. Thousands of events/s, then bytes per event:

| Pipeline | Insert | Update of a declared field | Other update |
|---|---|---|---|
| None | 42-50, 487 B | 71-78, 15 B | 75-103, 11 B |
| None, with `showExpandedEvents` | 47-50, 487 B | 67-70, 15 B | 70-110, 11 B |
| Resume token only (useless; a bound) | 73-82, 9 B | 65-68, 7 B | 67-92, 7 B |
| Chosen | 59-68, 31 B | 50-57, 13 B | 39-56, 0 B |

The chosen pipeline's first insert run gave 26, because it included numba's start-up (1.3 s).

The filter is a trade: it costs 30 to 45% of the update ceiling, and gains only 2 to 11 B on these updates, which
change one integer. Reasoning: real updates of undeclared fields carry text and arrays, and their cost without
the filter is unbounded. `showExpandedEvents` costs little, and is needed for `disambiguatedPaths` and for
collection UUIDs.

## Decoding

One numba function finds named fields in a vector of documents, and returns a type code and an offset for each.
Nesting, event headers and cursor replies all reuse it from Python, once per path node instead of once per
row. Conversion is numpy. The client spends 1.2 to 1.7 µs per event, decompression included, against 15 to
20 µs of elapsed time in the server, so a prefetch thread was not built.

Rare values go through a scalar function that defines the conversion rules. A property test checks that the
vectorized readers agree with it.

## Values that the event does not give

A change below a `JSON` column needs a read. Options, by reasoning:

- `updateLookup` reads at an unknown later time, so it is wrong.
- A read as of each event's time is exact, but takes a query per cluster time and fails for good once the event
  is older than the 300 s history.
- Chosen: a read as of the next checkpoint. Consumers see only checkpoints, so this is as exact, with one query
  per batch. When the history is gone, the keys stay pending and no checkpoint is given until a later read
  succeeds. An outage therefore heals by itself. A log that is permanently more than 300 s late does not.

The same mechanism handles a value that does not fit its column. The log is immutable, so raising at that event
would fail every restart. Instead the error is raised only if the document is still invalid now.

## How strong the tests are

The fuzz test compares the replica with a snapshot read at every checkpoint. Four defects were put in on
purpose, and each failed the suite: no array truncation for index paths, none for JSON paths, no
`disambiguatedPaths`, and the inclusive rule for the token's time.
