# Many maps with a repeated key held up their source for minutes

The independent tester of the connectors inserted 100,000 such maps into ClickHouse. Errors were located by bisection, and each step was a DuckDB query.

Repeated keys are now found for all rows at once, and the values that Arrow refuses are removed before DuckDB formats the rest in one query. Delta Lake shares
that code. Test: `test_repeated_map_keys_cost_no_queries_of_their_own`.
