# HANG-3: the query of a killed or paused reader was not repeated

**Found by:** the independent tester of readers. After a kill the client got 57P03 in 0.02 s, and after a pause in 61 s.

**Cause:** the node's retry ran before the pool had removed the dead reader, and chose it again. It did not retry after rows had been sent, or after the pool had killed the reader. The gateway did not try the replica.

**Fix:** the node no longer retries. It replies `interrupted`, and the gateway, which can discard the rows so far, repeats the fragment on the replica or on the same node. A reader whose channel is closed gets no work.
A reader counts as paused once it has been silent and has used no CPU for 2 s. Silence alone would also discard the work of one that holds the GIL, and then on every reader in turn.
A paused reader's slots and turn stop counting after 5 s.

Both scripts now get the reference's rows.

**Cost:** a fragment that ends its readers now ends up to four of a shard, instead of two.

**Test:** `test_query_of_a_lost_reader_is_repeated`, for a kill, a pause, and a kill after rows were sent.
