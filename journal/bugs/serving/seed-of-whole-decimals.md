# OTHER-3: a dbt seed with `10.00` failed

**Found by:** the independent tester of layered projects. `dbt seed` failed with "invalid input syntax for type integer", and dbt-postgres loaded the same file.

**Cause.** dbt infers `integer` for a column whose fractions are all zero, and the adapter quoted each number with its fraction.

**Fix.** In an `integer` column, a whole number is written without its fraction. Other seeds keep their text, so their readers are not rebuilt.

**Test:** `test_seed_of_whole_numbers_with_a_fraction_is_loaded`.
