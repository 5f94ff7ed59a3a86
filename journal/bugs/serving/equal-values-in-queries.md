# A zero lost its sign, and a chain began without a transaction

**Found by:** the gateway's developer, with two new seeded generators. One queries a view whose values compare as equal and differ in
text: signed zeros, `1 month` and `30 days`, and numerics of several scales. The other keeps prepared statements and cursors across
settings, savepoints and transactions. The comparison's tolerance for floats had hidden the sign of a zero, and no longer does.

**Symptom:** 15 of 1,200 queries differed. `greatest` and `least` of a `real` or an array returned 0 for -0. `DISTINCT ON (x) id, x` returned one
row's `id` with another's zero. `COMMIT AND CHAIN` outside a transaction began one, where PostgreSQL fails.

**Cause:** DuckDB keeps a `FLOAT` or a list in a sort key, which has one zero, and reads an output that equals a key from the group.

**Fix:** An extremum of those types is picked by its position. A key with equal variants is wrapped so that it differs from the output,
and a `real` passes through `DISTINCT ON` as a `DOUBLE`. `AND CHAIN` needs a transaction.

**Arrays:** An array of floats passes through `DISTINCT ON`, `min`, `max`, `any_value` and a scalar subquery as text, which keeps the sign.
Test: `test_zero_in_an_array_keeps_its_sign`.

**Sums:** PostgreSQL's sum of floats is -0 if all values are. A second aggregate, `bool_and(signbit(x))`, restores that, and the scan kernel
computes it. Every sum of floats pays. On 5 million rows of a busy machine, the medians of nine runs went from 22 to 26 ms for 10 groups,
from 26 to 56 ms for the top 10 of 500,000 groups, and from 4 to 13 ms for a range of 1,000 rows. Neither the pruning of top groups nor the final
projection in Arrow knows the new expression. Test: `test_sum_of_negative_zeros_keeps_its_sign`.

**Left as it is:**

- PostgreSQL's `RESET ALL` skips a setting after `SET LOCAL ... TO DEFAULT`, so the session's value returns at `COMMIT`. The gateway resets it.

**Test:** `test_zero_keeps_its_sign_in_extrema_and_distinct_on`, `test_chain_needs_a_transaction`,
`test_random_queries_over_equal_values_that_differ_in_text`, `test_random_sessions`
