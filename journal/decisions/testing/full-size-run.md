# The whole brief at full size

## Question

[The first run](where-the-time-goes.md) at full size mostly waited, and collapsed under its analysts. Reader processes, maintained results, overlapping backfill steps and the registration of batches through
the coordinator have been measured only on one machine, which holds a twentieth of the rows and shows no tail across hosts. Do they hold with 2 billion orders, 244 shards and 128 workers, through a late source and the
loss of a worker and a query node? And do 92 cores answer 500 queries a second?
