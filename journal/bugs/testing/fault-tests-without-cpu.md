# TEST-4: with 0.6 cores, the fault tests never reached their first fault

**Found by:** the developer who repeated the suite under load.

**Cause:** The first fault waits up to 180 s for a lag below 3 s, and the cluster's start and catch-up need most of that in CPU time. The smallest scenario ran once
in each of two ways, with all of its processes on one core:

| Numba's cache | From the start of the nodes to the first fault |
|---|---|
| Filled | 106 s, which at 0.6 cores would be 177 s |
| Empty | Not within the 180 s |

So compilation makes it worse, but is not needed for it. `make test` fills the cache first, with 34 of the 35 kernels that this run compiled.

**Not changed:** No node was stuck, and a longer timeout or a smaller load would weaken the test. Give each fault test at least one core.
