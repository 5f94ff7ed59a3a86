# `apply` ignored users and secrets, and exited with 0

A trial as a new user found that an added user needed a restart, and that a rotated `${ERP_PASSWORD}` changed nothing: `apply` printed
`No definition differs`, and 17 views went `stale` at the next reconnection. A removed user kept access.

Secrets must not reach the metadata store, so a node can only take them from its own file. Gateways now read their users again at each
request, and close the sessions that have lost a right. `${file:PATH}` gives a secret that can change while a process runs.

What remained was to notice that the applied file and the nodes differ:

| Option | Result |
|---|---|
| Each node compares its own file with what it runs | Misses a rotated variable, and a file that only the operator has. Kept for paths, which differ between hosts |
| Store salted hashes | Every reader and backup of the metadata store can test guesses of a password |
| Key the hashes with the cluster secret, or connect to the nodes | `crossfeed run` has a random secret, which the command lacks |
| **Key them by an X25519 exchange between the command and each node** | Chosen. It adds the dependency `cryptography` |

Whoever can write to the metadata store can still pose as the command and test guesses, but can also redefine the views.

My first design simply replaced the gateway's users. Removing the last one would then have opened a gateway off loopback to
everybody, since no users means no password. Such a gateway now accepts nobody. A password that SCRAM forbids is refused when the file
is loaded, since it would otherwise have stopped the gateway during a reload.

The cost is one more round trip in `apply`, through a key that the coordinator polls four times a second, and 3 s of retries before it
reports a difference. Each gateway reads one key a second.

**Later.** Two of the older reproductions give each node a `monitoring.listen` of its own, and apply a file that has none. `apply` then failed although nothing was meant to change.
That key belongs to a machine, like a path, so it is now compared only with a node's own file.
