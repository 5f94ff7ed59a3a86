# A request that was only pending already renumbered the shards

The independent tester of operations removed the middle one of three shards while another source was down, so the request waited. Captures had already
taken the file's URLs, by index, under the old definitions. Shard 1 was repaired to the third database, whose rows the view then had twice.

While the file's number of shards differs from the applied one, a capture now keeps its URL, unless only the credentials differ. One that starts with
such a file has no earlier URL, and waits with the cause. Test: `test_waiting_request_does_not_renumber_the_shards`.
