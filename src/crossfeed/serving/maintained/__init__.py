"""Results of grouped scans that are kept, and brought to a query's version by the signed delta.

See journal/decisions/serving/maintained-results.md.
"""
