"""CREATE and DROP of materialized views and saved queries, and the use of saved queries."""
