"""Queries of tables: backfill, lookups, checksums and estimates."""
