# The exchange between workers

## Problem

Every range sent a message to every other in each round, with one table per mirror and source shard, and then
resolved each shard's changes in a call of its own. So a worker's fixed cost per version grew with ranges
plus shards. A standby also read one object from every range that had a change to a replicated table.

## Options

| Option | Outcome |
|---|---|
| Drop the empty messages and the acknowledgements | By reasoning, at most half of the messages: under load hardly any is empty, since a hash spreads every batch. Without acknowledgements, a broken link between two workers would hang the step. Not built. |
| Relay serialized messages in two hops | Fewer messages, but as many tables, and a table costs more than a message in Python. Not built. |
| **Two hops that concatenate and split tables, with the shard as a column** | Chosen. Messages and tables both fall to about twice the square root of the ranges, and one call resolves all shards. |

Rows cross the network twice, so up to 12 ranges form one group and use one hop. That threshold is a guess.

One range, which changes with each step, now stores a replicated relation's whole delta. Storing a copy with
every range would have made ranges self-contained, but a change of their number would then have to remove
duplicates.
