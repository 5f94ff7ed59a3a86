"""The rows of `crossfeed.egress`, from the status that the coordinator publishes."""

from collections.abc import Sequence

import msgspec

from crossfeed.model.errors import TransientError
from crossfeed.monitoring.report import STATUS_KEY, compute_cost, decode_status
from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.store.view_state import ViewStates
from crossfeed.serving.wire.startup import Login
from crossfeed.storage.metadata_store import MetadataStore


class EgressRow(msgspec.Struct, frozen=True):
    source: str
    shard: int
    cause: str
    queries: int
    source_bytes: int
    forwarded_bytes: int
    cost: float
    source_cost: float


def read_egress(metadata: MetadataStore) -> list[EgressRow]:
    try:
        entry = metadata.get(STATUS_KEY)
    except TransientError as error:
        raise SqlError(SqlState.CANNOT_CONNECT_NOW, error.message) from None
    return [
        EgressRow(
            capture.source,
            capture.shard,
            total.cause,
            total.query_count,
            total.source_byte_count,
            total.forwarded_byte_count,
            compute_cost(total.forwarded_byte_count, capture.cost_per_gb),
            compute_cost(total.source_byte_count, capture.cost_per_gb),
        )
        for capture in (decode_status(entry.value).sources if entry else ())
        for total in capture.egress
    ]


def encode_egress_variable(rows: Sequence[EgressRow], readable_views: ViewStates, login: Login) -> str:
    """Return `rows` as JSON. A user with `views` gets only their sources, and one with a row filter none."""
    states = () if login.row_filters else readable_views.values()
    sources = {shard.source for state in states for shard in state.status.shards}
    return msgspec.json.encode(
        [row for row in rows if login.view_names is None or row.source in sources]
    ).decode()
