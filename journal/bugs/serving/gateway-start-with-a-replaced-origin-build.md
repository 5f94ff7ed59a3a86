# A gateway could not start while a replaced build was a donor

**Found:** By the independent tester of the core: `KeyError` at every start of a gateway or query node.

**Cause:** A build that is superseded from the start never creates the event that its task deletes at the end.

**Fix:** The event is removed if it exists.

**Cost and limits:** None.

**Test:** `test_node_starts_while_a_replaced_build_is_in_the_catalog`
