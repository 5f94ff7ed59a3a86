"""The builds that a pipeline's views need, planned from its configuration and its sources."""
