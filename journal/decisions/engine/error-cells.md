# Errors as values in the engine

One value that did not fit its column, or one expression that failed, used to stop the step. The log behind it then
waited, including the correction, until a repair had compared the whole table.

| Option | Outcome |
|---|---|
| Replace the value with NULL | The view is silently wrong. It is available for each column as `null_on_error` |
| Drop the row into a side table | Also wrong, and a partial update of the row has nothing to apply to |
| Store a cause beside each cell, compute on, and publish only versions whose rows have no cause | Chosen |

Mirrors and stages advance while the view is blocked, so a correction publishes the next version. Causes are ordinary
columns. They are retracted, rolled back, compacted and reloaded by the code that does so for values.

A bad cell must not block a view that does not need it. So conditions are evaluated conjunct by conjunct, and a row is
dropped if any conjunct is known not to be true. That is slower, and is done only for a batch that has an error.

Three cases blocked more than they must (see [unneeded-errors.md](../../bugs/engine/unneeded-errors.md) for those that remain):

- `CASE` is unknown if any of its arguments is, even one in a branch that is not taken.
- A bad join key on the right side could match any left row, so it blocks even if the left side is empty.
- A bad argument, group key or sort key blocks even if a later condition drops its group.

`tests/engine/test_error_cells.py` checks the other direction on random views: a version that is not blocked equals
the result for the correct values.

A lead suspected that `TRY` over a fact and a dimension is costly when it is checked row by row. In one process, an update of a dimension
row with 200,000 facts under `TRY(sqrt(o.v * d.v))` took 13 to 24 ms of CPU, whether no row failed or all did, and 16 to 27 ms without `TRY`.
