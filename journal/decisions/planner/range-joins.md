# Range joins on buckets of several widths

## Problem

`x BETWEEN b.low AND b.high` without an equality was refused if both sides had over 10,000 rows, and tested all pairs below that. A band's buckets do not apply,
because the ranges have no common length.

## Options

| Option | Verdict |
|---|---|
| Buckets for each length class, in powers of 8, from aggregates, an `Unnest` and equalities | Chosen. No new operator. In the test, 1,000 values and 1,000 ranges meet in under 40,000 pairs over all joins, against 1,000,000 |
| The same, with every value stored for all 22 classes | 22 rows for each value. Joining to the classes in use stores about 3 to 5, at the price of one visit of all values when a class appears |
| An interval tree in a new join operator | One copy of each side, but a second join with its own padding, errors, hot keys and batches |
| Expanding the left rows themselves | A left join would pad once for each class. So distinct values meet distinct ranges, and the left side is only looked up |

## Errors in a band

A band's bucket was a join key, and its list of buckets was unnested, so an error cell in either column blocked the view although the equality matched nothing.
Each row now gets the constant list `[0, 1]`, and the bucket is computed afterwards. Beside an equality it is marked fallible, which makes it one of the join's
pruning columns, whose errors match by the key alone. The cost: the rows of one large key are now spread only as a hot key, and no longer by bucket.
