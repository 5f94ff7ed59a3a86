# DATA-22: a version had half of a commit to several Iceberg tables

The review of known faults listed it as A12, from the manual. Capture loaded one table after another, so a commit between two loads was in only one of them.

A SQL catalog is now read by one query, which also saves requests. A REST catalog has no such request, so a changed reading is repeated until two agree. The tables are loaded concurrently to keep that window short.

Repeating without a limit would stop every view while any table changes often. After ten repetitions the poll goes on, and only the views that join a changing table wait, as for ClickHouse.
Each commit costs at least one more reading of a REST catalog with several tables.

Tests: `tests/sources/iceberg/test_catalog_readings.py`.
