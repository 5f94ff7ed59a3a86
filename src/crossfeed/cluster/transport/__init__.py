"""Authenticated connections between nodes, and their messages."""
