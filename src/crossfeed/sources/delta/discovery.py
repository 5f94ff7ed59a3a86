"""The tables that `crossfeed init` offers, each with a guessed primary key."""

import re
from collections.abc import Iterator
from typing import Any

from crossfeed.model.errors import ConfigError
from crossfeed.sources.context import ShardContext
from crossfeed.sources.delta.directory import TableDirectory
from crossfeed.sources.delta.replay import NoLogError, load_snapshot
from crossfeed.sources.discovery import (
    DiscoveredTable,
    guess_primary_key,
)


def discover_tables(context: ShardContext[Any]) -> Iterator[DiscoveredTable]:
    if "://" in context.url and re.search("[@?]", context.url):
        raise ConfigError(
            f"{context.label}: the URL contains credentials or options",
            "Write s3://BUCKET/PREFIX, and set the AWS_* environment variables.",
        )
    parent = TableDirectory(context, "*")
    with parent.translate_errors():
        names = parent.list_siblings()
    if "_delta_log" in names:
        raise ConfigError(f"{context.label}: {context.url} is itself a table", "Use its parent directory.")
    for name in names:
        directory = TableDirectory(context, name)
        with directory.translate_errors():
            try:
                snapshot = load_snapshot(directory)
            except NoLogError:
                continue
        declaration = guess_primary_key(name, list(snapshot.columns))
        yield DiscoveredTable((name,), declaration, tuple(snapshot.describe_zoneless_columns()))
