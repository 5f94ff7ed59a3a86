# ROW-39: a module's command could change a key unseen

The author of the list of promises found it in the manual. A command that declared keys was trusted to change only its
arguments, but a module can open any key.

A command with the flag `module` now starts a scan. The JSON, Bloom and time series modules are excepted, since they write only
their own types, and a scan for each `JSON.SET` would stop the source. Cost: a steady stream of another module's commands keeps the
views `stale`. The test adds the flag to a renamed command, since the repository has no module to load.
Test: `test_unknown_modules_command_may_change_any_key`.

A check with a real module, the vector sets of Redis 8.8, gave the right rows, but showed that a `VADD` started a scan. That module is built into the server
and writes only its own type, so its three write commands are now excepted too.
