# LEAK-1: row filters showed hidden rows

**Found by** the independent testers of team features and of dbt projects, and by the review of the known faults, on release 0.4.0.

**How it showed.** `level <> 'secret'` admitted every row once that label was renamed or misspelled. `amount::numeric <= 5` showed 5.0001, `price = '1.005'` showed 1.01, `id::float = 16777216` showed
16777217, and `char_column <> varchar_column` showed equal values. `currency = 'EUR'` instead denied every query of a view in PostgreSQL's dialect.

**Cause.** `row_filters.py` had its own list of the forms that source types make unsafe, and admitted all others. PostgreSQL's dialect also stored each `char(n)` as a `bpchar` without a length.

**Fix.** A filter goes through the views' rewriter, and any error of that denies access. The list is gone, so a filter may now order an enum, and compare a `citext` or a plain `numeric`. The rewriter refuses a literal
that is no label in equalities too, in views as well. An output in PostgreSQL's dialect keeps its length.

A view accepts three forms as text that could admit a hidden row. The rewriter records them, and `planner/queries/row_filters.py` denies them:

| Form | Why |
|---|---|
| `coalesce(level, 'secret') <> 'secret'`, where that is no label | The enum becomes text. The rewriter alone would have left this leak |
| A negated comparison of `inet`, JSON and the like | Equal values can have other text |
| A `char` column beside a text column | A view's column does not record whether it was `varchar`. Requiring both readings to be true would hide rows without saying so, and was not built |

**Cost.** A filter on a MySQL column now follows its collation, as a view does, and is denied if views cannot compare in it. The cast of an `inet` to text has its mask, as in PostgreSQL.

**Tests:** `test_filter_never_compares_another_type_as_text`, in which 15 conditions that were denied now have PostgreSQL's rows, and `tests/sources/postgres/values/test_source_type_agreement.py`
