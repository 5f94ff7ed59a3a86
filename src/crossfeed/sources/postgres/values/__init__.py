"""PostgreSQL's types and binary formats, as Arrow values and as conditions."""
