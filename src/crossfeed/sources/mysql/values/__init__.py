"""Column types, and the decoding of values from row events and from query results."""
