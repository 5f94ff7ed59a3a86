"""Views that are sharded over query nodes, and gateways that hold no rows (journal/sharded-serving.md)."""
