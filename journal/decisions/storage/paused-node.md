# One paused node of MinIO

**Problem.** A pause of 90 s [cost 126 s of lag](../testing/separate-machines.md), with `MINIO_CONN_USER_TIMEOUT=3s` and the default buffers. Requests were already hedged across the endpoints.

## What a healthy node does meanwhile

Four nodes, of which one was paused for 70 s. Every 2 s a client sent new requests to a healthy node, with a timeout of 20 s. Each cell is the second from which they were answered, in one run.

| MinIO's settings | One large write at second 2 | Reads | Writes of 50 kB | Writes of 400 kB |
|---|---|---|---|---|
| Stock | None, or 48 MB | Never | 11 to 20 | Never |
| The timeout | None, or 12 MB | Never | 12 to 30 | Never |
| The timeout | 20, 32 or 48 MB | 7 | 11, 12, 30 | 11, 12, 30 |
| The timeout, and a receive buffer of 32 kB | None | 5 | 8 | 8 |

**So the guess that better hedges or shorter timeouts would help was wrong.** Every node waits for every drive, so there is nowhere to send a hedge.
A node has two kinds of connection to a peer. The one for small writes has pings, and is given up after 8 to 30 s. The others are given up only at a network error, and the paused node's kernel
acknowledges whatever fits its buffer of 8 MB. An object's share for one drive is half its size here, which agrees with 12 MB failing and 20 MB working.

## What was built

Coordinators write and read one byte at each endpoint every 2 s, as exporters did for their tables. The second failure in a row is followed by a write of 32 MB, and so are the 8th, 32nd and 128th.

With the timeout alone, `crossfeed fault-test pause:minio:90` then had a lag of 34.6 s, in one run on one machine at 5,700 changes/s. MinIO took no small write for about 26 s of that.

| Option | Why not |
|---|---|
| Every process sends the large write when its own request is slow | 400 processes would send 50 GB to a store that may only be overloaded |
| Store an object in pieces of 200 kB while large writes hang | Reads hang too |
| Fill the paused node's queue of connections, so that a new one times out. This is the only way found for stock settings | Thousands of requests that hang, on purpose, in a store that others use |

With stock settings the store itself is down for the whole pause. With more than three data drives in an erasure set, 32 MB is too little, and the small receive buffer is still needed.
