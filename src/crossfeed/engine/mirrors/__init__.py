"""The resolution of a source's changes against a mirror."""
