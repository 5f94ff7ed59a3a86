"""The checks that a shard's URL leads to the same database as before, and to no other shard's.

A repair makes the views equal to whatever the URL leads to. So another database is accepted only if the
operator has asked for it, by editing the URL.

Each capture stores its locations before it reads those of the other shards. Of two captures of the same
rows, at least the later one therefore sees the other, and captures nothing.

A capture whose database may now be another's abandons its log before it replaces its locations. Its views
then wait for its repair, and cannot publish the other shard's copy of the rows beside its own. Locations
change when a server restarts, so a new log also waits for a shard whose URL or slot shows that it was here.
In a store without slots, it waits for every shard that may have been: one that lacks the same edit of URLs.
After an edit of its own URL, it waits for a comparison with every shard that may have the same database.
"""

import hashlib
import itertools
import logging
import re
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress

from msgspec.structs import replace

from crossfeed.cluster.capture.location_requests import find_requested_locations, read_other_records
from crossfeed.model.errors import ConfigError, CrossfeedError, DataError, LogGapError, TransientError
from crossfeed.sources.base import Source
from crossfeed.sources.identity import SourceIdentity, check_distinct_shards, check_shard_identities
from crossfeed.sources.registry import create_source
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.owned_record import OwnedRecord, read_record
from crossfeed.storage.records import CaptureRecord, ShardId

_CREDENTIALS_PATTERN = re.compile(
    r"(?<=://).*@|(?:password|secret)\w*\s*=\s*(?:'[^']*'|[^&\s]*)", re.IGNORECASE
)
_logger = logging.getLogger(__name__)


def verify_identity(
    source: Source, table_names: Sequence[str], record: OwnedRecord[CaptureRecord], metadata: MetadataStore
) -> str:
    """Return the `SourceIdentity.database_id` that the next session may capture.

    A refusal is a `TransientError`, so that no view is planned again for the wrong database's schema, and a
    standby, whose route may lead to the right one, gets its turn.
    """
    context, stored = source.context, record.value
    if stored.checkpoint and find_previous_url(source, stored):
        raise LogGapError(f"the previous URL of {context.label} now belongs to another shard")
    earlier_records = read_other_records(source, metadata)  # Requests and answers must precede the query.
    is_same_type = stored.source_type == context.config.type
    identity = source.fetch_identity(table_names, stored.checkpoint if is_same_type else None)
    if stored.url_digest == digest_url(context.url) and not identity.matches_database_id(stored.database_id):
        raise TransientError(
            f"{context.label}: the URL leads to {identity.database_id or 'a cluster'}, but the views hold "
            f"the rows of {stored.database_id}",
            "Make the URL lead there again. To replace the rows with those of the new database, edit the "
            "URL, for example by adding a parameter with its default value, and reload the configuration.",
        )
    if len(context.config.urls) > 1:
        is_same_database = identity.database_id and identity.database_id == stored.database_id
        has_moved = stored.locations and stored.locations.isdisjoint(identity.locations)
        is_first_start = not stored.url_digest
        has_new_server = is_first_start or (has_moved and stored.url_digest != digest_url(context.url))
        if has_new_server and identity.possible_locations:
            _check_possible_replicas(source, identity, table_names, is_first_start)
        if has_moved and not is_same_database and is_url_edited(context.url, stored):
            raise LogGapError(f"the edited URL of {context.label} leads to another database")
    if len(context.config.urls) > 1 or source.has_replication_slots:
        compared_locations = find_requested_locations(source, earlier_records)
        _write_if_changed(
            record, replace(stored, locations=identity.locations, compared_locations=compared_locations)
        )
    awaited_shards = _check_other_shards(source, identity, stored, earlier_records, metadata)
    if awaited_shards:
        _write_if_changed(record, replace(record.value, awaited_shards=frozenset(awaited_shards)))
        raise TransientError(
            f"the edited URL of {context.label} may lead to the server of shard {awaited_shards[0]}, which "
            "this capture cannot query, and waits until the capture of that shard has compared the two",
            f"Check the URL, and run the capture and the server of shard {awaited_shards[0]}.",
        )
    if earlier_records and stored.checkpoint is None and not matches_last_url(context.url, stored):
        later_locations = source.fetch_identity(table_names).locations
        if identity.locations and identity.locations.isdisjoint(later_locations):
            raise TransientError(f"{context.label} restarted while it was compared with the other shards")
    return identity.database_id


def store_database_id(source: Source, database_id: str, record: OwnedRecord[CaptureRecord]) -> None:
    """Call once a session has opened, since until then the previous database's log can still continue."""
    value = replace(
        record.value,
        database_id=database_id,
        url_digest=digest_url(source.context.url),
        awaited_shards=frozenset(),
        last_offsets=get_last_offsets(source.context.url, record.value),
    )
    _write_if_changed(record, value)


def get_last_offsets(url: str, record: CaptureRecord) -> dict[str, int]:
    """Return the `CaptureRecord.last_offsets` that apply to the slots at other URLs than `url`."""
    return record.collect_last_offsets() if is_url_edited(url, record) else record.last_offsets


def _write_if_changed(record: OwnedRecord[CaptureRecord], value: CaptureRecord) -> None:
    if value != record.value:
        record.write(value)


def is_url_edited(url: str, record: CaptureRecord) -> bool:
    """Return whether `url` differs from that of the log in `record`, other than in its credentials."""
    return record.checkpoint is not None and not matches_last_url(url, record)


def matches_last_url(url: str, record: CaptureRecord) -> bool:
    """Return whether `url` can be that of the last session in `record`, even if its log is abandoned."""
    return record.url_digest in ("", digest_url(url))


def is_other_server(previous: Source, current: Source) -> bool:
    """Return whether the URLs provably lead to different servers, which may be clones.

    A restart also changes the locations, so those of `previous` are read before and after the others.
    """
    if digest_url(previous.context.url) == digest_url(current.context.url):
        return False
    before, other, after = (source.fetch_identity([]).locations for source in (previous, current, previous))
    return before == after and before.isdisjoint(other)


def compute_url_digests(source: Source) -> tuple[int, ...]:
    """Return the `CaptureRecord.url_digests` of a session of `source`. A store with slots needs none."""
    urls = () if source.has_replication_slots else source.context.config.urls
    return tuple(int(digest_url(url)[:8], 16) for url in urls)


def create_previous_source(source: Source, record: CaptureRecord) -> Source | None:
    """Return `source` with the URL of its last session, if that has moved to another shard."""
    url = find_previous_url(source, record)
    return None if url is None else create_source_at(source, source.context.shard, url)


def drop_logs(source: Source, is_obsolete: Callable[[ShardId], bool]) -> None:
    """Release what the database of `source` holds for each shard that `is_obsolete`."""
    _drop_shards(source, source.list_shards_with_objects(), is_obsolete)


def _drop_shards(source: Source, shards: Sequence[int], is_obsolete: Callable[[ShardId], bool]) -> None:
    for shard in shards:
        if is_obsolete(ShardId(source.context.source_name, shard)):
            create_source_at(source, shard, source.context.url).drop(keeps_other_databases=True)


def drop_logs_of_moved_shards(source: Source, database_id: str, metadata: MetadataStore) -> None:
    """Call after `verify_identity`, which shows that no other shard is starting a log in this database."""

    def has_left(shard_id: ShardId) -> bool:
        if shard_id.shard == source.context.shard:
            return False
        other = read_record(metadata, shard_id.key, CaptureRecord)
        if other is None:
            return False
        if other.checkpoint is None or other.database_id not in ("", database_id):
            return True
        # A clone has the same `database_id`, so the server at the URL of that log is compared.
        urls, shard = source.context.config.urls, shard_id.shard
        if shard >= len(urls) or other.url_digest != digest_url(urls[shard]) or not other.locations:
            return False
        try:
            return is_other_server(create_source_at(source, shard, urls[shard]), source)
        except CrossfeedError as error:
            _logger.warning("%s keeps the replication slot of shard %d: %s", database_id, shard, error)
            return False

    try:
        if len(source.context.config.urls) > 1:
            _drop_shards(source, source.list_shards_with_logs(), has_left)
    except (ConfigError, DataError) as error:
        _logger.warning("%s may still hold the replication slot of another shard: %s", database_id, error)


def create_source_at(source: Source, shard: int, url: str) -> Source:
    context = source.context
    config = context.config.model_copy(update={"urls": [url] * max(len(context.config.urls), shard + 1)})
    return create_source(context.source_name, shard, config, context.pipeline_id, context.meter)


def find_previous_url(source: Source, record: CaptureRecord) -> str | None:
    """Return the URL of the last session in `record`, if only other shards of `source` have it now."""
    urls_by_digest = {digest_url(url): url for url in source.context.config.urls}
    del urls_by_digest[digest_url(source.context.url)]
    return urls_by_digest.get(record.url_digest)


def _check_possible_replicas(
    source: Source, identity: SourceIdentity, table_names: Sequence[str], is_first_start: bool
) -> None:
    """Repeat planning's proof that the shards differ. The servers are queried, so a new grant counts.

    At the first start, a conclusive `identity` needs no answer from another shard. That shard's capture runs
    this check too, or has conclusive locations, which `_check_other_shards` compares.
    """

    def fetch_identity(shard: int, url: str) -> SourceIdentity:
        if shard == source.context.shard:
            return identity
        try:
            return create_source_at(source, shard, url).fetch_identity(table_names)
        except CrossfeedError as error:
            if not is_first_start:
                raise
            if hint := next(filter(None, identity.possible_locations.values()), None):
                message = f"{source.context.label} may be a replica of shard {shard}: {error.message}"
                raise TransientError(message, hint) from None
            return SourceIdentity(frozenset())

    try:
        identities = [fetch_identity(shard, url) for shard, url in enumerate(source.context.config.urls)]
        check_shard_identities(source.context.source_name, identities)
    except ConfigError as error:
        raise TransientError(error.message, error.hint) from None


def _check_other_shards(
    source: Source,
    identity: SourceIdentity,
    record: CaptureRecord,
    earlier_records: Mapping[int, CaptureRecord],
    metadata: MetadataStore,
) -> list[int]:
    """Return the shards whose captures must compare their servers with `identity` before a new log starts."""

    def is_previous_reader(shard: int, other: CaptureRecord) -> bool:
        if other.database_id != identity.database_id:
            return False
        if _lacks_url_edit(source, record, shard, other):
            return True
        # In the files of two nodes, the same URL can lead to different databases.
        has_taken_url = other.url_digest == digest_url(source.context.url) and record.url_digest not in (
            "",
            other.url_digest,
        )
        return is_url_edited(source.context.config.urls[shard], other) and (
            has_taken_url or shard in source.list_shards_with_logs()
        )

    def fetch_locations(shard: int, other: CaptureRecord) -> frozenset[str] | None:
        """Return the present locations of the log in `other`, if this process can query its server."""
        url = source.context.config.urls[shard]
        if other.url_digest == digest_url(url):
            with suppress(CrossfeedError):
                return create_source_at(source, shard, url).fetch_identity([]).locations
        return None

    name, own_shard, awaited_shards = source.context.source_name, source.context.shard, []
    is_edited = not matches_last_url(source.context.url, record)
    for shard, other in read_other_records(source, metadata).items():
        locations = other.locations
        if is_edited and other.checkpoint and other.database_id == identity.database_id:
            present_locations = fetch_locations(shard, other)  # The stored ones may predate a restart.
            locations |= present_locations or frozenset()
            earlier = earlier_records.get(shard)
            is_compared = earlier is not None and identity.locations <= earlier.compared_locations
            if record.checkpoint is None and present_locations is None and not is_compared:
                awaited_shards.append(shard)
        try:
            check_distinct_shards(name, {own_shard: identity.locations, shard: locations})
        except ConfigError as error:
            raise TransientError(error.message, error.hint) from None
        if record.checkpoint is None and is_previous_reader(shard, other):
            raise TransientError(
                f"{source.context.label} may have the previous database of shard {shard}, whose capture "
                "has not yet adopted its new URL",
                "Run that capture with the same file.",
            )
    return awaited_shards


def _lacks_url_edit(source: Source, record: CaptureRecord, shard: int, other: CaptureRecord) -> bool:
    """Return whether the log in `other` predates an edit of the URLs that has moved its `shard`.

    Two nodes can have different URLs for good. So `other` must also have one that was in `record` too.
    """
    digests = compute_url_digests(source)
    if not (other.checkpoint and other.url_digests) or other.url_digests[shard] == digests[shard]:
        return False
    versions = itertools.zip_longest(other.url_digests, record.url_digests, digests)
    return any(other_digest == previous != current for other_digest, previous, current in versions)


def digest_url(url: str) -> str:
    """Return a digest of `url` without its credentials."""
    return hashlib.sha256(_CREDENTIALS_PATTERN.sub("", url).encode()).hexdigest()[:16]
