# Monitoring and the operator's commands

## How `crossfeed status` gets its data

The committed records are not enough: an idle source's `complete_at` advances only in the coordinator's
memory, and errors are never stored. Only the last option was built; the others were rejected by reasoning.

| Option | Problem |
|---|---|
| Join the cluster's transport | `crossfeed run` generates a secret that only its children know |
| Call the HTTP endpoint | It is on loopback by default, so `status` would fail from any other machine |
| The coordinator writes its sample to the metadata store every second | One more small write per second, beside two per second for each lease |

The command waits for the entry to change, instead of comparing its timestamp with the local clock. That
costs up to a second, and 5 s for a stopped pipeline, but a pipeline that has just died is never shown as
running. The sample of the four-source view is 2.3 kB as JSON, and is stored compressed. Its size at 1,000
nodes was not measured.

## Which bytes to report

Only capture's writes to the object store are counted, by a wrapper around the store. Bytes from a source to
capture pass through five different drivers, so they are not counted, and every display says so. In one run
at 8,000 order changes/s, PostgreSQL's capture wrote 94 kB/s, about 11 bytes a change.

The first chart of these bytes had a linear axis. In the browser, a backfill's 14 MB/s drew the following
minutes as zero, so the axis is now logarithmic.

## Time left in a backfill

Reading a chunk and joining it count as one unit each, and the estimate uses the last 2 minutes' rate. One
run with 5.6M rows and 2 workers, on a heavily loaded machine:

| True seconds until publication | 12 | 11 | 10 | 8 | 7 | 5 | 4 |
|---|---|---|---|---|---|---|---|
| Estimate | 12.5 | 25.0 | 10.5 | 17.5 | 4.8 | 6.4 | 1.6 |

The estimate jumps because chunks are committed in a few large steps. There was none for the first 10 of 23
seconds, until the last source had planned its scan. A backfill of hours was not measured.

## The page

The server builds the page as an element tree, with SVG charts, so the serializer escapes all text and the
terminal shares the page's tables. A short script fetches and swaps the contents.

## Passwords

Replacing known passwords in log lines was rejected by reasoning: with the password `postgres`, the replaced
words would reveal it. Messages avoid quoting URLs instead, and a test searches every output and stored file
after runs with right and wrong passwords. Review found one leak: `s3://key:secret@bucket` as `storage.url`
would have been stored in the pipeline's record. The loader now refuses it.

## `check` before the pipeline has an id

The publication's name contains the pipeline's random id, and `check` may create nothing. With a temporary id
it would print a `CREATE PUBLICATION` that the first run ignores. It prints that statement only once the id
exists.

## Configuration files as people save them

Of 27 variants of one file, 19 gave the expected result, 8 were refused, and none was misread. Three refusals
did not name the cause: a Markdown fence, a no-break space and an empty file. Further trials found the same
for typographic quotes, unquoted text, `2,000` and Windows paths, and a traceback for `~unknown/path`. The
loader now names the character at the parser's position. It never quotes the line, which may hold a password.

## The lag that readers have

The status measured committed versions, so it said `fresh` and 1 s while the only gateway was paused, or spent minutes
on one version. Inferring the served version from the gateways' pins would need a history of every version's
positions, and a second rule for query nodes. Instead each gateway reports the rows of its own
`crossfeed.positions` four times a second, and the one that is furthest behind counts. The two can then not disagree.

## The page

Replacing the page's contents on each refresh lost focus and scrolling, and to keep a selection it stopped refreshing,
silently. The script now updates the existing nodes in place, in 25 lines, which keeps all three.

A cluster's configuration does not say how many workers it should have. So a role's expected count is its recent
maximum: a lost node shows as missing, and a deliberate reduction stops showing after 15 minutes.
