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

**Wrong first version:** a standby could no longer replace a dead coordinator while the object store was down, which an existing test requires. Coordinators now read the record twice a second, so the gateways' rule
for a process without a gap covers them too.

**Cost:** six requests a second, and two for each standby. If the object store is down and every coordinator has died or been paused, a gateway that was paused fails its queries. Nothing then tells a restore from a crash.

**Tests:** tests/storage/test_restored_metadata.py
