# A new inheritance child under `CREATE INDEX` held its shard for 10 s

A lead of the independent tester of PostgreSQL. Publishing the child waited 5 s for its lock, and ended the session with an
error. The next session waited 5 s more, and only then deferred the table.

Fix: the first attempt waits 0.5 s, and ends the session without an error. The next one publishes the child as it does after
an outage. Cost: a lock of 0.5 to 5 s now causes a reconnection. Other views still wait about 5.5 s for a longer one.
Test: `test_new_child_under_an_index_build_defers_only_its_table`.
