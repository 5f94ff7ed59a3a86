# ROW-29: the keys 0.0 and -0.0 were one row

The independent tester of the stores deleted one and lost the other: connectors tell them apart, and mirrors do not.
In Valkey, `-0.0` and `-nan` are no longer canonical key texts, so they are key errors like `007`.
Test: `test_equal_float_keys_of_valkey_have_one_valid_text`.

ClickHouse is open, for lack of time. Its slot hash must put equal float keys in one bucket.
