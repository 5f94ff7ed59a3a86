# DATA-21: text was rounded beside a `DECIMAL`, and the collation `C` folded all letters

**Found by** the review of the known faults, and, for the last two rows, the independent tester of views. The archive `format-3-damaged-types` has the first and the fifth from release 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| `price = quote` matched 1.01 with `'1.005'` | DuckDB casts the text to the `DECIMAL`'s scale | The text becomes a plain `numeric`. In a join's equality it is NULL where the cast would round, so the `DECIMAL` stays a key |
| `id = '1.4'` matched 1 | The rule for such literals knew only `DECIMAL` | It applies to integers too |
| `from_json` with `"DECIMAL"` kept 3 places, and with `"FLOAT"` 4 bytes | The structure is a string, which no rewrite read | `FLOAT` is `DOUBLE`. A bare `DECIMAL` is refused, since a struct cannot hold a plain `numeric` |
| `lower`, `upper` and `ILIKE` folded `É` under `COLLATE "C"` | The collation was tracked only for comparisons | `ascii_case.py` emits a `translate`. A regular expression that ignores case is refused |
| So they did for a column that is declared in `C` | The connector did not report it | `TableDescription.ascii_columns`. A view's output keeps the collation, and the analysis declares it |
| `char_column = x` was false for `'a '` if `x` was a computed `varchar` of a view in the other dialect | Only a reader in PostgreSQL's dialect got `varchar_names` | The binder applies them for every reader |
| `main.age(x)` read the date once | The schema was counted as the receiver of a method call | It is refused, like `age(x)` |

**The declared collation is not in the mirror.** A new `SourceType` there would count as a changed type, read each such table again at the upgrade, and end lookups by that column.
The price is that `ALTER COLUMN ... COLLATE "C"` plans no view again, like `varchar` to `text`. That stays open, with a strict expected failure, and no fix was tried: capture
reports only changes of a mirror's types, and this one needs a type that changes without a reload. MySQL's binary collations do fold all letters, so they stay a separate type.

PostgreSQL's dialect refused all case conversion, `substring` and regular expressions under `C`. With declared columns that would have broken ordinary queries. So `lower`, `upper` and `ILIKE` are
translated, and a constant pattern without letter classes or flags is accepted. Such a pattern gets no slot in the shape cache, which would let another pattern skip that check.

**Not changed.** A text *column* beside an *integer* still has DuckDB's cast, which reads `'1.4'` as 1. PostgreSQL has no such operator. It is the usual key between stores, and its
cast is what `verify` and the rules for errors in keys recognize.

**Upgrade.** No text of a stored plan tells an implicit cast or a declared collation. So the coordinator plans each view of version 3 once, and rebuilds it from its mirrors if a column's type or an
expression with one of these rewrites differs. A view with a bare `DECIMAL` in `from_json`, or with `main.age(x)`, stops until it is edited.

**Tests:** `tests/sources/postgres/values/test_rounding_and_case.py`, `tests/stored_formats/test_damaged_types.py`
