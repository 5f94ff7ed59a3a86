"""What the connectors of tables in Parquet files share: Delta Lake and Iceberg."""
