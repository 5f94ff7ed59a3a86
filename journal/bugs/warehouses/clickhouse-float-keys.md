# ROW-29: equal float keys were in different ClickHouse buckets

The independent tester of the stores inserted the key -0.0 beside 0.0. The mirror holds them as one row, and deleting one
lost the other. The key check covers only buckets that differ, and the slot was a hash of the key's bits.

The slot's hash now has one form for both zeros and for all NaNs, in the server and locally, so such keys are reported as
duplicates. Other keys keep their slots. Test: `test_equal_float_keys_are_duplicates`.
