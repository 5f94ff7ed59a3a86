"""The capture role: one source shard's log and backfills, stored as segments."""
