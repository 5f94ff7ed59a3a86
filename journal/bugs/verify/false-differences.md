# Three false differences of `verify`

A false difference makes `--repair` rebuild a correct view. Each had a known issue, and has a test that failed first.

| Trigger | Cause | Fix | Rejected |
|---|---|---|---|
| A filter tells `-0.0` from `0.0` in a window's partition key | DuckDB moves the filter below the window, since it takes equal keys for identical | Each partition key is wrapped in `coalesce`, which hides the column from that pass | Turning the pass off: joins in `WHERE` would be quadratic |
| One row's product overflows in an aggregate with two levels | The view multiplies in 38 digits, and `verify` replaced DuckDB's failure by NULL | After a failure and a difference, the comparison is repeated with wide products | Failing in the view: a new rate would need every fact's product again |
| Two windows order rows that are equal in every column that the view reads | Each pairing of their results is valid, and DuckDB's varies | `verify` exits with 1, and names the cause. It does so only if rows differ and the stored windows have equal tie breakers | Comparing each column by itself: a filter on both results would still differ |

The known issue also named tied right rows of an `ASOF JOIN` with error cells. Those already ended with exit code 1, which a test now shows.

The third fix costs a copy of the windows' stored rows, only for views with several windows or rankings whose orders have no key.
