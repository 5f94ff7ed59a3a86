"""The serving store: the local copy of the views that queries read."""
