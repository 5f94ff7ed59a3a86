"""The connector for Apache Iceberg. PyIceberg reads the catalogs and the metadata."""

from crossfeed.sources.extras import check_extra

check_extra("iceberg", "pyiceberg")
