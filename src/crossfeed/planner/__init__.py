"""Translation of view SQL into an incremental maintenance plan."""
