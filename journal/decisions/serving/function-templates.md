# Function templates

## The problem

The emitter receives calls whose functions PostgreSQL has resolved. DuckDB often has a function of the same name
with another meaning. Of 259 queries in `tests/serving/sql/dialect` (analysts' idioms, BI tools' forms, and the known kinds of
difference), a gateway that passed the text to DuckDB answered 119 differently without an error and refused 51.
That count includes result types, column names and a numeric's trailing zeros. Of 1,500 random queries, 797 differed.

So a call runs in DuckDB only if its exact signature has a template. A template may decline, for example a
pattern outside its subset. Any other call runs in the private PostgreSQL.

## Exact division

PostgreSQL chooses a quotient's scale from its operands' leading digits, so the scale differs by row.

| Option | Exact | CPU ns a row |
|---|---|---|
| Doubles | For 12% of random pairs | 15 |
| DuckDB's `decimal_division` | No: one scale, and ties round to even | 215 |
| `HUGEINT` division in SQL, kept as `DECIMAL(38,24)` | From 2e-8 to 1e14, and no product of two fits | 666, of which 200 is the cast from `DECIMAL` |
| The fallback | Yes | 3,350, with the interpreter locked |
| **A Numba function on the text, with long division in base 10^9** | Yes, with NaN and infinities | 690, of which 110 is the casts to text |

The guess was that a Python function in DuckDB costs too much. A call with Arrow vectors costs 50 ns a row. The
function also keeps the SQL short, which matters because DuckDB binds it for every query, and the same code serves
source columns of type `numeric` without a scale. The guess of 200 ns for its arithmetic was wrong: parsing and
printing 20 digits dominate. Compiling it takes 10 s once, after which Numba's cache has it.

`round(a / b, n)`, `floor(a / b)` and the casts of a quotient are computed in doubles too, and only the rows within
1e-13 of a rounding boundary take the exact path. One `BIGINT` division would also be exact, but only for operands
of bounded precision, and not for `round(a / b * 100, 1)`.

## What the edge values found

`test_templates.py` is generated from the table of templates. On its first run 42 of 499 cases failed. The causes:

| Template | DuckDB's own function | Now |
|---|---|---|
| `timestamptz + interval` | Adds the parts in another order, and keeps the offset in a repeated hour | Months, days and time, one at a time |
| `interval * float8`, `avg(interval)` | Has a higher precision, so the last microsecond differs | PostgreSQL's steps, in doubles |
| `upper`, `lower` | Lacks the 27 case pairs of Unicode 16, and maps ß to ẞ | Corrected if the text has one of them |
| `variance`, `corr` and `percentile_cont` of infinite or huge floats | NaN or infinity where PostgreSQL has the other, or an error | An error |
| `to_char(x, 'FMMS')` | (The template's fault) | Padded |

Known beforehand, and handled: `date_trunc('hour', ...)` moves the first occurrence of a repeated hour to the second;
`->>` reads 19.90 as 19.9 and takes the first of duplicate keys; the cast of a wide `DECIMAL` to a double is not
correctly rounded; `quantile_disc(x, 0.07)` of 100 rows takes the 7th, where PostgreSQL's `ceil(7.000000000000001)` takes the 8th.

`sum` and `avg` of doubles answered where PostgreSQL's running sum, or its sum of squares, overflows. That depends on the order
of the rows, and detecting it exactly would add two aggregates to every sum. Refusing every result that is not finite would also refuse a
column with one NaN. So a finite value beyond 1e290, or 1e140 for `avg`, is an error. The kernel drops the check where the column's bounds allow.

## Raising errors

Templates first raised errors with DuckDB's `error()`. It is volatile, and DuckDB refuses a volatile key of a
window: 48 of 1,500 random queries. A failing cast of the message, cast again to the type `"NULL"`, is not volatile and
fits any branch of a `CASE`.

## The fallback

It sends each distinct row of arguments once per query, so a function of a column with few values works at any
size. The limit of 1,000,000 rows is about 3 s of work. It runs under a role of its own on a server without views,
so that query nodes can run it too. Running it on the session's connection would allow catalog functions and an
immediate cancellation, but every cast from text would then gather its rows in the gateway.

## Cost of the checks

The test for overflow made `sum(weight * item_count)` an opaque call, which DuckDB computed from a stream: 315 ms on 4M rows,
against 76 ms in plain DuckDB. Sums, differences, and products that cannot underflow now have one form that the planner passes to the
kernel.

## Sums of quotients

`sum(amount / quantity)` took 5 µs a row: the quotient's text was computed for the sum and again for its scale, padded to 59 places and
added as a `BIGNUM`.

| Option | |
|---|---|
| One `DECIMAL(38,24)` | Not built: it fails for totals over 1e14 and quotients under 1e-8 |
| `HUGEINT` division in SQL | Not built: 666 ns a row above, and the same range |
| **Integer parts of 15 digits, summed apart** | 110 to 137 ns a row in the kernel, on 4M rows of a busy machine. 190 as a function in DuckDB, with a filter that keeps a quarter |

A double estimates 15 digits to within one, and the remainder corrects them in 64 bits. Each part repeats the division, which keeps it a
scalar function that the kernel, query nodes and windows all handle. Uncompiled, the same function serves operands beyond 62 bits.
