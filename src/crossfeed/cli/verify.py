"""`crossfeed verify`: the comparison of views with their mirrors, and of mirrors with their sources."""

from collections.abc import Iterator
from contextlib import closing
from typing import TYPE_CHECKING, Annotated

import typer

from crossfeed.cli.options import ConfigPath
from crossfeed.model.errors import ConfigError, CrossfeedError

if TYPE_CHECKING:
    from crossfeed.verification.report import CheckResult

DIFFERENCE_EXIT_CODE = 3


def verify_views(
    config_path: ConfigPath,
    view_name: Annotated[
        str | None, typer.Option("--view", metavar="NAME", help="Default: all views.")
    ] = None,
    stall_timeout: Annotated[
        float,
        typer.Option(metavar="SECONDS", min=1, help="How long to wait for a pipeline that does not advance."),
    ] = 60,
    is_repairing: Annotated[
        bool, typer.Option("--repair", help="Have the running pipeline repair each view that differs.")
    ] = False,
    is_forced: Annotated[
        bool, typer.Option("--force", help="With --repair, repair without comparing first.")
    ] = False,
) -> None:
    """Compare mirrors with the sources, and views with their mirrors. Exit with 3 if any row differs."""
    from crossfeed.cli.explain import load_sql_views, select_view_names
    from crossfeed.config.loader import load_config
    from crossfeed.monitoring.report import STATUS_KEY, decode_status
    from crossfeed.sources.rate_limit import share_query_budgets
    from crossfeed.storage.pipeline_storage import open_existing_storage
    from crossfeed.storage.records import ViewDefinition, read_view_snapshot
    from crossfeed.verification.repair import find_served_build, repair_view
    from crossfeed.verification.verifier import find_published_definition, verify_view

    if is_forced and not is_repairing:
        raise ConfigError("--force needs --repair")
    config = load_sql_views(load_config(config_path))
    names = select_view_names(config, view_name)
    storage = open_existing_storage(config)
    if storage is None:
        raise ConfigError(
            "the pipeline has never run", "Start it with `crossfeed run`, or correct storage.url."
        )
    share_query_budgets(storage)

    compared_builds: dict[str, int | None] = {}

    def select_unchecked_views() -> Iterator[str]:
        """A build published after its view's comparison may have copied another view's wrong rows."""
        yield from names
        for name, build in list(compared_builds.items()):
            if find_served_build(read_view_snapshot(storage.metadata), name) != build:
                yield name

    def count_failed_checks(name: str, stops_at_first: bool) -> int:
        count = 0
        if is_repairing:
            compared_builds[name] = find_served_build(read_view_snapshot(storage.metadata), name)
        with closing(verify_view(config, storage, name, stall_timeout)) as results:
            for result in results:
                print(_format_result(result), flush=True)
                count += bool(result.differences)
                if count and stops_at_first:
                    break
        return count

    def find_outage(definition: ViewDefinition) -> str | None:
        entry = storage.metadata.get(STATUS_KEY)
        return decode_status(entry.value).find_outage(definition.get_tables_by_shard()) if entry else None

    def check_view(name: str) -> int:
        """Return the number of comparisons that fail in the end."""
        if is_repairing:
            definition = find_published_definition(config, storage, name)
            if not (is_forced or count_failed_checks(name, stops_at_first=True)):
                return 0
            print("  Repairing. `crossfeed status` shows the progress.", flush=True)
            repair_view(storage.metadata, definition, stall_timeout, find_outage)
            print("  Repaired. Comparing again.", flush=True)
        return count_failed_checks(name, stops_at_first=False)

    failed_count, errors = 0, []
    for name in select_unchecked_views():
        print(name, flush=True)
        try:
            failed_count += check_view(name)
        except CrossfeedError as error:
            print(f"  Not finished: {error.message}", flush=True)
            errors.append(error)
    if failed_count:
        print(f"Differences found in {_format_count(failed_count, 'comparison')}.")
        raise typer.Exit(DIFFERENCE_EXIT_CODE)
    if errors:
        raise errors[0]
    print("No differences.")


def _format_result(result: "CheckResult") -> str:
    outcome = "DIFFERS" if result.differences else "equal"
    size = "" if result.row_count is None else f"{_format_count(result.row_count, 'row')}, "
    lines = [f"  {outcome:8}{result.subject} ({size}version {result.version})"]
    for difference in result.differences:
        suffix = ", such as:" if difference.row_count > len(difference.examples) else ":"
        suffix = suffix if difference.examples else ""
        lines.append(f"{'':10}{_format_count(difference.row_count, 'row')} {difference.description}{suffix}")
        lines += [f"{'':12}{example}" for example in difference.examples]
    return "\n".join(lines)


def _format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
