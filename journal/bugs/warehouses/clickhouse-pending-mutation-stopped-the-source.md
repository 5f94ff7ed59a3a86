# A pending ClickHouse mutation of one table stopped every view of the source

**Found by:** the independent tester of the stores.

**Symptom.** `ALTER TABLE rates UPDATE price = toInt64(note)` met a value that does not parse, and stayed pending. A row of another table was not served within 70 s, and the message named neither the table nor a mutation.
An unfinished `DELETE ... IN (SELECT ...)` did the same.

**Cause.** Capture sets `apply_mutations_on_fly`, so its scans evaluate the mutation. Any error of a query ended the session.

**Fix.** An error that the server returns for a table's query is an error of that table, if the catalog query still succeeds. That query has the check of the server's identity, so another replica or an outage still ends the session.
The hint names the unfinished mutations. A result that does not match its checksum is an error of its table too, and the check of prerequisites leaves such errors to the polls, so that a restart does not stop the source.
A session with only one table still ends, which gives its retries a backoff. Both of the tester's cases now serve the other table.

Reading without `apply_mutations_on_fly` would keep the table's own views going, but would show a mutation in some parts and not in others.

**Cost.** Two more small queries in each poll of a failing table.

**Test:** `test_pending_mutation_is_an_error_of_its_table_alone`
