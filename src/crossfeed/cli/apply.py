"""`crossfeed apply`: makes a file's sources and views those of the whole pipeline."""

import sys
import time
from contextlib import suppress

from crossfeed.catalog.reconciliation import check_config
from crossfeed.cluster.configuration.apply import record_refusal
from crossfeed.cluster.configuration.settings_check import fetch_differences
from crossfeed.cluster.runtime.lease import COORDINATOR_LEASE_KEY, LEASE_DURATION
from crossfeed.config.definitions import describe_changes, extract_definitions
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError, CrossfeedError, TransientError
from crossfeed.sources.rate_limit import share_query_budgets
from crossfeed.storage.definition_records import DefinitionRequest, read_request_state, store_request
from crossfeed.storage.metadata_store import MetadataStore
from crossfeed.storage.pipeline_storage import open_existing_storage
from crossfeed.storage.records import read_catalog

_ORIGIN = "`crossfeed apply`"
_POLL_INTERVAL = 0.1
_COORDINATOR_TIMEOUT = 3 * LEASE_DURATION
_MIN_REPORT_TIMEOUT = 30.0
_RELOAD_TIMEOUT = 3.0
"""The children of `crossfeed run` get its file in the background, usually within 0.4 s."""


def apply_config(
    config: Config, is_dry_run: bool, timeout_seconds: float, skips_settings: bool = False
) -> None:
    storage = open_existing_storage(config)
    if storage is None:
        raise CrossfeedError(
            "this pipeline has never run",
            "Start it with `crossfeed run` or `crossfeed node`. The first start applies its file.",
        )
    share_query_budgets(storage)
    request = DefinitionRequest(extract_definitions(config), _ORIGIN)
    applied = read_catalog(storage.metadata).applied
    changes = describe_changes(applied.definitions if applied else None, request.definitions)
    print("\n".join(changes) or "No definition differs.", flush=True)
    if is_dry_run:
        check_config(config, storage)
        print("Nothing was applied, because of --dry-run.")
        return
    # A source may be reachable only from the coordinator, which checks the request too.
    with record_refusal(storage.metadata, _ORIGIN), suppress(TransientError):
        check_config(config, storage)
    store_request(storage.metadata, request)
    if revision := _wait_for_revision(storage.metadata, request.request_id, timeout_seconds):
        print(
            f"Revision {revision} is applied. `crossfeed status` shows the progress of new builds.",
            flush=True,
        )
        if not skips_settings:
            _check_settings(config, storage.metadata, max(timeout_seconds, _MIN_REPORT_TIMEOUT))
    else:
        print("No coordinator is running. The request is stored, and the next one to start applies it.")
        print("Users, URLs and other settings were not compared with the nodes'.")


def _check_settings(config: Config, metadata: MetadataStore, timeout_seconds: float) -> None:
    """Raise unless the running nodes use the users, secrets and other settings of `config`."""
    differences = fetch_differences(config, metadata, timeout_seconds)
    deadline = time.monotonic() + _RELOAD_TIMEOUT
    while differences and time.monotonic() < deadline:
        differences = fetch_differences(config, metadata, timeout_seconds)
    if differences:
        raise CrossfeedError(
            "\n  ".join(["these settings are not applied:", *differences]),
            "A node takes them from its own file. Its environment cannot change, so write a secret that "
            "rotates as ${file:PATH}. If the files differ on purpose, pass --definitions-only.",
        )
    print("The running nodes use this file's users, URLs and other settings.")


def _wait_for_revision(metadata: MetadataStore, request_id: str, timeout_seconds: float) -> int | None:
    """Return the revision that the request has become, or None if no coordinator renews its lease."""
    started_at = renewed_at = time.monotonic()
    lease, cause = None, "the coordinator is planning the views"
    while time.monotonic() - started_at < timeout_seconds:
        time.sleep(_POLL_INTERVAL)
        try:
            # An accepted request is in the catalog before it is deleted, so the catalog is read second.
            (pending, _, problem), applied = read_request_state(metadata), read_catalog(metadata).applied
            if (entry := metadata.get(COORDINATOR_LEASE_KEY)) != lease:
                lease, renewed_at = entry, time.monotonic()
        except TransientError as error:
            cause, renewed_at = error.message, time.monotonic()
            continue
        if applied and applied.request_id == request_id:
            return applied.revision
        if problem and problem.request_id == request_id:
            if not problem.is_pending:
                raise ConfigError(f"the coordinator refused the file: {problem.message}")
            if problem.message != cause:
                print(f"Waiting: {(cause := problem.message)}", file=sys.stderr, flush=True)
        if pending is None or pending.request_id != request_id:
            raise CrossfeedError("a later apply or reload has replaced this one")
        if time.monotonic() - renewed_at > _COORDINATOR_TIMEOUT:
            return None
    raise TransientError(
        f"the file is not applied after {timeout_seconds:g} s: {cause}",
        "The coordinator keeps trying, and `crossfeed status` shows why. To cancel, apply the previous file.",
    )
