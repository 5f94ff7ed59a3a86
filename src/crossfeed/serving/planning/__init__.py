"""Splits a DuckDB query into scans of views, which the store or the query nodes run, and the rest."""
