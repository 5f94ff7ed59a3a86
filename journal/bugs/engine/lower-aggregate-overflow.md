# The lower level of an aggregate overflowed for rows that the join hides

Found by an independent tester of [the two-level aggregates](../../decisions/engine/streamed-aggregates.md#two-levels), by reading the rule.

## Fixed

The rule changes the order of additions and multiplications, and 38 digits were taken to be always enough. With `amount DECIMAL(38,18)`:

| Case | Effect |
|---|---|
| Two facts of 9e19 have no rate, or a rate of 0 or NULL | Their lower sum raised "a sum has more than 38 digits". The view stopped and named no row, although DuckDB never adds them |
| `rate * x * y` with a rate of 0 or NULL, or `x * a * b` with an `x` of 0 or NULL | The product of one side's factors overflowed, which the written order never computes |

| Option | Outcome |
|---|---|
| Apply the rule only to arguments of up to 28 digits | Every `DECIMAL(38,s)` column would pay a fan-out for a new rate. Rejected on paper |
| Sum wider arguments as an `exact_sum`, and cast that after the join (chosen) | 400,000 facts in 40,000 lower groups took 0.17 s of CPU instead of 0.11 s. Narrower arguments have the old plan |

The rule no longer applies if several factors of one side have over 38 digits by their types.

What remains: a joined lower group of over 38 digits blocks the view even if other groups would cancel it. DuckDB's own sum depends on the order of the rows in the same way.

Tests: `test_overflow_that_only_the_lower_level_would_have_does_not_stop_the_view`, and the one after it.

## Open: `verify` and a row's product that overflows

Two levels give the exact sum where `INTEGER * INTEGER` overflows for one row, as the manual says. `verify` runs the written SQL, takes that product as NULL, and reports a difference.
Applying the rule only where the types exclude an overflow would lose it for every product of integers. `test_verification_accepts_a_product_of_38_digits` is expected to fail.

## Open: an error cell in a band's column

A band's bucket is a join key, so an error cell in its column blocks the view even if the join's equality has no match for the row. Before buckets it did not.
Omitting the buckets for columns that can have error cells would remove them from every MongoDB table. The fix is to match such a row by the equalities alone,
as pruning columns do, but the rows are partitioned by their bucket. `test_error_cell_in_a_band_does_not_block_without_a_match` is expected to fail.

## Tried without a find

- 580 random views in groups, with 3,000 versions compared with DuckDB, and those with errors also with the plan that stores its rows: 138 with two levels; overflows, infinities, error cells, fills,
  hot keys, rollbacks and resizes, with batches of a few rows.
- The existing tests of groups and errors, with a step's memory at 2,500 bytes and no threshold for two levels.
- 18 views over `citext`, enums, `char(n)` and plain `numeric` in frames, grouping sets, bands and two levels, against PostgreSQL on a running pipeline with
  `step_memory_bytes = 65536` and a killed worker. One differed only by DuckDB's order of NULL under `DESC`.
- Two levels over `lookup` mirrors: 33 random views through repairs, evictions and moves of the access path.
- The suspicion that an implicit cast under `OR` fails for a delete but not for its insert. DuckDB keeps the written order if an operand can throw, which it knew of all
  ten pairs of types that were tried, at ten positions in batches of up to 400,000 rows. `test_implicit_cast_under_or_fails_in_a_large_batch_too` records that.
- 6,500 expressions over decimals of random widths and scales: the 15,000 results that came from NumPy had DuckDB's bits and types.
- On a running pipeline: the rebuild into two levels as a table grew past a million rows under load, and a dropped column that a shared stage carries for another view.
