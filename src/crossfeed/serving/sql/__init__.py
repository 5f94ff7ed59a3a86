"""The SQL front end: parses, checks and analyzes a statement, and translates it for DuckDB."""
