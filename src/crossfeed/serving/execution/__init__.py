"""Runs a plan on this node: its scans, its maintained results, and the rest in DuckDB."""
