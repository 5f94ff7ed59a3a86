"""Binding of the clauses of a query to a logical tree. `binder.py` is the entry point."""
