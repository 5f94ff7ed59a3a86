# A standby capture forgot a replaced URL whose server was down

**Problem.** The active capture adopted a new URL while the old server was down, and then died. Its successor had the old URL among its configured ones, but the record already had the new
digest, so it deleted that file. When the old server returned, its slot retained WAL for good, and nothing reported it. Two capture nodes on etcd showed that.

| Option | Result |
|---|---|
| Try every URL that the standby was ever configured with | A typo, or a server that was released and then removed, would be reported for good |
| Write the record from the releasing thread | It would race with the session's writes |
| **The session copies the pending digests into its next record** | Chosen. A successor adopts those of its configured URLs that the record lists |

**Cost.** Two more writes of the record for each edit, if the log is idle. A node that was never configured with the URL cannot release it, and the first node still does when it is next active.

**Test.** `tests/cluster/capture/test_replaced_url_takeover.py`
