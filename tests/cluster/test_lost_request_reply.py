"""A request whose write takes effect without a reply."""

from crossfeed.cluster.apply import record_refusal
from crossfeed.config.definitions import extract_definitions
from crossfeed.config.loader import load_config
from crossfeed.model.errors import TransientError
from crossfeed.storage.definition_records import DefinitionRequest, read_request_state, store_request
from crossfeed.storage.metadata_store import SqliteMetadataStore
from tests.cli.support import write_config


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
