"""Converts the tree of a query that PostgreSQL has analyzed to the small typed tree of `tree`."""
