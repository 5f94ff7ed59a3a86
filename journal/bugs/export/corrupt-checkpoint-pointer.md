# A corrupt `_last_checkpoint` stops all exports

> Superseded by [A lost commit file silently took an export's readers back](lost-log-files.md).

**Found by:** the independent tester of commands, in two of two runs.

**Cause:** `TableLog` decodes the file without handling `msgspec.DecodeError`, which ends the exporter at every start.

No fix was attempted, and it has no test.
