# An error in a partition key was hidden if the key was only a condition

Found by `test_changed_functions.py` with `CROSSFEED_TEST_SEED=48113`, where a row outlived its inputs after a resize.

Take `o JOIN s ON s.ref = o.id JOIN r ON r.id = s.x AND r.ref = o.id`, with a large `r`. The left side is partitioned by `o.id`, so `r` was partitioned by `ref`.
A join's key has columns of one input, so the planner probed by `r.id = s.x`, and tested `r.ref = o.id` as a condition. That saved a stage, and is right
while the condition is true only within a partition. But an error cell in `r.ref` makes it unknown, and puts the row in any partition:

| The row is with | Result |
|---|---|
| Another worker | No match and no error. The view was published without the row, or with padding |
| The same worker | An error. After a resize, correcting the cell left that row stored, or deleted one that was not |

Now an equality that places rows is always in the join's key, which takes one more local stage for such a join. Of 900 random views, one had this plan.
A stored plan of this shape is `stale` until it is rebuilt. On a pipeline with two workers, the earlier plan was `fresh` with 199 of 200 rows.

Blocking at every error in a partition key was rejected. It needs no stage, but a match still depends on the ranges, and so does the second fault.
