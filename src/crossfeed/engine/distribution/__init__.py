"""Which range holds a row, and how rows travel between ranges."""
