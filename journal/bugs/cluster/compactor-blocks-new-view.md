# STOP-20: a compactor without the object store blocked every new view

The independent tester of failovers cut one of two compactors off from the object store. Each attempt to copy a donor's mirror
gave that compactor a range again, and failed.

A compactor whose copy fails is now left out for 5 minutes, unless no other is left. Handing only the failed range to another
compactor, as merges do, would reuse the names of a seed's segments while the first write may still take effect, so the whole
attempt is repeated. Test: `test_compactor_that_has_failed_is_left_out_of_the_next_attempt`.
