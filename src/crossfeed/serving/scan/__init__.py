"""Filters, groups and aggregates one version of a view (journal/decisions/serving/scan-kernel.md)."""
