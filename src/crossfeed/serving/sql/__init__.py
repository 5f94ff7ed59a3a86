"""The SQL front end: from a client's statement to its result."""
