"""A serving node's processes: one writer that applies versions, and readers that answer queries."""
