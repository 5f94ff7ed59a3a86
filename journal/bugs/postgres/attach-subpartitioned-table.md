# ROW-3: attaching a partitioned table loses its rows

The independent PostgreSQL tester attached a table with two loaded partitions. The view never got their rows.

- **Cause.** A leaf that was created with `PARTITION OF` counted as published since its creation, although its parent
  was outside the table then.
- **Fix.** That inference requires that none of the leaf's new ancestors was attached.
- **Cost.** Each such leaf that has rows is read once.
- **Test.** `test_attached_table_brings_the_rows_of_its_own_partitions`.
