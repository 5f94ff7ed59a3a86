# A column that was dropped and added again elsewhere shifted the captured ones

`ALTER TABLE t DROP a, ADD a int FIRST`, after `a` had itself been added, gave wrong rows and no gap. The new layout was stored only if it differed from the old one, and
its columns are a dictionary, whose equality ignores order. All columns had one type, so the check against the table map passed too.

The listed statements passed their tests one by one. The test of random DDL found this within 50 statements, on its first run. The layout is now replaced
whenever the statement has edited it.

Two more cases came from rereading the code. A layout from MySQL 9.6 omitted the foreign keys, so cascades would have been missed after a restart with
`innodb_native_foreign_keys`, or a failover to an older server. And a new unique index could become the key of a table without a primary key, unnoticed by the log.
