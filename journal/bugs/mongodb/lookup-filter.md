# LIMIT-2: a pushed condition replaced a lookup's keys

The independent tester of MongoDB saw a lookup of 10 decimal keys read the whole collection. Two filters were merged as dictionaries,
and both had the key `$and`. They are now joined by `$and`, as are the filters of a checksum.
Test: `test_predicate_does_not_replace_the_condition_on_decimal_keys`.
