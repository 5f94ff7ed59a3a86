# ROW-13: a retyped column kept its old plan

The independent tester of migrations changed `varchar` to `citext` and to an enum. Both are `VARCHAR` in storage, so the
build was only marked as outdated, and published versions with the old comparisons until its successor was ready.

Any change of a source type other than a new enum value now freezes the build, as a change of the stored type does.
Capture already gave no checkpoint before that decision.

Cost: the view is `stale` until it is rebuilt, and the table is compared.
Failed attempt: plans of 0.1.0 have no source types, so they all counted as retyped, and their tables were read again.
The upgrade now records the types itself, and marks those builds as outdated. Test: `test_build_stops_once_a_column_has_another_meaning`.
