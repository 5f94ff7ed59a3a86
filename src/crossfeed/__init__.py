"""Joined analytics tables, kept fresh across databases from their change logs."""

__version__ = "0.5.0"
