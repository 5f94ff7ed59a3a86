# A former inheritance child stayed in the publication

The independent tester of PostgreSQL removed a child with `NO INHERIT`, and later dropped its key. Its updates then failed for as
long as capture's session lasted, because only a new session removed tables that no view reads.

Fix: capture removes the child from a publication that it owns as soon as it sees it leave. The next checkpoint follows that
removal, so the child's last changes do not count as those of an unknown partition.

Cost: the shard waits up to 5 s for the child's lock. After that, the child stays until the next session.
Test: `test_former_child_leaves_the_publication_unless_it_is_captured`.
