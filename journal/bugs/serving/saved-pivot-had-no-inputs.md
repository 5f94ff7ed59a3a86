# QUERY-3: a saved `PIVOT` was stored as reading nothing

The independent tester of team features saved `PIVOT sales ON ...`. A caller's CTE named `sales` replaced its input, a user who may read `sales` was refused, and `DROP` removed the input.

Cause: inputs are found in the tokens, after `FROM`, `JOIN`, `TABLE` or a comma.

Fix:

- The scan knows the statements whose input follows directly: `PIVOT`, `UNPIVOT`, their synonyms, `DESCRIBE`, `SHOW` and `SUMMARIZE`.
- `CREATE VIEW` compares the scan with the views that the bound query reads, and refuses a query with any other. The bound query cannot replace the scan, which must
  also give the position of each name for the expansion.
- The coordinator scans the stored saved queries again when it plans the catalog, so those of release 0.4.0 get their inputs.

A saved query with `"` in its name, which could be created and not read, works too.

Test: `test_input_without_from_is_recorded_and_cannot_be_shadowed`.
