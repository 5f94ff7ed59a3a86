# Three leads about the gateway

From the independent testers of the fixes, and followed up by the gateway's developer.

**Reads got 55000 after a gateway's restart: intended.** The gateway of `crossfeed run` was killed while a client polled. With 300,000 rows, four restarts gave no such error.
With 4M rows, three restarts gave 8 to 19 each, for up to 1.1 s, with "its rows are being loaded". None came after the first answer. docs/guides/querying.md now says so.

**Loading a view counts as a running query's growth: reproduced, and open.** With `memory_limit = "512MB"`, a query of constant state failed with 53200 when a load
of 60M rows with random keys, in the same process, had reached 30M. The watchdog subtracts evictable rows, but not pinned keys or the key index. It takes a node whose keys alone exceed `memory_limit`.
Subtracting those too was not done: the allocator returns freed memory only later, so the end of a replaced build could then look like growth.
`test_key_index_of_a_loading_view_is_no_growth_of_a_query` is expected to fail.

**Guards evaluate a function twice in the gateway's PostgreSQL: ruled out.** For 1,000, 300,000 and 900,000 distinct arguments, `to_hex(n) LIKE 'a%'` sent exactly that many rows,
with and without a guarded division after it. The second copy finds the first one's results in the query's cache. If that is emptied in between, one vector is sent again,
which changes no answer: volatile functions are refused, and the limit counts distinct rows.
