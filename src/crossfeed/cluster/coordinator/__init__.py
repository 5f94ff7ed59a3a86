"""The coordinator role: picks positions, assigns partitions and commits versions."""
