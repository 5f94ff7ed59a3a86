"""What operators see of a pipeline: its status, metrics, health endpoints, status page and logs."""
