# Many new references to one key made a step quadratic

**Problem.** On the `lookup` path, one `UPDATE` that moved 300,000 orders to one customer delayed the view by 92 s. 95% of the profile was in
`KeyCoverage.find_missing_keys`, which probed the orders' index once for each added row, for a reference from before the step. Each probe then skipped
all 300,000 new entries of that key.

The index already had a guard for this, but it counted only freed slots, and answered with a purge. A purge cannot drop rows that are alive in another state.

**Two causes, two fixes.**

| Cause | Where else it occurs | Fix |
|---|---|---|
| The kernel skips a hash's rejected entries again for each repetition of that hash | Any probe that accepts only some states: deleted left rows against added right rows of one key, or the reverse, which gives no output that would pay for the work | The kernel counts all skipped entries. Past 32 for each hash, the probe starts again with distinct hashes and expands the result. This replaces the purge |
| `has_match` evaluates the semijoin's predicate on a key's stored rows, for each repetition of the key | Stored rows that fail the predicate: 2,000 of them and 2,000 new references took 5.2 million evaluations | `KeyCoverage` searches each distinct key once |

Deduplicating only in `KeyCoverage`, as first proposed, leaves the first cause in the joins. Always deduplicating in the index would add a sort to every probe.

| One key's new rows, each probed against the state before the step | Before | After |
|---|---|---|
| 30,000 | 2.5 s | 4 ms |
| 100,000 | 29.7 s | 13 ms |

End to end, with a million orders and a million customers in PostgreSQL, `access = "lookup"` and two workers on four shared cores, an `UPDATE` that moves 300,000
orders to an unreferenced customer was served 0.69, 0.81 and 0.91 s after its commit. Release 0.3.0 took 134 s in one run, beside other tests. The rows were exact in both.

Uniform probes of 2 million rows took at best 166 ns a key before and 175 ns after, in 15 runs each on a busy machine, whose runs varied by far more.

**Not quadratic by mistake.** The other callers of `has_match` pass distinct keys, or have a condition that depends on both rows. Those test every pair of a key, which is the known cost of
joins with further conditions.

**Tests:** `tests/columnar/test_repeated_probes.py`, `test_new_references_to_one_key_test_its_stored_rows_once`
