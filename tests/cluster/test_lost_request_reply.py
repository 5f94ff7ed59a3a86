"""A request whose write takes effect without a reply."""

import pytest

from crossfeed.cluster.configuration.apply import record_refusal
from crossfeed.config.definitions import extract_definitions
from crossfeed.config.loader import load_config
from crossfeed.model.errors import TransientError
from crossfeed.storage.definition_records import (
    DefinitionRequest,
    finish_request,
    read_request_state,
    store_request,
)
from crossfeed.storage.metadata_store import SqliteMetadataStore
from tests.cli.support import write_config

pytestmark = pytest.mark.integration


class LostReplyStore(SqliteMetadataStore):
    has_lost_reply = False

    def commit_transaction(self, expected_revisions, writes):
        revisions = super().commit_transaction(expected_revisions, writes)
        if not self.has_lost_reply:
            self.has_lost_reply = True
            raise TransientError("the reply timed out")
        return revisions


def test_stored_request_is_not_reported_as_refused(tmp_path, create_database):
    path = write_config(tmp_path, {"east": create_database()}, {"ids": "SELECT id FROM east.orders"})
    request = DefinitionRequest(extract_definitions(load_config(path)), "the reload")
    metadata = LostReplyStore(tmp_path / "metadata")
    with record_refusal(metadata, request.origin):
        store_request(metadata, request)
    state = read_request_state(metadata)
    assert (state.request, state.problem) == (request, None)


class DelayingStore(SqliteMetadataStore):
    delayed_transaction = None

    def commit_transaction(self, *arguments):
        if self.delayed_transaction is None:
            self.delayed_transaction = arguments
            raise TransientError("the request timed out")
        return super().commit_transaction(*arguments)


def test_delayed_write_cannot_follow_a_finished_request(tmp_path):
    path = write_config(tmp_path, {"east": "postgresql://unused"}, {"ids": "SELECT id FROM east.orders"})
    metadata = DelayingStore(tmp_path / "metadata")
    for origin in ("the first apply", "a later apply"):
        store_request(metadata, DefinitionRequest(extract_definitions(load_config(path)), origin))
        finish_request(metadata, read_request_state(metadata).request_revision, None)
    metadata.commit_transaction(*metadata.delayed_transaction)
    assert read_request_state(metadata).request is None
