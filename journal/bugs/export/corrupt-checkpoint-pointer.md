# A corrupt `_last_checkpoint` stops all exports (open)

**Found by:** the independent tester of commands, in two of two runs.

**Cause:** `TableLog` decodes the file without handling `msgspec.DecodeError`, which ends the exporter at every start.

No fix was attempted, and it has no test.
