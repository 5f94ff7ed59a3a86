# A URL that was edited to another shard's restarted server doubled its rows

Replaces [mistyped-url-doubles-a-shard.md](mistyped-url-doubles-a-shard.md)

**Problem.** Shards are told apart by locations that a restart changes. If shard 0's server restarted while its capture was paused, its stored locations were
outdated. Shard 1's URL could then be edited to lead there, provided that shard 1's capture could not query shard 0's URL, and no slot gave it away.
It was known from mocks. With two real Valkey servers, the view had shard 0's row twice.

| Option | Result |
|---|---|
| Wait until the other URL answers | Never ends in a cluster where each capture reaches only its own shard, which is why the earlier fix stopped short |
| Wait until the other record's position or `writer` advances | Unsound: a resumed capture can store a batch, or an identity, that it read before the restart |
| Fence the other capture, so that it verifies again | A handover for each request, and two writers of one record |
| **Ask the other capture, with the locations as the request's identifier** | Chosen |

The requester stores its locations and `awaited_shards`. The other capture reads them, queries its own server, and stores both in one write. The requester reads
that answer *before* it queries its own server again. If its locations are unchanged, its server ran throughout, so the two sets describe one moment. No clock or counter is needed.

My first design read the answer after that query. A restart between the query and the answer then makes one server look like two. The test "answer after the query" has that order.

This replaces the rule about the other shard's slot, so a clone with a copy of that slot no longer needs an operator.

**Cost.** Each capture of a source with several shards reads that source's capture records every 5 s. An answer reopens its session once. The new log waits for up to
that interval, or for as long as the other capture or its server is down, when the views are `stale` anyway. A capture that can query the other URL asks nothing.

The direct comparison of two URLs had the same fault: a restart between its two queries. So the edited URL is queried again afterwards.

**Tests.** `tests/cli/test_mistyped_urls.py` and `tests/cluster/capture/test_moved_shards.py`. Three cases of the latter asserted that such a log starts at once, and now assert the wait.
