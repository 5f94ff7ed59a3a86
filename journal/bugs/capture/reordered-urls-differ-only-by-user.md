# Reordering URLs that differ only by user stops the views

**Found by:** [a lead of an independent tester](reordered-clones-keep-a-slot.md).

**Symptom:** The views are `stale` until the URLs are also edited, as the hint asks.

**Cause:** A URL's digest omits the credentials, so that rotating them does not ask for a repair from another database. The reordering is thus no edit.

**Failed attempt:** Reporting a gap if another shard's URL with the same digest leads to the stored database. The test passed. But the
[wait for the previous reader](reordering-after-a-restart.md) also goes by digests: after a restart of the server, the new log was accepted while the other shard
still had that database's rows. That would replace a refusal by doubled rows.

**Not tried:** Adding the user to the digests of such URLs. Every stored one would count as edited after the upgrade.

**Test:** `test_reordering_of_urls_that_differ_only_by_user_is_a_gap`, which is expected to fail.
