# ANS-6: wait_for compared positions of different logs

**Found:** By the independent client tester. After a restore of the source, the call returned at once for commits that
no view had.

**Cause:** An LSN does not name its generation, and the served position was that of the previous log.

**Fix:** The gateway asks capture, through the coordinator, for the log's head. Capture answers from its first probe or
failed connection attempt that began after the request, and the served generation must be at least the answer's. Two
attempts were rejected. The served generation and `stale` change only once capture has noticed the restore. Requiring
`complete_at` to pass the call made a served position time out while any source of the view was down.

**Cost and limits:** A call with a served position takes up to a second, and waits while capture, the coordinator or that
shard of the source is down.

A tester of the fix pointed out that a request to a blocked capture outlived its caller. It now ends after 60 s, and a
caller that still waits repeats it.

**Test:** `test_position_of_a_replaced_log_does_not_end_the_wait`,
`test_head_that_was_probed_before_the_request_is_no_answer`

**Second fix:** After a failed connection attempt, the position was still compared with the old log. That was wrong if the client
reached a restored source and capture did not. The gateway has the same inputs there as in a plain outage, so a call now waits for a probe
that succeeds. The cost is that a served position times out during an outage of its shard. Remembering positions that were confirmed
before would avoid that, and was rejected: a restored Delta table repeats every version number, and LSNs can repeat too.
Test: `test_position_of_a_source_that_capture_cannot_reach_does_not_end_the_wait`.

## Whether the wait during an outage can go

A reviewer called it a weaker promise. The earlier manual said "returns once the views include a source's position", and that release returned at once in an outage. Two histories show that it cannot do both:

1. A client commits at position P, the view serves P, and the source goes down.
2. The same, but the source is then restored where only the client reaches it, and the client commits another row at P.

Crossfeed receives the same messages in both, and the same call. Returning is right in the first and loses the client's write in the second. So it can return only if the position names its log,
as Valkey's does, or if another source of the view is down. Both work, and now have tests. Two more exceptions were rejected. A `generation` argument does not help, since the client can learn the generation only
from Crossfeed, which has not seen the restore. MongoDB's cluster times repeat only if the restored server's clock is behind, but the manual promises that the sources' clocks do not matter.
