"""DuckDB SQL for PostgreSQL's functions."""
