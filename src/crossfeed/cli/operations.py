"""The commands that prepare, inspect and remove a pipeline."""

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from crossfeed.cli.options import ConfigPath

if TYPE_CHECKING:
    from crossfeed.config.pipeline import Config


def _load_config(path: Path) -> "Config":
    """Call this before importing a command's code, so that an error in the file is reported quickly."""
    from crossfeed.config.loader import load_config

    return load_config(path)


def initialize_config(
    sources: Annotated[
        list[str],
        typer.Argument(
            metavar="[NAME=]URL...", help="A source's URL or Delta Lake directory. Repeat NAME for shards."
        ),
    ],
    output_path: Annotated[Path, typer.Option("--output", "-o", help="The file to create.")] = Path(
        "crossfeed.toml"
    ),
) -> None:
    """Write a starting configuration from the tables that the sources have."""
    from crossfeed.cli.init.writer import write_starting_config

    write_starting_config(sources, output_path)


def check_config(config_path: ConfigPath) -> None:
    """Test every prerequisite and print the fix for each problem. Changes no source."""
    config = _load_config(config_path)
    from crossfeed.cli.check import check_pipeline, print_results

    raise typer.Exit(print_results(check_pipeline(config)))


def explain_views(
    config_path: ConfigPath,
    view_name: Annotated[str | None, typer.Argument(metavar="[VIEW]", help="Default: all views.")] = None,
) -> None:
    """Print the stored plan of each view, or the plan that the next start would make."""
    config = _load_config(config_path)
    from crossfeed.cli.explain import format_view_plans

    print(format_view_plans(config, view_name))


def apply_definitions(
    config_path: ConfigPath,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Print and check the changes, and apply nothing.")
    ] = False,
    timeout_seconds: Annotated[
        float, typer.Option("--timeout", min=1, metavar="SECONDS", help="How long to wait for the outcome.")
    ] = 300,
    skips_settings: Annotated[
        bool,
        typer.Option(
            "--definitions-only", help="Do not compare users, URLs and other settings with the nodes'."
        ),
    ] = False,
) -> None:
    """Make the file's sources and views those of the whole pipeline. Fail if the nodes' settings differ."""
    config = _load_config(config_path)
    from crossfeed.cli.apply import apply_config

    apply_config(config, is_dry_run, timeout_seconds, skips_settings)


def show_status(
    config_path: ConfigPath,
    is_json: Annotated[bool, typer.Option("--json", help="Print one JSON object per status.")] = False,
    is_watching: Annotated[bool, typer.Option("--watch", help="Update every second until Ctrl-C.")] = False,
    shows_all: Annotated[
        bool, typer.Option("--all", help="Also show positions, egress, mirrors and each node.")
    ] = False,
    is_waiting: Annotated[
        bool, typer.Option("--wait", help="First wait until every view of the file is up to date.")
    ] = False,
) -> None:
    """Show views, lag, errors, backfill progress and nodes. Exit with 1 unless every view is up to date."""
    config = _load_config(config_path)
    from crossfeed.cli.status import print_status, wait_for_views

    if is_waiting:
        wait_for_views(config)
    raise typer.Exit(print_status(config, is_json, is_watching, shows_all))


def restore_pipeline(
    config_path: ConfigPath,
    pipeline_id: Annotated[
        str | None, typer.Option("--pipeline", metavar="ID", help="Needed if storage.url has several.")
    ] = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")] = False,
) -> None:
    """Rebuild a stopped pipeline's lost or outdated metadata from its objects."""
    config = _load_config(config_path)
    from crossfeed.cli.restore import restore_metadata

    restore_metadata(config, pipeline_id, partial(_confirm_action, is_confirmed))


def _confirm_action(is_confirmed: bool, description: str) -> None:
    print(description)
    if not is_confirmed:
        typer.confirm("Continue? (--yes skips this question)", abort=True)


def drop_pipeline(
    config_path: ConfigPath,
    view_name: Annotated[
        str | None, typer.Option("--view", metavar="NAME", help="Remove only this view.")
    ] = None,
    abandoned_sources: Annotated[
        list[str] | None,
        typer.Option(
            "--abandon-source",
            metavar="NAME",
            help="Skip this source, which no longer exists. Of several shards, skip the unreachable ones.",
        ),
    ] = None,
    is_confirmed: Annotated[bool, typer.Option("--yes", "-y", help="Do not ask for confirmation.")] = False,
) -> None:
    """Remove a stopped pipeline: its replication slots, publications, records and objects."""
    config = _load_config(config_path)
    from crossfeed.cli.drop import drop_stored_state

    drop_stored_state(config, view_name, abandoned_sources or [], partial(_confirm_action, is_confirmed))
