"""Emits DuckDB SQL that has PostgreSQL's meaning. The entry point is in `translation`."""
