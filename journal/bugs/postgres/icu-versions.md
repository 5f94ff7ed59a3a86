# A nondeterministic collation had DuckDB's weights, not the server's

## Problem

Views compute the keys of such a collation with DuckDB's ICU 78. The tests' servers have the same release, and agree on every character. Debian 12's PostgreSQL has ICU 72. At level 1, a
join of `O'Brien` and `O’Brien` had a row in the view and none in that server. At level 2, 220 recent characters had another equality, and 3,440 Han characters, such as `长` and `马`, another order.

## Options

| Option | Result |
|---|---|
| Refuse comparisons unless the server has DuckDB's release | Stops nearly every such view, although Latin, Greek and Cyrillic text is right |
| Ship each release's weights, as [for MySQL](../../decisions/mysql/collation-weights.md) | Exact, but needs ICU's contractions, prefixes and discontiguous matches too. ICU 72 and 73 also report one version, and differ in quotes. Not built |
| Fail for the characters that differ in the server's version | Chosen |

The column's type now has `pg_collation_actual_version`, so a change of it rebuilds the views, which also replaces the stored plans. `tests.sources.postgres.icu_differences` compared ICU 58, 64, 67, 70, 72, 73 and 75
with 78. For version 153.120, equality fails for about 270 characters, and order for about 15,000, most of them unassigned in that release.

The first table failed the order of every digit: over a hundred rare numerals had moved past the ten digits, so the longest increasing subsequence kept the numerals. ASCII now decides.

## Cost

A view stops for one such character, which at level 1 before ICU 74 includes typographic quotes. Shards of one source need the same version. A probe of the server could make the equality of quotes exact.

With Debian 12's server and 511,000 texts, 4,662 equalities differed at level 1 and 401 at level 2. None did among the accepted texts, nor did any order.

Tests: `test_text_that_another_icu_collates_differently_fails`, and `test_accepted_characters_have_the_order_of_the_server`.
