"""A build's durable state: commits, compaction and garbage collection."""
