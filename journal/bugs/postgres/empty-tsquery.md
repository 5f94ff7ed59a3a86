# STOP-2: an empty `tsquery` stopped its shard

The independent tester of PostgreSQL inserted `plainto_tsquery('english', 'the')`. The server sends that value and then
refuses to read it, with SQLSTATE XX000. Capture took that for a transient error, and retried for ever.

The empty query is now printed locally. Any other refusal by the server that is not a lack of resources, a lock or a
lost connection, and any `DataError` of the decoder, is a gap in that table alone. Before, the latter started a new log
for the whole shard. The repair's scan reads text, so the view goes on even while the row exists.

Cost: one repair of the table for each batch that has such a value. Tests: `test_opaque_values.py`.
