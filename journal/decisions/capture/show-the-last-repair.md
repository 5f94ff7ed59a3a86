# Show the last repair instead of refusing a copy of a source

## Problem

An unedited URL can come to lead to a physical copy, or to another Valkey or Delta Lake. Repair then replaces the views' rows, and they are `fresh` again within seconds.
Only a log line and a higher generation showed it. Three expected failures demanded that such a source be refused.

## Options

| Option | Result |
|---|---|
| Refuse it | Nothing tells it from a failover or a restored backup, so those would need an operator too |
| Refuse above a share of changed rows | An arbitrary threshold, which stops views after a long outage |
| Repair, and show the cause and the changed rows | Chosen. The URL defines the source, and the view equals it |

The summary is in the capture's record, not the view's. A Valkey resynchronization is no repair of a view: the connector emits the differences as a batch of its log. Capture sees both kinds, in the
write that makes them durable, so the summary survives a restart and costs no write of its own.

Views that share a comparison count once. For separate comparisons of one table, the largest counts. The number includes rows that changed during the gap, and a key twice if two views'
mirrors disagreed about it. A mirror on the `lookup` path is not compared, so it adds nothing.
