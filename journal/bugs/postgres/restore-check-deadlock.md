# The check for a restore deadlocked on a late log

The independent tester of the PostgreSQL fixes delayed the stream by 15 s and crashed the server. After 10 silent seconds,
the stream's liveness check asked for the pool's reserved connection, which the starting session held in the same thread.

The session now passes that connection to the stream. Cost: none.
Test: `test_check_for_a_restore_outlasts_a_silent_stream`.
