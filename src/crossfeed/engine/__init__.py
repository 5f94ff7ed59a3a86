"""Incremental maintenance of one view over a range of partitions, with no sockets or files."""
