# Twenty layered views on 1,000 machines

## Question

One machine holds a few dozen workers and source shards, and gives each process a fraction of a core, so it shows neither the tail across hosts nor the coordinator's work for 406 shards.
Do 20 layered views in one group follow 400,000 changes/s within 3 s on 1,000 machines, and within 10 s when 5% of the workers are lost?

A cluster of over 500 machines was not available, so the question was put to 500, with the same sources, load, views and query nodes.
