"""The gateway: views in DuckDB behind the PostgreSQL wire protocol."""
