"""The replication slot, and the reading of its log."""
