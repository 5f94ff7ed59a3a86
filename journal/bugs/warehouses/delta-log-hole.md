# STOP-24: a hole in a Delta log looked like its end

The independent tester of the stores killed a log cleanup, and the view stayed `fresh` at an old version. The search for the
head assumed that cleanup deletes the oldest commits first, and `deltalake` deletes in the order of a listing.

The head is now compared with the latest checkpoint at the start of a session, and whenever the previous search is older than
the log's retention or a minute. A hole leads to a repair of that table. An idle poll still takes two requests.
Test: `test_hole_from_an_interrupted_log_cleanup_is_a_gap`.
