"""Encodes result rows in PostgreSQL's text and binary formats."""
