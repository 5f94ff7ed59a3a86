# A reload is reported as refused although it was applied

Found by the independent core tester. The manual promises that a refused file changes nothing.

**Trigger.** A coordinator gets SIGHUP with a file that removes a view. etcd commits the write of
`definitions/request`, but its reply does not arrive within the read timeout of 1.5 s.

**Effect.** The view is removed. The log then says "the configuration was not reloaded", and
`crossfeed status` says that the reload "was refused".

**Cause.** `store_request` uses `OwnedRecord.acquire`, which, unlike `write`, does not settle an unknown outcome.
`record_refusal` in `cluster/apply.py` stores its `TransientError` as a refusal, and `adopt_file` is skipped.
Reading the key back is not enough: the coordinator may already have accepted and deleted the request.

**Fix.** Storing the same request again is harmless, since a request that equals the applied definitions changes no revision.
So `store_request` repeats the write until it gets a reply. If the store stays silent for 30 s, it raises `UnknownOutcomeError`,
which is logged as such and not stored as a refusal.

**Test.** `tests/cluster/test_lost_request_reply.py`.
