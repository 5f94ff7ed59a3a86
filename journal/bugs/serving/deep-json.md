# SEC-2: deeply nested JSON ended a gateway or every replica

**Found:** By the independent client tester, with `json_contains` in DuckDB's dialect.

**Cause:** DuckDB recurses without checking its stack. Every JSON function and cast was run on 150,000 levels in a
process of its own: `json_contains`, the cast to `VARIANT`, the structure of `from_json` and a path of wildcards
crashed. A fragment was repeated for 10 s, on every node that came back.

**Fix:** `json_contains` is a macro that checks the depth. Structures and constant paths are checked in the query's
tree, since a macro would keep all JSON extraction on the gateway. `VARIANT` is refused. A fragment fails once two of
its shard's nodes were lost under it. Larger stacks were rejected: a query can build a string of gigabytes.

**Cost and limits:** `json_contains` runs on the gateway, and its result is not shared. The list comes from that
experiment and is no proof. One retry is promised, so an unknown crash still ends
two replicas.

**Test:** tests/serving/sql/test_nesting.py, `test_fragment_is_not_repeated_after_two_of_its_nodes_were_lost`

**Later finds:** The independent tester of queries ended a gateway with wildcards in a subscript, `doc['a".*.*."a']`, which DuckDB puts into a
path unescaped. The literals of subscripts and the names of fields are now counted too. A computed subscript is not refused, since the guard
cannot tell JSON from a list. The same tester found that `t.doc.json_type()` ended its session: the guard took each qualifier for an argument.
A receiver now counts once, and a schema not at all.
Computed paths and subscripts have since got a [guard at run time](folded-json-path.md), and [views](../engine/deep-json-in-a-view.md) have guards too.

**Rolling restarts:** A query that runs through the restarts of two of a shard's nodes also fails, as the manual says. That stays. A node has no shutdown work,
so the gateway cannot tell its restart from a crash, and the time until the loss says nothing either, since a scan may reach the fatal value late.
