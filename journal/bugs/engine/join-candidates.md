# Joins with range conditions built the product of all key matches

Found by the independent tester of joins: updating ten orders with three left joins on validity periods took over
3 GB, and with inner joins the backfill did.

Cause: deleted tuples are found without expressions, so every period of every table was a candidate. An inner
join's further conditions are in the stage's filter, which ran after all joins.

Fix, in the engine, so that stored plans gain too: after each join, tuples are dropped by the conjuncts of the filter
that can be evaluated, or, for deletes, unless the lineage has a tuple with that prefix. Key matches are tested in
batches, which also ends the lead that one range join exhausts memory in a large step. The same prefix search
replaces the sort that fixed the repeated row of a left join chain, and the argument in `delta_join.py` is rewritten.

Rejected: moving the conjuncts into the joins in the planner, which hides them from the pushdown to the sources.
Failed: batching the probe of the left side, which found the left tuples again for each batch (5 million probes for
100 orders). The changed rows are now grouped by key first.

Cost: an index on the lineage for each conditional join before the last key input, and the early conjuncts are
evaluated twice for the tuples that remain. Time is still that of all key matches of one join.

A calendar joined on a cast waited for the validity periods that were written before it, so their product was stored. It now runs
first if it is joined on its primary key. That is safe, because an error in a left key travels with its row until a later step
drops it. An error in a right key blocks at once, so such a join keeps its written place.

Tests: `tests/engine/joins/test_join_memory.py`. `tests/engine/joins/test_join_enumeration.py` has all chains of three joins with
and without conditions. Random chains alone missed the repeated row on the second release's code, and two of the
enumerated ones show it.
