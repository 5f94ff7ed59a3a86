"""Value types that every other package shares: positions, schemas, changes, plans and errors."""
