# A string literal was rounded to the scale of a `DECIMAL` beside it

178 views were planned by release 0.3.0 and after the [fix of bare casts](bare-numeric-and-float-casts.md), and compared with PostgreSQL.

**Literals.** DuckDB casts a string literal to the other operand's type. `id::numeric` used to have three decimal places and now has none, so `id::numeric = '1.4'`
became true for 1. `amount = '1.005'` had always had the fault.

| Option | Outcome |
|---|---|
| Give the cast a scale of at least 3 | Not built. It restores 0.3.0's results, but `'1.0004'` stays wrong, and `id::numeric::text` is `1.000` |
| Turn a literal with a fraction into a number, in comparisons, choices and lists with a `DECIMAL` | Chosen. It follows the type, so it also works through a subquery. It costs nothing at run time |

A text *column* beside a `DECIMAL` is still cast to that type. PostgreSQL refuses that comparison, so DuckDB's meaning stands.

**Other finds.**

| Fault | Fix |
|---|---|
| A stored plan has `(document->'a')::numeric` as `DECIMAL(18, 3)`, so an upgraded view was not rebuilt and kept rounding | Such plans are outdated, and so are those with a `DECIMAL` and a literal with a fraction |
| `weight::numeric` in a `UNION` with a float ran before, and was refused | The result is a `DOUBLE`, as in PostgreSQL |
| The separator of `concat_ws` and the format string of `format` were padded. PostgreSQL converts them to `text` | Only the later operands are padded |
| Exports had `code` without padding and `coalesce(code, 'x')` with it, so equal values no longer joined or grouped | Exports strip both, as in 0.3.0 |

**Judged to be right.** A `char(n)` in a list or a struct is served as text, and has the value of PostgreSQL's cast to `text[]`. Padding it would make
`'AB' = ANY (codes)` false. DuckDB's dialect is exempt from PostgreSQL's answers. The structure of `from_json` names DuckDB's types in a function that PostgreSQL
lacks, and refusing its bare `DECIMAL` would stop views that are exact, so the manual states its scale.

**Tests:** `test_string_literal_is_not_rounded_to_the_scale_of_a_decimal`, `tests/system/rebuild/test_cast_digits.py`, `tests/sources/postgres/values/test_padding.py`,
`test_char_values_of_several_lengths_have_no_padding`
