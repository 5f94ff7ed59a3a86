"""How values of PostgreSQL's types are represented in DuckDB SQL."""
