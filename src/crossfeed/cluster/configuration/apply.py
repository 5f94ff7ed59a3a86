"""The ways in which a file's definitions reach a running pipeline: `crossfeed apply`, and SIGHUP.

Both check the file, and then store a request for the coordinator (see `storage.definition_records`).
"""

import logging
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from crossfeed.catalog.reconciliation import check_config, store_catalog
from crossfeed.cluster.configuration.reload import ConfigWatcher
from crossfeed.config.definitions import extract_definitions
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.storage.definition_records import (
    DefinitionProblem,
    DefinitionRequest,
    UnknownOutcomeError,
    read_request_state,
    store_problem,
    store_request,
)
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.pipeline_storage import PipelineStorage
from crossfeed.storage.records import read_catalog

_POLL_INTERVAL = 0.25
_logger = logging.getLogger(__name__)


@contextmanager
def record_refusal(metadata: MetadataStore, origin: str) -> Iterator[None]:
    """Store the error that ends the block, for `crossfeed status`, and raise it."""
    try:
        yield
    except UnknownOutcomeError:
        raise
    except CrossfeedError as error:
        with suppress(CrossfeedError):
            store_problem(metadata, DefinitionProblem(origin, str(error)))
        raise


def apply_coordinator_file(watcher: ConfigWatcher, storage: PipelineStorage, origin: str) -> None:
    """Handle SIGHUP in a coordinator, whether active or not."""
    with record_refusal(storage.metadata, origin):
        config = watcher.load_file()
        definitions, applied = extract_definitions(config), read_catalog(storage.metadata).applied
        # A signal that only rotates a password must not undo what has been applied from another file.
        is_outdated = (
            applied is not None
            and applied.definitions != definitions == watcher.file_definitions
            and definitions.compute_digest() in applied.replaced_digests
        )
        if is_outdated:
            _logger.warning("the views in %s have been replaced, so only its secrets are used", watcher.path)
        else:
            with suppress(TransientError):  # The request then waits until the source is reachable.
                check_config(config, storage)
            store_request(storage.metadata, DefinitionRequest(definitions, origin))
        watcher.adopt_file(config)
        watcher.file_definitions = definitions


class SupervisorConfig:
    """Keeps the file of `crossfeed run`, which its children get, in line with signals and with applies.

    Construction applies the file, and starts the background threads.

    Attributes:
        has_exports: Whether the applied definitions have any.
        reads_clock: Whether a build reads the clock source, which the file's views need not.
    """

    def __init__(self, watcher: ConfigWatcher, storage: PipelineStorage) -> None:
        self.has_exports = bool(watcher.config.exports)
        self.reads_clock = False
        self._watcher = watcher
        self._known_request_ids = {store_catalog(watcher.config, storage)}
        watcher.follow_signals(lambda: self._apply_file(storage))
        threading.Thread(target=self._follow_requests, args=(storage.metadata,), daemon=True).start()

    def _apply_file(self, storage: PipelineStorage) -> None:
        """Handle SIGHUP."""
        origin = "the reload of `crossfeed run`"
        with record_refusal(storage.metadata, origin):
            config = self._watcher.load_file()
            check_config(config, storage)
            request = DefinitionRequest(extract_definitions(config), origin)
            self._known_request_ids.add(request.request_id)
            self._watcher.adopt_file(config)
            applied = read_catalog(storage.metadata).applied
            is_unchanged = applied is not None and applied.definitions == request.definitions
            if not (is_unchanged and self._watcher.compare_with_file()[0]):  # It would only rebuild `*`.
                store_request(storage.metadata, request)

    def _follow_requests(self, metadata: MetadataStore) -> None:
        """Read the file's secrets again for each `crossfeed apply`."""
        while True:
            time.sleep(_POLL_INTERVAL)
            with suppress(TransientError):
                applied = (catalog := read_catalog(metadata)).applied
                self.reads_clock = catalog.reads_clock()
                for change in (applied, read_request_state(metadata).request):
                    if change and change.request_id not in self._known_request_ids:
                        self._known_request_ids.add(change.request_id)
                        self._watcher.adopt_file(self._watcher.load_secrets(change.definitions))
                self.has_exports = applied is not None and applied.definitions.has_exports
