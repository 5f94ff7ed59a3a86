"""The scenario runner: what a run does, records and reports, on any deployment."""
