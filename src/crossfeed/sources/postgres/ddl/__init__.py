"""Detection of DDL, and the changes that it causes without row events."""
