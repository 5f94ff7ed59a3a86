"""Translates the definition of a view from PostgreSQL's dialect, for the planner."""
