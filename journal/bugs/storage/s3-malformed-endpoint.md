# A malformed S3 endpoint crashed the exporter

**Found by:** an independent tester of the operator's tools.

**How it showed:** With `endpoint = "127.0.0.1:9000"` in one export, the exporter restarted 8 times in 45 s. No other export advanced, and `status` showed no error.

**Cause:** obstore accepts any text as an endpoint, and panics at the first request. A panic is no `Exception`, so it ended the process.

**Fix:** Every S3 client's endpoint must have the scheme `http` or `https`, a host, a valid port if any, and no white space. Otherwise the error is a `ConfigError` of that export or storage.
It does not quote the endpoint, which may hold a password. There is no cost.

**Limit:** `apply` accepts the file, as it does with an unreachable endpoint. `check` and `status` show the error.

**Test:** `test_malformed_endpoint_is_an_error_of_its_export`
