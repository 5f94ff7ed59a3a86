# `verify` skips a stored row that fails the pre-filter

> Superseded by [`verify` skipped a stored row that fails the pre-filter](stored-row-fails-the-prefilter.md).

**Found by:** the developer of the engine, from a tester's suspicion about unreferenced rows. Those are compared, since the `prefilter` path uses no semijoin.

**How it shows:** A mirror keeps a row that has ceased to pass its predicate, until it is evicted. The source is read with the predicate, so a wrong value in that row is
not reported. By the code, a partial update that lets the row pass keeps the stored value. That second step was not run.

**Not fixed.** Reading without the predicate would fetch every row that the pre-filter saves. Reporting all such rows would report correct mirrors.
Looking the row up when it passes again would change the resolve step of every partial mirror, for a case that takes a write which the log lacks.

**Test:** `test_wrong_value_in_a_prefiltered_mirror_is_reported`, whose second case is expected to fail.
