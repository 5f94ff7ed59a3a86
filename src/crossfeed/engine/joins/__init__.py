"""The delta rules of joins, over tuples of slots."""
