"""Connections, and what all other parts need to talk to the server."""
