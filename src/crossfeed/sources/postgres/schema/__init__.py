"""The captured tables in the server's catalog, and in the publication."""
