# ROW-12: one schema's views never learned an enum value

The independent tester of migrations gave two schemas equal enums, and added a value to each in turn. After the first,
the update of a view that read both replaced the type by value, so also in the other schema's mirror. Capture took each
column's type from the last build, saw the second schema's value as known, and never had the other builds updated.

- A mirror's column now takes its type only from its own table.
- `merge_columns` keeps the enum with the fewest values. That also makes capture wait for builds that an earlier release
  left behind, so they are corrected at the first start.
- An output is updated in place only if all columns of its type changed alike. Otherwise its origin is unknown, and the
  build is replaced. Tracking the origin in the plan would need a new stored field that old plans lack.

Cost: that rebuild, with a comparison of one table. Tests: the first three in `test_type_changes.py`.
