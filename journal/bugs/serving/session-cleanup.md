# STOP-37: a closed session left files, and TLS without its last message

**Found:** By the independent client tester.

**Cause:** A session's portals were left to the cycle collector, and its socket was closed without close_notify, which
libpq 17 expects after a cancel request.

**Fix:** Both are closed explicitly. A cursor's file that cannot be written now gives 53100, where it ended the
connection.

**Cost and limits:** None.

**Test:** `test_cursor_file_is_removed_with_its_session`, `test_cancel_request_over_tls_succeeds`
