"""Publication of views as Delta Lake tables."""
