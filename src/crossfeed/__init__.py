"""Joined analytics tables, kept fresh across databases from their change logs."""
