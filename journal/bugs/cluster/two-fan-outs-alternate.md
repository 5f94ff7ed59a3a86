# Two large fan-outs stopped their group for ever

**Found by:** a reviewer, who read `FanOutSlicer`.

**Symptom:** two small tables of one group are each rewritten, and the second change arrives during the first one's attempt. Every view of the group then stays `stale` with
"a join changes over N rows, so the step is split into slices". With both changes in one transaction, the views were exact after 2 s. Eight gaps of 0.1 to 0.35 s missed the window.
Pausing the workers for a second across the two changes hit it at once.

**Cause:** the slicer remembered only the tables that the *last* attempt had limited. So each attempt sliced one table and limited the other, whose limit failed it.

**Fix:** a table stays among the failed ones until a step succeeds. Each failure then adds a table, so the attempts end.
