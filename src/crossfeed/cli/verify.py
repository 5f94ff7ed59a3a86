"""`crossfeed verify`: the comparison of views with their mirrors, and of mirrors with their sources."""

from typing import TYPE_CHECKING, Annotated

import typer

from crossfeed.cli.options import ConfigPath
from crossfeed.model.errors import ConfigError

if TYPE_CHECKING:
    from crossfeed.cluster.verification.report import CheckResult

DIFFERENCE_EXIT_CODE = 3


def verify_views(
    config_path: ConfigPath,
    view_name: Annotated[
        str | None, typer.Option("--view", metavar="NAME", help="Default: all views.")
    ] = None,
    stall_timeout: Annotated[
        float,
        typer.Option(metavar="SECONDS", min=1, help="How long to wait for a capture that does not advance."),
    ] = 60,
) -> None:
    """Compare mirrors with the sources, and views with their mirrors. Exit with 3 if any row differs."""
    from crossfeed.cli.explain import select_view_names
    from crossfeed.cluster.verification.verifier import verify_view
    from crossfeed.config.loader import load_config
    from crossfeed.storage.pipeline_storage import open_existing_storage

    config = load_config(config_path)
    names = select_view_names(config, view_name)
    storage = open_existing_storage(config)
    if storage is None:
        raise ConfigError(
            "the pipeline has never run", "Start it with `crossfeed run`, or correct storage.url."
        )
    failed_count = 0
    for name in names:
        print(name, flush=True)
        for result in verify_view(config, storage, name, stall_timeout):
            print(_format_result(result), flush=True)
            failed_count += bool(result.differences)
    if failed_count:
        print(f"Differences found in {_format_count(failed_count, 'comparison')}.")
        raise typer.Exit(DIFFERENCE_EXIT_CODE)
    print("No differences.")


def _format_result(result: "CheckResult") -> str:
    outcome = "DIFFERS" if result.differences else "equal"
    lines = [
        f"  {outcome:8}{result.subject} ({_format_count(result.row_count, 'row')}, version {result.version})"
    ]
    for difference in result.differences:
        suffix = ", such as:" if difference.row_count > len(difference.examples) else ":"
        lines.append(f"{'':10}{_format_count(difference.row_count, 'row')} {difference.description}{suffix}")
        lines += [f"{'':12}{example}" for example in difference.examples]
    return "\n".join(lines)


def _format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
