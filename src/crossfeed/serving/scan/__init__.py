"""Filters, groups and aggregates one version of a view (journal/scan-kernel.md)."""
