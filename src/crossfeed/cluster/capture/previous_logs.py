"""Releases the replication slots at a shard's previous URLs.

A URL is stored before a session can create a slot there, and deleted once none of its servers has an obsolete
one. A slot is obsolete only while a session is open in another database or on another server. Until then, its
log can still continue.

A volume snapshot has the same files and pipeline id. So a slot stays once it is past the last checkpoint that
this pipeline had in its database, since only another pipeline can have advanced it.
"""

import logging
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress

from crossfeed.cluster.capture.identity import create_source_at, digest_url, get_last_offsets, is_other_server
from crossfeed.cluster.capture.url_files import StoredUrl, UrlFiles
from crossfeed.config.sources import PostgresConfig
from crossfeed.model.errors import ConfigError, CrossfeedError, TransientError
from crossfeed.sources.base import Source
from crossfeed.sources.registry import create_source
from crossfeed.storage.records import CaptureRecord

_FIRST_RETRY_DELAY, _MAX_RETRY_DELAY = 2.0, 60.0
_logger = logging.getLogger(__name__)


def _create_slot_source(source: Source, url: str) -> Source:
    """Return the shard of `source` at the PostgreSQL `url`, even if its type has changed since."""
    context = source.context
    if source.has_replication_slots:
        return create_source_at(source, context.shard, url)
    config = PostgresConfig(type="postgres", urls=[url] * (context.shard + 1))
    return create_source(context.source_name, context.shard, config, context.pipeline_id, context.meter)


class PreviousLogs:
    """The URLs at which one shard has been captured. `earlier_urls` only supply passwords."""

    def __init__(self, files: UrlFiles, source: Source, earlier_urls: Iterable[str] = ()) -> None:
        self._files = files
        self._known_urls = frozenset([*source.context.config.urls, *earlier_urls])
        self._urls = files.read_urls("captured")
        self._last_registration: tuple[str, frozenset[str]] | None = None
        self._failures: dict[str, str] = {}
        self._lock = threading.Lock()  # Held during a drop, so that no session opens on that server.

    def register_url(self, source: Source, record: CaptureRecord) -> None:
        """Store the URL of the last session in `record`, and that of the next. Call before that opens."""
        url, last_digest = source.context.url, record.url_digest
        self._known_urls |= set(source.context.config.urls)
        with self._lock:
            configured_urls = self._files.read_urls("configured")
            for digest in (record.previous_url_digests & configured_urls.keys()) - self._urls.keys():
                self._store_url(digest, configured_urls[digest])  # Another node has not released it.
            if record.source_type == "postgres" and last_digest not in self._urls:
                if stored := configured_urls.get(last_digest):
                    self._store_url(last_digest, stored)
                elif last_url := {digest_url(item): item for item in self._known_urls}.get(last_digest):
                    with suppress(ConfigError):
                        self._store_url(
                            last_digest, StoredUrl(_create_slot_source(source, last_url).redact_url())
                        )
            if source.has_replication_slots and self._last_registration != (url, record.locations):
                self._store_url(digest_url(url), StoredUrl(source.redact_url(), record.locations))
            self._last_registration = url, record.locations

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
        has_ended, last_offsets = threading.Event(), get_last_offsets(source.context.url, record)

        def drop_if_obsolete(server: Source) -> None:
            previous_id = server.fetch_identity([]).database_id
            if previous_id != database_id or is_other_server(server, source):
                with self._lock:
                    if has_ended.is_set():
                        raise TransientError("capture is reconnecting")
                    server.drop_inactive_log(last_offsets.get(previous_id))

        def release_until_done() -> None:
            delay = _FIRST_RETRY_DELAY
            while self._release_urls(source, record.locations, drop_if_obsolete, has_ended):
                if has_ended.wait(delay):
                    return
                delay = min(2 * delay, _MAX_RETRY_DELAY)

        if self.list_previous_urls(source):
            threading.Thread(target=release_until_done, name="previous-logs", daemon=True).start()
        try:
            yield
        finally:
            has_ended.set()

    def release_all(self, source: Source, record: CaptureRecord | None) -> list[str]:
        """Call after `source.drop`. Return a message for each URL that may still have a slot."""
        last_offsets = record.collect_last_offsets() if record else {}

        def drop_log(server: Source) -> None:
            server.drop_inactive_log(last_offsets.get(server.fetch_identity([]).database_id))

        self._delete_url(digest_url(source.context.url))
        self._last_registration = None
        return self._release_urls(source, frozenset(), drop_log, threading.Event())

    def list_failures(self) -> tuple[str, ...]:
        """Return the last message of each URL that has not been released."""
        return tuple(self._failures.copy().values())

    def describe_urls(self, source: Source) -> list[str]:
        """Return a message for each stored URL other than that of `source`."""
        return [self._describe_url(source, digest) for digest in self.list_previous_urls(source)]

    def list_previous_urls(self, source: Source) -> dict[str, StoredUrl]:
        """Return the stored URLs other than that of `source`, by digest."""
        urls = self._urls.copy()
        urls.pop(digest_url(source.context.url), None)
        return urls

    def _describe_url(self, source: Source, digest: str) -> str:
        return (
            f"a previous URL of {source.context.label} may still hold this pipeline's replication slot. If "
            "its password is no longer configured, add that to ~/.pgpass. If its server no longer exists, "
            f"stop capture and delete {self._files.get_path(digest, 'captured')}"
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
        for digest, stored in self.list_previous_urls(source).items():
            previous_url = _create_slot_source(source, stored.url).restore_url(self._known_urls)
            server_urls = _create_slot_source(source, previous_url).list_server_urls()
            causes = []
            for url in server_urls:
                try:
                    drop_log(_create_slot_source(source, url))
                except CrossfeedError as error:
                    causes.append(error.message)
            # Such a URL was another route to the current server, and need not work any more.
            is_alias = server_urls == [previous_url] and not stored.locations.isdisjoint(current_locations)
            with self._lock:
                if is_cancelled.is_set():
                    break
                if is_alias or not causes:
                    self._delete_url(digest)
                    continue
            failures.append(f"{self._describe_url(source, digest)} ({'; '.join(causes)})")
            if self._failures.get(digest) != failures[-1]:
                self._failures[digest] = failures[-1]
                _logger.error("%s", failures[-1])
        return failures

    def _store_url(self, digest: str, stored: StoredUrl) -> None:
        self._urls[digest] = stored
        self._failures.pop(digest, None)
        self._files.write_url(digest, stored, "captured")

    def _delete_url(self, digest: str) -> None:
        self._urls.pop(digest, None)
        self._failures.pop(digest, None)
        self._files.delete_url(digest, "captured")
        self._files.delete_url(digest, "configured")
