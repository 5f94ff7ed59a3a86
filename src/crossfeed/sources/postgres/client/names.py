"""Names of tables, and of the objects that a pipeline creates in a source."""

import hashlib
import re

from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX
from crossfeed.model.types import quote_identifier
from crossfeed.sources.context import ShardContext

DEFAULT_SCHEMA = "public"
TABLE_OID_COLUMN = f"{HIDDEN_COLUMN_PREFIX}tableoid"
"""Completes the key of a table that has inheritance children."""


def get_object_name(context: ShardContext) -> str:
    """Return the name of the shard's slot and publication, which is at most 63 of `[a-z0-9_]`."""
    source = context.source_name
    if not re.fullmatch(r"[a-z0-9_]{1,32}", source):
        source = hashlib.sha256(source.encode()).hexdigest()[:16]
    return f"crossfeed_{context.pipeline_id}_{source}_{context.shard}"


def get_copy_prefix(context: ShardContext) -> str:
    """Return how the names of the temporary copies of the shard's slot start."""
    digest = hashlib.sha256(get_object_name(context).encode()).hexdigest()[:8]
    return f"crossfeed_{context.pipeline_id}_copy_{digest}"


def format_table_name(schema: str, table: str) -> str:
    """Return the canonical name, in which only an identifier with a dot or a quote is quoted."""
    parts = [table] if schema == DEFAULT_SCHEMA else [schema, table]
    return ".".join(quote_identifier(part) if re.search(r'[."]', part) else part for part in parts)


def parse_table_name(name: str) -> tuple[str, str]:
    """Return the schema and table identifiers of the canonical `name`."""
    matches = re.findall(r'"((?:[^"]|"")+)"|([^."]+)', name)
    *schema, table = (plain or quoted.replace('""', '"') for quoted, plain in matches)
    return schema[0] if schema else DEFAULT_SCHEMA, table


def quote_table_name(name: str) -> str:
    """Return the canonical `name` as a schema-qualified SQL identifier."""
    return ".".join(map(quote_identifier, parse_table_name(name)))


def quote_column_name(name: str) -> str:
    return "tableoid" if name == TABLE_OID_COLUMN else quote_identifier(name)
