"""Queries that read the rows of a table."""
