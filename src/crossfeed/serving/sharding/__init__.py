"""Views that are sharded over query nodes, and gateways that hold no rows.

See journal/decisions/serving/sharded-serving.md.
"""
