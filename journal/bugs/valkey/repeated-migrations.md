# Repeated slot migrations with kills of capture

A tester saw rows that still differed 7 s after such a load, and did not wait longer. The developer moved the same 100 slots among three primaries every 0.3 to 2.5 s, atomically, by `MIGRATE`
and mixed, under transfers and renames within a slot, and killed capture every 4 to 12 s.

Five runs had 418 migrations and 115 kills. All 3,656 sampled versions had the right row count and sum, and every run ended with exactly the source's rows.
A killed capture takes about 5 s to get its lease again, so consecutive kills gave a reported lag of 14 to 22 s. That explains a difference after 7 s.

Reading the code then showed a narrower case. A key arrives on a node, and is renamed there, and its slot moves on, all within one cut's checks. The key counted as left by an aborted import, since only
a `DEL` advanced that node's stream, so one version lacked its row. Any command that names such a key now advances it.
Test: `test_key_that_is_renamed_between_two_migrations_has_one_row`.
