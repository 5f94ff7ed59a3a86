# A view whose SQL is now refused kept publishing wrong rows

Found by the engine's developer, while checking the upgrade: a stored view with an aggregate of only outer columns is due
for a rebuild, but the planner refuses it. The planning error was shown only for frozen builds, so the view stayed `fresh`.

Fix: a build with an outdated plan is frozen if the sources describe all of its tables and the planner still raises a
`ConfigError`. The error's type alone does not suffice, since a wrong password is a `ConfigError` too. Cost: such a view
is `stale` until it is edited.

Test: `test_outdated_plan_stops_only_if_its_sql_is_refused`.
