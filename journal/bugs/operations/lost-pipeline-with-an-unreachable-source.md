# `drop` of a lost pipeline stopped at the first unreachable source

**Found by:** the independent tester of disks and commands.

**Symptom:** The reachable sources kept their slots.

**Cause:** Only the drop of a recorded pipeline collected its failures.

**Fix:** Both do. The released slots were the proof that the lost pipeline belongs to this file, so `drop` first stores an object by which the next attempt recognizes it.

**Test:** `test_drop_of_a_lost_pipeline_releases_the_reachable_sources_first`
