# The order of compilation at a first start

With an empty Numba cache, the first query waited 20 s after the gateway had loaded its view. Every process compiled the same kernels in the same order: the engine's (38% of a gateway's
compile time), the store's (15%), the scan kernel (22%), and those of results. Each of them reached a kernel while the others were compiling it, so the shared cache saved nothing.

Numba reads its cache at each kernel's first call. So a process that begins with other kernels later loads what its peers have compiled. That needs no lock, which a paused node could hold.

One view of one PostgreSQL table, `crossfeed run` with two workers, on a shared machine with 32 cores and a load average of 55 to 70. One run each:

| The writer begins with | The fork server begins with | First answer | After the view was loaded | CPU-seconds of the two |
|---|---|---|---|---|
| The engine's kernels | The same | 82 s | 20 s | 47 and 64 |
| The store's | The scan kernel, then those of results | 42 s | 13 s | 25 and 36 |
| The scan kernel, then the store's (chosen) | Those of results | 41 s | 3 s | 28 and 31 |

The chosen order has the shortest time in which a loaded view cannot be queried. Each process logs its progress every 10 s, and none logged an error. A capture that compiles for over
10 s warns that it is waiting for the source, because its first chunk's read includes the compilation.
