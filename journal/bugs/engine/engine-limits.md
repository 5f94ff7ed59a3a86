# Valid views met three internal limits of the engine

Found by the independent engine tester.

| Trigger | Cause | Fix |
|---|---|---|
| 52 nested unions | Each level multiplied the row id by its number of inputs | The factor is the total number of branches so far, which the plan stores. A stored plan keeps its keys, and is rebuilt if its factor is over 65,536 |
| A sum from -6e9 to 6e9 in `DECIMAL(38,28)` | A step's difference, and each worker's part, had the sum's type | Differences have 76 digits, and only the stored sum must fit |
| An excluded error beyond column 62 | Those columns share one bit, so a NULL among them counted as an error | The stored cause lists their indexes |

More mask columns were rejected for the last, since they would change the layout of stored stages.

Cost: workers exchange 32 bytes instead of 16 for each changed sum.

Tests: `tests/engine/test_expression_failures.py`.
