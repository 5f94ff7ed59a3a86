"""The Delta Lake connector, which reads the change data feed."""
