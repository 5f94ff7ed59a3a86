# A gateway denied a view that another had just created

**Trigger.** `CREATE MATERIALIZED VIEW` returns on one gateway while another is paused or partitioned. Right after its return, that one answered
42P01, "relation does not exist", in 7 of 8 tries, and "still backfilling: starting" in the other. The check `definitions` of
`crossfeed fault-test --define-views` found it in its first long run, once in 113 statements.

**Cause.** A transaction confirms its versions with the metadata store, but a query is analyzed before that. After a missing table, the session asked
only for the stored definitions, which suffice for saved queries. A materialized view is declared by the next confirmation or poll. The session also compared the
definitions with those at the failure, not with those before the analysis, so a poll in between could hide a new saved query too.

**Fix.** After a missing table the session also confirms, and repeats the query if the views or definitions differ from those before its analysis. A view whose
committed record has a version is "not served yet", whatever progress the gateway last heard of. A mistyped name costs one more read of the metadata store.

**Not built.** The query could wait for the load. Confirmations skip unloaded views on purpose, because a large one takes minutes. A query of `pg_catalog` confirms
nothing, so by the code it can lack the view until the next poll, for half a second.
