# `verify --repair` waited for good, and skipped the later views

Found by the independent tester of operations, with a view whose rebuilt rows had a cell error. The command waited for a publication that the error
blocked, and any failure for one view ended the run.

It now reports the error of a successor whose comparisons have ended, and goes on with the next view after any failure. The frozen view's status names
that error too. The first attempt required that the successor had been repaired, and missed one that an upgrade loads from the source.
 
The same run showed a build that the upgrade had marked as outdated staying `fresh` with its wrong rows, while an error blocked its successor. It now stops with that
error (`test_outdated_build_stops_while_an_error_blocks_its_successor`).

Test: `test_repair_that_an_error_blocks_is_reported_and_later_views_are_compared`.
