# MySQL and Iceberg: cases from other tools' bug reports

> Superseded in part by [the unlogged TRUNCATE](unlogged-truncate.md).

The cases ran on MySQL 8.4, MariaDB 10.11 and a SQL catalog, through the connector interface unless they name a pipeline. Each find has a control without the trigger, which passed.
A report gave the topic of a case; it is not always the same bug.

## Finds

| Started from | Trigger | Result | Fix |
|---|---|---|---|
| Maxwell 452, 468 and 854: its stored schema differs from the server's | DDL under `sql_log_bin = 0` that keeps the types of the table map, also on a standby before a failover | The layout in the resume token stayed for good. A moved column or reordered enum gave wrong rows | The layouts are compared with the catalog at a session's start and every 10 s. That alone left wrong rows for 10 s, so every checkpoint after a table's rows now waits for a comparison too. It costs one query of `information_schema` for each batch with changes |
| Reading `layouts.py` | Unlogged DDL that widens or drops the primary key, or after which the table is locked | Only columns were compared, and a reading that failed counted as equal. So rows were missing for good, or a checkpoint covered a wrong one | The declared key is compared too, and a failed reading holds the checkpoint. With a logged `ALTER` after every tenth update, 22 to 24 of 24 batches still had one |
| Debezium pull 201: enum numbers without a label | The same, with a new member | `ArrowIndexError`, or a set without that member | A layout mismatch, so a gap at once |
| Canal 2785, Flink CDC 68, Debezium pull 7211: hidden columns | A generated invisible primary key, `show_gipk_in_create_table_and_information_schema = OFF`, and a unique index | A gap at each write. With a functional index too, all columns were shifted | The session sets that variable to `ON` |
| Reading `statements.py` | MariaDB's `binlog_alter_two_phase`, and `DROP a, ADD a int, ADD UNIQUE (b)` that fails | The statement is logged at its start and at its rollback. It was applied, and shifted the columns | The GTID event's flags mark such a statement, and it is a gap if it edits columns |
| gh-ost 909: lost rows with binary keys | MariaDB, a `char` key in a `nopad` collation, with a tab or a NUL | The backfill had 21 of 27 rows: the index pads with spaces, and a comparison does not | Such a table is one range if a key has anything but printable ASCII |
| The same | MySQL, and the key `2021-02-30` as a chunk's bound | `Incorrect DATE value`, as a transient error | The session has `ALLOW_INVALID_DATES` |
| A pipeline with pre-filters | `name = 'x' COLLATE "C"`, where only `name` has a collation. Also in PostgreSQL | The comparison still ignored case, since an expression without a source type was not rewritten | A term records `COLLATE "C"`, which overrides another operand's collation. Planner version 3 rebuilds such views |
| Cuts during background receiving | Another thread closes a TLS session | Python's `shutdown` ends decryption, so the reader parsed ciphertext and reported a gap | Bytes received after `close` has begun are discarded |
| Trino pull 27837: default values | An Iceberg default of a nanosecond timestamp, list, map or struct | PyIceberg's `TypeError` left the session, for all tables | An error of that table. It still cannot be read |

Holding the checkpoint at each new id of a table map would need no query. But ids also change at each eviction from the table cache, and the hold would last until the head of a backlog. That was not built.

## Without a find

| Started from | Cases |
|---|---|
| gh-ost 909 | Chunk bounds on `varbinary`, `uuid`, zero dates, and `char` or `varchar` in five other collations, with control characters and expansions |
| Reading `filters.py` | Pre-filters on `uuid`, `zerofill`, `decimal(20,0) unsigned`, `decimal(38,30)`, `bit(1)`, enums in `latin1` or with digits or number 0, `timestamp(6)` and `ascii`, under a global time zone of +05:30 and `PAD_CHAR_TO_FULL_LENGTH` |
| Reading `filters.py` | A pipeline with filters on zero dates under `null_on_error`, unsigned values, decimals, enums and timestamps, through a purged log and `verify`. It ran with the default access and with `prefilter`, under which the decimal condition was not pushed. A column was added, moved, retyped or dropped between filtered chunks |
| Reading `packets.py` | 16 streams without TLS that were killed or closed at random times in a backlog of 100 MB |
| Reading `statements.py` | Followed DDL that copies a table with invalid dates, an invalid enum and an auto-increment of 0, in four SQL modes |
| Reading `catalog.py` | A cascade into the base of a stored generated column. Both servers refuse the definition |
| DuckDB Iceberg 624, 491 and pull 1217 | 49,995 equality deletes, a second delete file by NULL, and a delete file with further columns |
| ClickHouse 111664, Trino pull 27380 | Swapped column names; an equality delete after the partition column was dropped; promotion of `float`, `decimal` and `date` |
| Trino 11338 and pull 24816 | INT96 and millisecond timestamps from year 1 to 9999; names with a dot or a space, written and imported |
| Trino pull 27837 | `initial-default` of 14 primitive types |
| Reading `manifests.py` | A repeated text key beyond the 16 characters of its bounds. PyIceberg itself cannot write a bound that ends in U+D7FF |

Read but not run, since tests or the code cover them: gh-ost 629 (purged log), 854 (statement format), 1030 (late commit) and 1366 (files over 4 GiB),
python-mysql-replication 280 (inline JSON values), StarRocks 73901 (equality deletes across partitions).
