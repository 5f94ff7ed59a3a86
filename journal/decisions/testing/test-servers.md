# Test servers and the fault proxy

## Problem
The demo and the tests need real servers on a machine that has only Python, as root or as a plain user,
with many test processes in parallel, and with no process left behind after a crash. Options marked
(reasoning) were rejected without being built.

## Installing
py-rattler installs one conda-forge prefix per server, on first use. With an empty cache and three
installations in parallel, the first start took 5.7 s (PostgreSQL), 11.6 s (MongoDB) and 5.5 s (Valkey).
All five packages with their download caches take 1.8 GB.

The installer is a child process, for its own umask. The first run on 2 cores failed 2 of 5
installations with empty stderr. Repeating the installer showed SIGABRT with no Python frame, after
all packages were in place: 2 of 10 runs on one core, 0 of 10 on two. The probable cause is a
py-rattler thread that is still running during interpreter finalization. With `os._exit(0)` after the
installation, 0 of 40 runs on one core failed.

## PostgreSQL as root
PostgreSQL must run as another user, but root's home and pytest's `tmp_path` have mode 700.
- Loosening the ancestors' modes changes directories that are not ours (reasoning).
- A user namespace is unavailable in many containers (reasoning).
- Chosen: binaries in `/var/cache/crossfeed`, and `-D /proc/self/cwd`. The child enters the data
  directory before it drops privileges, and the link needs no permission on the ancestors. initdb,
  crash recovery, logical slots and a standby from pg_basebackup all work that way.

## No orphans
- PR_SET_PDEATHSIG fires when the starting thread exits, and is Linux only (reasoning).
- Chosen: a shell that leads the server's process group, reads a pipe from the owner and kills the
  group at end of file. Tested with a SIGKILLed owner, a paused server and a surviving forked child.

## Ports
Binding port 0 and closing it leaves the port free for others during a restart (reasoning). Instead a
port comes from below the ephemeral range, and a UDP socket on the same number is the lock.

## Proxy
One asyncio process was the only design built, since it exceeded the targets of 300 MB/s and 100,000
messages/s. One connection on loopback, three alternating runs, on a shared 32-core VM:

| Traffic | Direct | Proxy | Proxy, 50 ms delay |
|---|---|---|---|
| 1 MiB writes, MB/s | 3,178-3,753 | 1,037-2,007 | 925-961 |
| 100-byte writes, thousands/s (limited by the sender) | 136-143 | 142-187 | 142-167 |
| 1-byte round trip, microseconds | 83-97 | 194-231 | |

A log-only delay cannot classify MongoDB connections once: drivers send `getMore` on any pooled
connection, possibly compressed. The proxy therefore decodes each request and records the cursor IDs
of change streams. The first version also matched two requests that connectors use as queries (PSYNC
with an invalid offset, and a change stream opened with `batchSize` 0); they are now excluded.
