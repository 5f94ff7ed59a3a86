"""Gives each call of a PostgreSQL function its exact result in DuckDB.

See journal/decisions/serving/function-templates.md.
"""
