"""The PostgreSQL wire protocol: connections, sessions and the encoding of values."""
