"""The records through which the definitions of sources and views change.

The authoritative copy is `Catalog.applied`, so it changes atomically with the builds that were planned from
it. Anyone may store a request to replace it. Only the coordinator accepts or refuses one.

| Key | Value |
|---|---|
| `definitions/request` | The `DefinitionRequest` that has no outcome yet. A later one replaces it |
| `definitions/problem` | The last `DefinitionProblem`, until a request is accepted |
| `request-fence` | Rewritten with each request and outcome, so that an earlier, delayed write fails |
"""

import secrets
import time
from typing import NamedTuple

import msgspec

from crossfeed.config.definitions import Definitions
from crossfeed.config.sql_views import SqlView
from crossfeed.model.errors import TransientError
from crossfeed.storage.metadata_store import ABSENT, MetadataStore
from crossfeed.storage.owned_record import OwnedRecord

DEFINITIONS_PREFIX = "definitions/"
REQUEST_FENCE_KEY = "request-fence"
_REQUEST_KEY = f"{DEFINITIONS_PREFIX}request"
_PROBLEM_KEY = f"{DEFINITIONS_PREFIX}problem"
_MAX_REPLACED_DIGEST_COUNT = 1000
_STORE_TIMEOUT, _RETRY_DELAY = 30.0, 0.1


class UnknownOutcomeError(TransientError):
    """The metadata store has stopped answering during the write of a request."""


class DefinitionRequest(msgspec.Struct, frozen=True):
    """`origin` names the command or signal, for messages."""

    definitions: Definitions
    origin: str
    request_id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))


class AppliedDefinitions(msgspec.Struct, frozen=True):
    """The last accepted request.

    Attributes:
        revision: Starts at 1, and rises whenever `definitions` change.
        replaced_digests: Those of the earlier revisions, by which a file is recognized as outdated.
        sql_views: Those that statements have defined. No request changes them.
    """

    definitions: Definitions
    revision: int
    request_id: str
    replaced_digests: tuple[str, ...] = ()
    sql_views: dict[str, SqlView] = {}


class DefinitionProblem(msgspec.Struct, frozen=True):
    """Why a file was refused at the Unix time `time`, or why its request still waits, if `is_pending`."""

    origin: str
    message: str
    request_id: str = ""
    is_pending: bool = False
    time: float = msgspec.field(default_factory=time.time)

    def __str__(self) -> str:
        return f"{self.origin} {'is waiting' if self.is_pending else 'was refused'}: {self.message}"


class RequestState(NamedTuple):
    request: DefinitionRequest | None
    request_revision: int
    problem: DefinitionProblem | None


def accept_request(applied: AppliedDefinitions | None, request: DefinitionRequest) -> AppliedDefinitions:
    """Return the successor of `applied`."""
    if applied is None:
        return AppliedDefinitions(request.definitions, 1, request.request_id)
    digest = applied.definitions.compute_digest()
    if digest == request.definitions.compute_digest():
        return msgspec.structs.replace(applied, request_id=request.request_id)
    digests = (*applied.replaced_digests, digest)[-_MAX_REPLACED_DIGEST_COUNT:]
    return AppliedDefinitions(
        request.definitions, applied.revision + 1, request.request_id, digests, applied.sql_views
    )


def _decode_record(key: str, value: bytes) -> DefinitionRequest | DefinitionProblem:
    if key == _REQUEST_KEY:
        return msgspec.msgpack.decode(value, type=DefinitionRequest)
    return msgspec.msgpack.decode(value, type=DefinitionProblem)


def read_request_state(metadata: MetadataStore) -> RequestState:
    state = RequestState(None, ABSENT, None)
    for value, revision in metadata.get_decoded_prefix(DEFINITIONS_PREFIX, _decode_record).values():
        if isinstance(value, DefinitionRequest):
            state = state._replace(request=value, request_revision=revision)
        else:
            state = state._replace(problem=value)
    return state


def store_request(metadata: MetadataStore, request: DefinitionRequest) -> None:
    """Raises `UnknownOutcomeError` if a write may have taken effect. Storing a request twice is harmless."""
    metadata.get(_REQUEST_KEY)  # A store that is down has certainly not changed.
    deadline = time.monotonic() + _STORE_TIMEOUT
    while True:
        try:
            fence = metadata.get(REQUEST_FENCE_KEY)
            writes = {_REQUEST_KEY: msgspec.msgpack.encode(request), REQUEST_FENCE_KEY: b"1"}
            if metadata.commit_transaction({REQUEST_FENCE_KEY: fence.revision if fence else ABSENT}, writes):
                return
        except TransientError as error:
            if time.monotonic() > deadline:
                raise UnknownOutcomeError(
                    f"the request may or may not have been stored: {error.message}",
                    "Once the metadata store answers, `crossfeed apply --dry-run` shows what differs.",
                ) from error
            time.sleep(_RETRY_DELAY)


def store_problem(metadata: MetadataStore, problem: DefinitionProblem) -> None:
    OwnedRecord.acquire(metadata, _PROBLEM_KEY, DefinitionProblem, lambda stored: problem)


def finish_request(metadata: MetadataStore, request_revision: int, refusal: DefinitionProblem | None) -> None:
    """Replace the request by its outcome, unless a later one has replaced it."""
    problem = msgspec.msgpack.encode(refusal) if refusal else None
    writes = {_REQUEST_KEY: None, _PROBLEM_KEY: problem, REQUEST_FENCE_KEY: b"1"}
    metadata.commit_transaction({_REQUEST_KEY: request_revision}, writes)
