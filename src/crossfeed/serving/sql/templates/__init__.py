"""Gives each call of a PostgreSQL function its exact result in DuckDB (journal/function-templates.md)."""
