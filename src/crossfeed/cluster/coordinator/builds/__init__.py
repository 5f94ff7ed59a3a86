"""The life cycle of one build: loading, maintenance and repair."""
