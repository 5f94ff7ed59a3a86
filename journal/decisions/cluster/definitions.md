# One copy of the definitions, and metadata of any size

## Problem

Three faults had one theme: the coordinator trusted its own state more than the store's.

- Each coordinator reconciled the catalog with its own file when it took over. A standby with last week's file
  deleted a view and reverted another.
- The catalog was one etcd value. At 145 three-table views, or 60 of 100 columns, it passed 1.5 MiB. The client
  treated every etcd error as an outage, so the write was retried for ever under the catalog's lock. Each
  transaction of a gateway also fetched and decoded that value, in 77 ms.
- Fencing was per record, by compare-and-swap. A paused coordinator could still delete a record that its
  successor had created.

## Who decides the definitions

| Option | Outcome |
|---|---|
| Compare files by modification time or by a number in them | Rejected. Deployment tools rewrite times, and users forget numbers |
| `apply` plans the views and writes the catalog | Rejected. Planning must exclude a build's first commit, which only the coordinator can do |
| A record of definitions beside the catalog | Rejected. Capture could see new builds with old column settings, and needed a rule for which to believe |
| **The definitions are a field of the catalog, and others store a request** | Chosen. One write changes both, and capture gets both in the message that it already had |

URLs are not stored, even as `${VARIABLE}` templates: nothing proves that a URL has no literal password. The price
is that a new source must reach the coordinators' files. A coordinator without its URL still maintains its views,
because only planning needs it.

SIGHUP was the awkward case. It must keep applying an edited file, but it is also how a password is rotated, on a
node whose views may be outdated. So the catalog keeps digests of replaced revisions, and a signal does not
apply a file that is one of those and has not changed since the process read it.

Format 1 stored no SQL. A coordinator supplies its file only if that matches the stored digests, and otherwise
runs the builds as they are and reports the difference. No record had to be rewritten.

## Size

| Option | Outcome |
|---|---|
| A key for each build's definition | Rejected. etcd takes 128 operations in a transaction, so an atomic edit of many views still needs an index and garbage collection. The status, the serving directory and a capture's record grow with the views too |
| Large records in the object store | Rejected. A gateway's confirmation would depend on two stores |
| **Compression and chunks inside the etcd store** | Chosen. It covers every record, and SQLite needs nothing |

An edit still rewrites the whole catalog, and every reader decodes it once. That is per apply, not per version.

Readers keep their last result and ask for keys with a later revision. etcd's count ignores that filter, so a count
that differs reveals a deletion, and only then is the prefix read again. A watch would save the request, but a
gateway's confirmation must be linearizable. With 1,000 views of 100 columns and one new version, a read transfers
under 10 kB.

## Fencing

The coordinator writes its epoch to one key, and every later transaction compares that key's revision. This also
took two things out of a takeover: a write for each view, and the reconciliation, which parsed every view's SQL.

## The client

I looked for a library to replace the 100 lines of HTTP, and tried none. From their descriptions: `aetcd` is
asynchronous, and most callers here are threads. The `etcd3gw` family wraps the same JSON gateway, and would leave
failover and the types of errors to us. The gateway's one loss is that a certificate cannot name the user.
