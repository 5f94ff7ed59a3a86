"""Splits a query into scans of views, which the store or the query nodes run, and the rest.

`typed_planner` plans PostgreSQL's dialect, and `planner` plans DuckDB's. Both give a `plan.QueryPlan`.
"""
