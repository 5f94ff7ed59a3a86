"""The rows that a worker stores, and their columns."""
