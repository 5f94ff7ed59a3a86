"""Where a scenario runs: under `crossfeed run`, as a cluster on one machine, or on many machines."""
