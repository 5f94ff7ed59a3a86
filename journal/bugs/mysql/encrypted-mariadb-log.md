# MariaDB with `encrypt_binlog` was repaired in a loop

Found by the tester of the connectors' fixes, on MariaDB 10.11 with `file_key_management`. The view was not `fresh` after 120 s, and each session ended with "the binary log now ends before". Release 0.4.0 served it.

After a file's format, MariaDB sends its `Start_encryption` event, with an offset of 0 if the stream starts later in the file. The reader added its size to the position, which the next event corrected.
Since [a falling head is a gap](reset-binary-log.md), that position was fatal. The event also stood where a resumed stream expects the boundary's event.

It is now handled like the format: it moves the position only if it has an offset. On the real server, three rotations then kept the generation.

The same reading of `log/continuity.py` showed that a file which ends beyond 4 GiB would be a gap at its rotation, since no request can name that boundary. Such a file is now identified by its creation time.
That was not reproduced with a transaction of that size.

Tests, in `tests/sources/mysql/test_continuity.py`: `test_repeated_header_of_an_encrypted_log_is_no_event_of_the_position`, which inserts the event because the test bed lacks the plugin, and
`test_file_beyond_4_gib_is_identified_by_its_time`.
