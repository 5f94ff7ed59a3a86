"""Machine code for the stages of a kernel program. See journal/decisions/serving/compiled-scans.md."""
