"""A scenario on many machines, each of which runs the same command. See docs/scaling.md."""
