# STOP-31: a key with a domain over an enum never loaded

The independent tester of PostgreSQL found that such a table fails once it needs two chunks. The operators of enums take
`anyenum`, which does not accept a domain, so the chunk's bounds had no operator.

`Catalog.format_key` casts such a column to its enum, which keeps the index usable. Chunks, pages and checksums use it,
and so does the recovery of moved rows, which had the same fault.

Failed attempt: casting plain enums too. The independent tester of the fixes showed that naming the type needs `USAGE` on
its schema (`test_only_a_domain_over_an_enum_needs_usage_of_the_enum_schema`).

Cost: a domain needs that grant, which `check` names. Test: `test_key_with_a_domain_over_an_enum_is_loaded_in_ranges`.
