"""The `crossfeed` command."""
