# A subquery could not name an outer table that is called like its own column

Found by the independent tester of the core: `EXISTS (... WHERE orders.customer = customer.id)` was refused with
"Cannot extract field".

Cause: the inner column `customer` was taken as the start of `customer.id`, whatever its type.

Fix: as in DuckDB, only a column of a type with fields hides the outer table.

Test: `tests/planner/test_name_resolution.py`.
