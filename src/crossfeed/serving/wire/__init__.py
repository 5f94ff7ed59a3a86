"""The PostgreSQL wire protocol: messages, types and the start of a connection."""
