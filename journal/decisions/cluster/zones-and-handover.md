# Zones, the handover at SIGTERM, and mixed releases

**Problem.** Six query nodes that joined from three hosts in turn put both replicas of every shard on one host, whose loss failed all queries until another node had moved and loaded. Workers' standbys
preferred another host only among the least loaded workers. A stopped lease holder cost the lease's 3 s, and a stopped worker without a warm standby a whole load. Nodes of two releases exchanged messages that one could misread.

## Placement

| Question | Choice | Rejected |
|---|---|---|
| Spread or balance, for workers | Spread. One worker in a second zone gets a copy of every range | Spread among the least loaded: the last ranges get what is left, which is often the primary's host |
| A joining query node | The shard with the fewest nodes, then one without its zone or host, then one whose zones have the fewest nodes | Without the last rule, hosts A, B, C, A, B, C leave the last node only the shard that its host has. No rule for one node at a time is perfect |
| A shard that is in one zone anyway | After 10 s, a swap of two nodes that lowers the number of such shards. Each of the two shards keeps a loaded replica | Two single moves: one shard has three nodes meanwhile, which the rule for balance would undo |

The zone is a message of its own before a node's first one, so the reports of the roles are unchanged.

## Handover

A stopping worker only leaves the list of workers that get ranges. The existing mechanism then loads the new primary while the old one runs, and releases the old copy, so the handover has ended when the worker has no copy.
A query node waits until another replica is ready, which also makes a restart safe that is faster than the previous node's load. Lease holders release the lease. Finishing their last batch first was not built: the successor repeats at most one.

## Releases

The nonce of the handshake begins with the minor release, so the check needs no round trip, is covered by the proof, and recognizes the random nonce of 0.3. A protocol number would allow more rolling upgrades,
but someone must remember to raise it. A digest of the messages' schema would miss the plans, which travel as bytes.
