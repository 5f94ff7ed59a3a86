"""`crossfeed status`: reads what the active coordinator publishes in the metadata store.

The coordinator counts as running only if the entry changes while it is watched, so the result depends
neither on another machine's clock nor on a route to the coordinator.
"""

import textwrap
import time
from collections.abc import Iterator
from contextlib import suppress

import msgspec
from rich.console import Console, Group, RenderableType
from rich.live import Live
from rich.table import Table
from rich.text import Text

from crossfeed.cluster.runtime.clock import CoordinatorClock
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.monitoring.report import NO_COORDINATOR_MESSAGE, STATUS_KEY, PipelineStatus, decode_status
from crossfeed.monitoring.sampler import add_unreported_views, describe_build
from crossfeed.monitoring.tables import BYTES_NOTE, MESSAGE_HEADERS, build_tables
from crossfeed.storage.metadata_store import MetadataStore, SqliteMetadataStore
from crossfeed.storage.pipeline_storage import PipelineStorage, open_existing_storage
from crossfeed.storage.records import read_view_snapshot

_PROBE_KEY = "write-probe"
_UPDATE_TIMEOUT = 5.0
_POLL_INTERVAL = 0.1
_RECENT_EVENT_COUNT = 5
_MAX_COLUMN_WIDTH = 70
_UNWRAPPED_WIDTH = 1000
_STATUS_STYLES = {
    "fresh": "green",
    "lagging": "yellow",
    "backfilling": "yellow",
    "loading": "yellow",
    "stale": "red",
    "missing": "red",
}


def print_status(config: Config, is_json: bool, is_watching: bool, shows_all: bool) -> int:
    """Return the exit code, which is 0 if every view is published and within the lag limit."""
    storage = open_existing_storage(config)
    if storage is None:
        raise CrossfeedError("this pipeline has never run", "Start it with `crossfeed run`.")
    console = Console()
    if not console.is_terminal:
        console.width = _UNWRAPPED_WIDTH

    def print_once(status: PipelineStatus) -> None:
        if is_json:
            print(msgspec.json.encode(status).decode(), flush=True)
        else:
            console.print(_render_status(status, shows_all))

    if not is_watching:
        print_once(status := fetch_status(storage))
        return 1 if status.list_problems() else 0
    with suppress(KeyboardInterrupt):
        if is_json or not console.is_terminal:
            for status in _watch_status(storage):
                print_once(status)
        with Live(console=console, auto_refresh=False) as live:
            for status in _watch_status(storage):
                live.update(_render_status(status, shows_all), refresh=True)
    return 0


def wait_for_views(config: Config) -> None:
    """Return once the pipeline has all views of `config` and no problem. Print each new cause of the wait."""
    console, printed_cause = Console(stderr=True, soft_wrap=True), None
    while cause := _find_wait_cause(config):
        if cause != printed_cause:
            console.print(_create_text(f"Waiting: {(printed_cause := cause)}"))
        time.sleep(0.5)


def _find_wait_cause(config: Config) -> str | None:
    try:
        if (storage := open_existing_storage(config)) is None:
            return "this pipeline has never run"
        status = fetch_status(storage)
    except TransientError as error:
        return error.message
    missing_names = sorted(config.served_views.keys() - {view.name for view in status.views})
    return next(
        iter([*status.list_problems(), *(f"view {name!r} is not applied" for name in missing_names)]), None
    )


def fetch_status(storage: PipelineStorage) -> PipelineStatus:
    """Wait for the next published status. Without one, return the committed versions."""
    first_entry = storage.metadata.get(STATUS_KEY)
    deadline = time.monotonic() + _UPDATE_TIMEOUT
    # A metadata file is written on this machine, so the entry's age already shows a stopped pipeline.
    if first_entry and isinstance(storage.metadata, SqliteMetadataStore):
        deadline -= max(time.time() - decode_status(first_entry.value).time - _UPDATE_TIMEOUT, 0)
    while time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL)
        if (entry := storage.metadata.get(STATUS_KEY)) and entry != first_entry:
            return decode_status(entry.value)
    snapshot, now = read_view_snapshot(storage.metadata), time.time()
    cause = _describe_missing_status(storage.metadata)
    lag_time = CoordinatorClock.from_record(storage.metadata).get_time()
    views = (
        describe_build(snapshot.records[item.build], cause, lag_time)
        for item in snapshot.catalog.list_active_builds()
        if item.build in snapshot.records
    )
    return PipelineStatus(storage.pipeline_id, now, False, add_unreported_views(views, snapshot.catalog))


def _describe_missing_status(metadata: MetadataStore) -> str:
    """A coordinator cannot store why its writes fail, so try a write to get that error."""
    try:
        if isinstance(metadata, SqliteMetadataStore):
            metadata.commit_transaction({}, {_PROBE_KEY: b""})
            metadata.delete(_PROBE_KEY)
    except TransientError as error:
        return f"{NO_COORDINATOR_MESSAGE}, or it cannot store its status: {error.message}"
    return NO_COORDINATOR_MESSAGE


def _watch_status(storage: PipelineStorage) -> Iterator[PipelineStatus]:
    while True:
        try:
            yield (status := fetch_status(storage))
            if not status.is_running:  # `fetch_status` may not have waited.
                time.sleep(1)
        except TransientError as error:
            Console(stderr=True).print(Text(f"Error: {error}"))
            time.sleep(1)


def _create_text(text: str, style: str = "") -> Text:
    """A message may quote a source's data, which must not reach the terminal as markup or control codes."""
    return Text("".join(c if c.isprintable() or c == "\n" else ascii(c)[1:-1] for c in text), style)


def _render_status(status: PipelineStatus, shows_all: bool) -> Group:
    state = "has no active coordinator."
    if status.is_running:
        state = f"is running revision {status.definitions_revision}. Status page: {status.page_url}"
    parts: list[RenderableType] = [_create_text(f"Pipeline {status.pipeline_id} {state}")]
    for text_table in build_tables(status):
        if text_table.is_detail and not shows_all:
            continue
        parts.append(Text(f"\n{text_table.title}", "bold underline"))
        if text_table.headers == MESSAGE_HEADERS:
            parts += [_create_text(f"{subject}: {cause}") for subject, cause in text_table.rows]
            continue
        table = Table(box=None, pad_edge=False)
        for header in text_table.headers:
            table.add_column(header, overflow="fold", max_width=_MAX_COLUMN_WIDTH)
        is_shortened = text_table.title == "Events" and not shows_all
        for row in text_table.rows[: _RECENT_EVENT_COUNT if is_shortened else None]:
            table.add_row(*(_create_text(cell, _STATUS_STYLES.get(cell, "")) for cell in row))
        parts.append(table)
        if text_table.title == "Sources" and any(item.cost_per_gb for item in status.sources):
            parts.append(Text(textwrap.fill(BYTES_NOTE, 100), "dim"))
    return Group(*parts)
