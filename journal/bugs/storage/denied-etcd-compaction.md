# A denied compaction of etcd was not reported

**Problem:** Since 3.4.42, 3.5.28 and 3.6.9, etcd lets only the root role compact. Every error of that request was taken for "already compacted". At a measured 22 kB/s,
the default quota lasts 27 hours, after which etcd was reported as unavailable.

**Fix:** A refusal is logged with etcd's auto-compaction flags, and `check` probes with revision 0, which removes nothing. It is a warning, because a client cannot see whether etcd
compacts by itself. Asking for the root role was rejected: it gives every node all keys. A full etcd is now named, with the three commands that free it.

**Cost:** One request in `check`. **Test:** tests/storage/test_etcd_quota.py. The quota is real, and the denial is imitated, since the test bed's etcd is older.
