"""The connected nodes, and the ranges and shards that they hold."""
