"""What the cost model needs to know about a collection, from its indexes and two small samples."""

from typing import Any

import pyarrow as pa

from crossfeed.model.errors import ConfigError
from crossfeed.model.schema import TableProfile
from crossfeed.sources.mongodb.client import Client, CommandError
from crossfeed.sources.mongodb.layout import CollectionLayout

_HISTORY_PARAMETER = "minSnapshotHistoryWindowInSeconds"
_DEFAULT_HISTORY_SECONDS = 300
_SIZE_SAMPLE_COUNT = 300
_SELECTIVITY_SAMPLE_COUNT = 2_000


def profile_collection(client: Client, layout: CollectionLayout) -> TableProfile:
    return TableProfile(
        row_size=_estimate_row_size(client, layout),
        selectivity=_estimate_selectivity(client, layout),
        has_partial_updates=bool(layout.nodes),
        history_seconds=fetch_history_seconds(client),
        indexed_columns=_list_indexed_columns(client, layout),
    )


def fetch_history_seconds(client: Client) -> int:
    """Return the server's setting, or the default if it is a mongos or does not let the user read it."""
    try:
        reply = client.run_command({"getParameter": 1, _HISTORY_PARAMETER: 1}, database_name="admin")
    except (ConfigError, CommandError):
        return _DEFAULT_HISTORY_SECONDS
    return int(reply.get(_HISTORY_PARAMETER, _DEFAULT_HISTORY_SECONDS))


def _estimate_row_size(client: Client, layout: CollectionLayout) -> float:
    """Neighbouring documents compress better than random ones, so this samples as a scan would read."""
    command = {"find": layout.table.name, "projection": layout.projection, "singleBatch": True}
    (documents,) = client.read_batches(command | {"batchSize": _SIZE_SAMPLE_COUNT})
    if not len(documents):
        return TableProfile().row_size
    return len(pa.compress(documents.data, "zstd")) / len(documents)


def _estimate_selectivity(client: Client, layout: CollectionLayout) -> float:
    if not layout.filter:
        return 1.0
    pipeline = [
        {"$sample": {"size": _SELECTIVITY_SAMPLE_COUNT}},
        {"$project": layout.projection},
        {"$facet": {"all": [{"$count": "n"}], "passing": [{"$match": layout.filter}, {"$count": "n"}]}},
    ]
    command = {"aggregate": layout.table.name, "pipeline": pipeline, "allowDiskUse": True, "cursor": {}}
    (result,) = client.read_documents(command | layout.query_options)
    counts = {name: sum(group["n"] for group in groups) for name, groups in result.items()}
    return (counts["passing"] + 1) / (counts["all"] + 1)


def _list_indexed_columns(client: Client, layout: CollectionLayout) -> frozenset[str]:
    indexes = filter(_has_every_document, client.read_documents({"listIndexes": layout.table.name}))
    return frozenset(
        name
        for index in indexes
        for name, field in layout.query_fields.items()
        if field.path == next(iter(index["key"]))
        and (field.column.type != "VARCHAR" or index.get("collation") == layout.collation)
    )


def _has_every_document(index: dict[str, Any]) -> bool:
    """Whether `index` answers any equality on its first field. Text and geospatial indexes omit documents."""
    is_ordinary = all(kind == "hashed" or not isinstance(kind, str) for kind in index["key"].values())
    return is_ordinary and not index.get("hidden") and "partialFilterExpression" not in index
