"""The choice and the upkeep of partial mirrors."""
