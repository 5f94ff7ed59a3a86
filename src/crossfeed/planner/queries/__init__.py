"""Gives queries in DuckDB's dialect, and row filters, the meaning that their expressions have in a view."""
