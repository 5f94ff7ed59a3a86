# One deep JSON value of a source could end a worker

**Found by:** a developer, from a lead of SEC-2. 31 JSON expressions were run on 300,000 levels, each in a process of its own. `json_contains` and the cast to
`VARIANT` ended theirs. `json_set`, `json_insert`, `json_replace` and `json_remove` with paths of that depth did not, which settles another lead.

**Cause:** Only the gateway's database had the guard of `json_contains`.

**Fix:** Every database has that macro, so plans are unchanged. A document of over 1,000 levels is an error in its cell. A cast cannot be
replaced by a macro, so the planner wraps the JSON operands of each operator that has a `VARIANT` operand or result. Refusing the type would have stopped valid views.

**Cost:** A call of Python for each vector of `json_contains`, not measured. A document that is deeper than 1,000 levels but fitted the stack is an error now.
The plan of a view that converts JSON to `VARIANT` changes.

**Qualified calls:** `system.json_contains` and `system.main.json_contains` resolved to DuckDB's function instead of the macro. The planner now removes
that function's qualifier, which changes the plan of a view that has one.

**Test:** tests/engine/test_deep_json.py
