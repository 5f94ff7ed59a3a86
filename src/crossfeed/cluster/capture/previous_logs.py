"""Releases the replication slots at a shard's previous URLs.

A URL is stored before a session can create a slot there, and deleted once none of its servers has an obsolete
one. A slot is obsolete only while a session is open in another database or on another server. Until then, its
log can still continue.
"""

import logging
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from crossfeed.cluster.capture.identity import create_source_at, digest_url, is_other_server
from crossfeed.cluster.capture.url_files import StoredUrl, UrlFiles
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.sources.base import Source
from crossfeed.storage.records import CaptureRecord

_FIRST_RETRY_DELAY, _MAX_RETRY_DELAY = 2.0, 60.0
_logger = logging.getLogger(__name__)


class PreviousLogs:
    """The URLs at which one shard has been captured. `first_source` has the URL of the process's start."""

    def __init__(self, files: UrlFiles, first_source: Source) -> None:
        self._files = files
        self._first_source = first_source
        self._urls = files.read_urls("captured")
        self._logged_messages: dict[str, str] = {}
        self._lock = threading.Lock()  # Held during a drop, so that no session opens on that server.

    def register_url(self, source: Source, record: CaptureRecord) -> None:
        """Store the URL of the last session in `record`, and that of the next. Call before that opens."""
        candidates = [stored.url for stored in self._files.read_urls("configured").values()]
        if self._first_source.has_replication_slots:
            candidates.insert(0, self._first_source.context.url)
        if source.has_replication_slots:
            candidates += source.context.config.urls
        with self._lock:
            last_url = {digest_url(url): url for url in candidates}.get(record.url_digest)
            if last_url and record.url_digest not in self._urls:
                self._store_url(StoredUrl(last_url))
            if source.has_replication_slots:
                self._store_url(StoredUrl(source.context.url, record.locations))

    @contextmanager
    def release_during_session(
        self, source: Source, database_id: str, record: CaptureRecord
    ) -> Iterator[None]:
        """Enter once a session of `source` has opened. `record` still describes the previous session."""
        is_other_database = record.database_id not in ("", database_id)
        if source.has_replication_slots and is_other_database and record.url_digest not in self._urls:
            _logger.warning(
                "the URL of %s is not known on this node. Drop its slot and publication named crossfeed_%s_*",
                record.database_id,
                source.context.pipeline_id,
            )
        for digest in self._files.read_urls("configured").keys() - {digest_url(source.context.url)}:
            self._files.delete_url(digest, "configured")
        has_ended = threading.Event()

        def drop_if_obsolete(server: Source) -> None:
            if server.fetch_identity([]).database_id != database_id or is_other_server(server, source):
                with self._lock:
                    if has_ended.is_set():
                        raise TransientError("capture is reconnecting")
                    server.drop_inactive_log()

        def release_until_done() -> None:
            delay = _FIRST_RETRY_DELAY
            while self._release_urls(source, record.locations, drop_if_obsolete, has_ended):
                if has_ended.wait(delay):
                    return
                delay = min(2 * delay, _MAX_RETRY_DELAY)

        if self._list_previous_urls(source):
            threading.Thread(target=release_until_done, name="previous-logs", daemon=True).start()
        try:
            yield
        finally:
            has_ended.set()

    def release_all(self, source: Source) -> list[str]:
        """Call after `source.drop`. Return a message for each URL that may still have a slot."""
        self._delete_url(digest_url(source.context.url))
        return self._release_urls(
            source, frozenset(), lambda server: server.drop_inactive_log(), threading.Event()
        )

    def describe_urls(self, source: Source) -> list[str]:
        """Return a message for each stored URL other than that of `source`."""
        return [self._describe_url(source, digest) for digest in self._list_previous_urls(source)]

    def _list_previous_urls(self, source: Source) -> dict[str, StoredUrl]:
        urls = self._urls.copy()
        urls.pop(digest_url(source.context.url), None)
        return urls

    def _describe_url(self, source: Source, digest: str) -> str:
        return (
            f"a previous URL of {source.context.label} may still hold this pipeline's replication slot. If "
            f"its server no longer exists, stop capture and delete {self._files.get_path(digest, 'captured')}"
        )

    def _release_urls(
        self,
        source: Source,
        current_locations: frozenset[str],
        drop_log: Callable[[Source], None],
        is_cancelled: threading.Event,
    ) -> list[str]:
        """Try each server of each previous URL once, and return the failures."""
        failures = []
        for digest, stored in self._list_previous_urls(source).items():
            server_urls = create_source_at(source, source.context.shard, stored.url).list_server_urls()
            causes = []
            for url in server_urls:
                try:
                    drop_log(create_source_at(source, source.context.shard, url))
                except CrossfeedError as error:
                    causes.append(error.message)
            # Such a URL was another route to the current server, and need not work any more.
            is_alias = server_urls == [stored.url] and not stored.locations.isdisjoint(current_locations)
            with self._lock:
                if is_cancelled.is_set():
                    break
                if is_alias or not causes:
                    self._delete_url(digest)
                    continue
            failures.append(f"{self._describe_url(source, digest)} ({'; '.join(causes)})")
            if self._logged_messages.get(digest) != failures[-1]:
                self._logged_messages[digest] = failures[-1]
                _logger.error("%s", failures[-1])
        return failures

    def _store_url(self, stored: StoredUrl) -> None:
        if self._urls.get(digest := digest_url(stored.url)) != stored:
            self._urls[digest] = stored
            self._files.write_url(stored, "captured")

    def _delete_url(self, digest: str) -> None:
        self._urls.pop(digest, None)
        self._files.delete_url(digest, "captured")
        self._files.delete_url(digest, "configured")
