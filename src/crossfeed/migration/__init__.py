"""The migration of a pipeline from format 1 to format 2."""
