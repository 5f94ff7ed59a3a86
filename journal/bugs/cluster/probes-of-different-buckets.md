# With one extra bucket down, a lease moved to a standby that could not start

**Found by:** the independent tester of backups. One of three buckets was down for 110 s, and the captures' hosts were busy. The standby took the lease, and needed a state object of the failed bucket. The view stalled for 74 s.

**Cause.** Each probe wrote an object of a random name, and so to a random bucket. The holder could hit the failed one twice while the standby hit a healthy one.

**Fix.** All probes use the first bucket, so a bucket's fault delays all nodes alike. **Cost:** a slow link from one host to only another bucket moves no lease.

The script passed once after the fix, but depends on chance. It can also stall because the bucket fails between a manifest's write and its read, which the manual allows.

**Test:** `test_probes_of_a_hosts_delay_use_one_bucket`.
