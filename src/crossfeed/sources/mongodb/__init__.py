"""The MongoDB connector: change streams, and range scans of `_id`."""
