# A ClickHouse profile with `read_overflow_mode = 'break'` gave a wrong view

The independent tester of the connectors let a table grow past `max_rows_to_read`. The scan was cut short, and so was the checksum that should
have shown it. Every query now sets all overflow modes to `throw`, so the view is `stale` with the server's message.
Test: `test_limit_in_the_users_profile_does_not_shorten_a_scan`.
