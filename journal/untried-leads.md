# Leads that nobody has reproduced or ruled out

From the independent testers and the developers. Each is a suspicion from reading the code or a single observation, and has no test.

- **Views.** With 13 ranges on saturated cores, workers were reported silent and the lag reached 123 s. On two cores with 3,000 changes a second,
  13 workers had no such report and a lag below 1 s. A load beyond their capacity was not tried. Nor was a cut link during a split backfill step.
- **PostgreSQL.** A cut of the active capture's link to its source cost 11.4 s, and once 12.4 s.
  That fits a request's timeout of 10 s.
- **MongoDB.** On 8.2, a shard that is both added and removed during one outage.
