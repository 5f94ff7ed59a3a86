# `wait_for` returns without the caller's write just after a Sentinel failover

Found by the independent tester of stores, and separately by that of histories.

**Trigger.** An operator runs `SENTINEL FAILOVER`. A client asks Sentinel for the primary, writes to the new one, calls `crossfeed.wait_for('crm')`, and reads the view.
There is no partition, and capture reaches every server.

**Effect.** `wait_for` returns after about 0.4 s, and the view lacks the write. In the other rounds it takes about 2 s.

**Figures.** It depends on timing: 2 of 11 failovers in one run, and 1 of 12 in another. Without a failover, 12 of 12 calls had the write.

**Promise.** `wait_for` covers "every commit made before this call", and K9.

**Cause,** read from the code. `SingleServer.fetch_head` takes the offset of the former primary, which stays writable for some seconds. `_check_primary` uses the Sentinels' answer
to the *previous* probe, which can precede the call. The missing replica is noticed, but `is_head_sufficient` stays true. The call then returns unless a Sentinel's hello message has raised
that offset since the promotion. While a replica is missing, a head should count only with an answer that was requested after it.

**Fix.** While a replica is missing or over a second late, a head is sufficient only after a new answer of a Sentinel that is not isolated.

**Cost.** During that time a silent Sentinel delays each probe by 2 s, and `wait_for` waits while none answers. **Test.** `test_head_of_the_former_primary_is_not_sufficient_after_a_failover`.
