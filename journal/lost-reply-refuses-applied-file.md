# A reload is reported as refused although it was applied

Found by the independent core tester. The manual promises that a refused file changes nothing.

**Trigger.** A coordinator gets SIGHUP with a file that removes a view. etcd commits the write of
`definitions/request`, but its reply does not arrive within the read timeout of 1.5 s.

**Effect.** The view is removed. The log then says "the configuration was not reloaded", and
`crossfeed status` says that the reload "was refused".

**Cause.** `store_request` uses `OwnedRecord.acquire`, which, unlike `write`, does not settle an unknown outcome.
`record_refusal` in `cluster/apply.py` stores its `TransientError` as a refusal, and `adopt_file` is skipped.
Reading the key back is not enough: the coordinator may already have accepted and deleted the request.
