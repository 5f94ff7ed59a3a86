# A superseded build removed its successor's confirmation barrier

**Found:** By the independent tester of the core, on the fix of ROW-14: a restarted gateway answered from version 169
after another had from 178.

**Cause:** The barrier was a special value of the view's served rank, which all of its builds set and deleted.

**Fix:** Each build holds a barrier of its own, apart from the rank. A withdrawal at the end of a slow swap cannot
remove it either.

**Cost and limits:** None.

**Test:** `test_superseded_build_leaves_the_barrier_of_its_successor`
