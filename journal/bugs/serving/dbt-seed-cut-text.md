# DATA-17: a dbt seed cut text to its type's length

The independent tester of projects seeded `USA1` into `varchar(3)`. It was stored as `USA`, and joined as another key.

Cause: a seed is a query of `VALUES` with casts. An explicit cast cuts a string, where the `INSERT` of dbt-postgres fails.

Fix: the adapter refuses a value that exceeds the length of a character or bit type by more than spaces, also in an array and for a bare `char`. Numbers are rounded by an `INSERT` too, so they are unchanged.

A seed that was stored before has its full values in its text, and fails at the next `dbt seed`. Until then it is the query that was sent, cast included.

Test: `test_seed_is_refused_instead_of_cut_to_the_length_of_its_type`.
