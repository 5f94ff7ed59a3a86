# HANG-7, HANG-8, OTHER-4: a token request, a codec or one table stopped more than itself

**Found by:** the independent tester of the MySQL and Iceberg connectors.

| Effect | Cause | Fix | Test |
|---|---|---|---|
| A REST catalog that did not answer the first token request hung capture for good | The timeout was added after `_create_session`, which sends that request | It is added in `_config_headers`, which the library calls first | `test_first_token_request_has_a_timeout` |
| A Snappy manifest crashed capture at every start | `ImportError` was not translated | It is an error of that table, with the package's name | `test_missing_codec_is_an_error_of_its_table` |
| One `variant` table made `init` fail for its namespace | `discover_tables` raised its error | The table is listed, and `init` reports it as a problem | `test_table_that_the_library_rejects_does_not_end_the_discovery` |

Reading Snappy needs a new dependency, and stays open. So does the timeout of a SQL catalog: TCP keepalives would not end a request that a proxy has acknowledged.
See [the open bugs](../testing/open-bugs-of-0-4-0.md).
