# OTHER-4: plain InnoDB tables were refused for their options

**Found by:** the independent tester of the MySQL and Iceberg connectors. `AUTOEXTEND_SIZE`, `STORAGE DISK` and a comment with "WITH SYSTEM VERSIONING" each gave "not a plain InnoDB table".

**Cause.** The pattern allowed only a tablespace before `ENGINE`, and the test for versioning also searched the comment.

**Fix.** Any versioned comments of options may precede `ENGINE`, and the table's comment is removed before that test.

**Tests:** `test_innodb_table_with_a_harmless_option_is_accepted` and `test_system_versioned_table_with_a_comment_is_refused`.
