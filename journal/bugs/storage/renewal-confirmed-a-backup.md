# The renewal of a lease confirmed a backup that lacked commits

Supersedes in part: [the detection of a restore during outages](restore-detection-during-outages-and-stops.md)

**Problem:** A gateway that could not read the history's copy accepted the next renewal of any lease instead. A renewal shows only that the store has its holder's previous renewal. So with a backup from
between a capture's last renewal and a later commit, and the object store down, a gateway served earlier versions than another had. Longer leases had widened that window to 2 s.

| Option | Result |
|---|---|
| A capture reads the history's record before each renewal | It still misses the commits since that read |
| Only the coordinator's renewal counts | The same window, if the coordinator survives |
| **The coordinator writes a confirmation, if the store has the last commit that it began to apply** | Chosen. Only that process knows of every commit before a reader does |

A coordinator also refuses a record below one that it has written. Otherwise its retries could raise a restored record past the lost one.

**Cost:** two reads and two writes a second. With no coordinator *and* no object store, a gateway that was paused now fails its queries, and no standby takes a lease. Nothing then tells a restore from a crash.

**Tests:** tests/storage/test_restored_metadata.py
