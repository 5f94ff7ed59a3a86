# The delayed write of one apply undid a later one

Found by the independent core tester, whose proxy delivered a timed-out write after a second apply had finished. The write expected the request's key to be
absent, and finishing a request deleted the key, so the comparison became true again. The write now compares a fence key, which every request and outcome rewrites.

The first apply now also repeats its write and succeeds, so the tester's script, which expects it to exit with 1, needs that check changed.
Test: `test_delayed_write_cannot_follow_a_finished_request`.
