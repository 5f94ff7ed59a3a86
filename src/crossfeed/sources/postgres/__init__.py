"""The PostgreSQL connector: logical replication with pgoutput, and backfill with binary COPY."""
