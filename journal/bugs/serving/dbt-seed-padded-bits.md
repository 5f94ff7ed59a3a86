# DATA-17: A dbt seed padded a bit string

**Found by:** the tester of the catalog's fixes. The value `1` in a column of type `bit(3)` was served as `100`.

**Cause:** A cast pads a short bit string, where an `INSERT` fails. The [first fix](dbt-seed-cut-text.md) tested only for long values, and missed the spellings `char ARRAY` and `char []`.

**Fix:** The adapter refuses those too.

**Test:** `test_seed_is_refused_instead_of_cut_to_the_length_of_its_type`.
