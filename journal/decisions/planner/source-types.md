# Source columns that DuckDB has no type for

## Problem

Views ran over plain DuckDB types, and differed from PostgreSQL while their status was `fresh`. A join of `citext`
`'SPRING'` to `'spring'` lost the row, enums sorted alphabetically, and `body->>'n'` turned `19.90` into `19.9`. A plain
`numeric` was `DECIMAL(38,18)`, so `10 * 10` overflowed and `1 / 3.0`, with 20 decimal places, stopped capture.

## Representation

| Option | Outcome |
|---|---|
| DuckDB's `COLLATE NOCASE` for `citext` | Not built. It also folds `citext = text`, which PostgreSQL compares by bytes, and ignores that a database in the `C` locale folds only ASCII. The engine hashes keys by bytes in any case |
| DuckDB's `ENUM` as the stored type | Not built. Every added value would change the type of stored rows |
| A scale for each `numeric` from a sample | Not built. No scale holds both `1e30` and `1e-30`, nor the product of two quotients |
| `HUGEINT` and a scale, in inline SQL | Not built. The dividend of `(1/3) / (1/7)` needs 40 digits although the quotient has 20 |
| **Text, a `SourceType` beside it, and a rewrite of expressions** | Chosen. Stored text stays valid, so an upgrade reads only `numeric` columns again |

Every comparison becomes a comparison of keys, so `=`, `IN`, `BETWEEN`, `CASE`, `USING` and join keys need one rule. The
price is that such a join key is computed: it takes another stage, and has no lookups. A `numeric` that equals an integer
is converted instead of the integer, which keeps that side's primary key.

DuckDB keeps JSON strings but parses fractions as doubles. So numbers are quoted with a marker before a JSON function and
unquoted after it, which works for all of DuckDB's path syntax. It runs only where the plain result has a double.

Unmapped types come from the log in binary, and the server converts each batch's distinct values. Streaming the log as
text would have needed a second decoder for every mapped type, and decoders of our own cannot cover extensions.

## What comparing with PostgreSQL found

About 25 to 45 expressions for each type ran on all pairs of 4 to 16 values.

- The probe of the database's `lower` always reported ASCII. `convert_from(bytes, 'UTF8')` takes the `C` collation from
  its `name` argument, so the probe needs `COLLATE "default"`. libc, ICU and Turkish ICU then give three different foldings.
- `LIKE` and `~` see the padding of `char(n)`, although `=`, `||` and `length` do not.
- `a COLLATE "C" = b` must override the collation of `b` too.
- `citext`'s own `replace` drops `\1` from the replacement. Views keep it.

## A new enum value

Freezing and rebuilding every view would cost the table's size for a routine migration. An added value never reorders
the others, so capture waits until the catalog has the new labels, and builds go on. Only a build that compares by the
order is replaced, from its own mirrors. Until then a row with the new value fails its cast, so the view waits.

## Left open

`verify` runs the rewritten SQL for such views, so it checks the engine but not the rewrite. Text in a deterministic
collation still sorts by bytes, as the gateway's does.
