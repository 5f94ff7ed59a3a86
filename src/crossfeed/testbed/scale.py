"""`python -m crossfeed.testbed.scale`, the command that every host runs."""

import signal
import socket
import sys
from pathlib import Path
from typing import Annotated

import typer

from crossfeed.model.addresses import raise_connection_limit
from crossfeed.model.errors import CONFIG_ERROR_EXIT_CODE, ConfigError, CrossfeedError
from crossfeed.testbed.deployments.hosts.host import run_host
from crossfeed.testbed.deployments.hosts.layout import assign_roles, read_scenario

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@app.command()
def run_scenario(
    scenario: Annotated[Path, typer.Argument(exists=True, dir_okay=False)],
    host_list: Annotated[Path, typer.Argument(exists=True, dir_okay=False, help="One host name a line.")],
    directory: Annotated[Path, typer.Argument(help="A new directory for this host's data and logs.")],
    host: Annotated[str, typer.Option(help="This host's name in the list.")] = socket.gethostname(),
    first_port: Annotated[int, typer.Option(help="Each member of a host takes two more ports.")] = 7400,
) -> None:
    """Run this host's part of a scenario. The stores have no passwords, so use a private network."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    raise_connection_limit()
    try:
        hosts = host_list.read_text("utf-8-sig").split()
        if host not in hosts:
            raise ConfigError(f"{host_list} does not list this host, {host!r}", "Name it with --host.")
        layout = assign_roles(read_scenario(scenario), hosts, first_port)
        if directory.exists():
            raise ConfigError(f"{directory} already exists", "Each run needs a new directory.")
        directory.mkdir(parents=True)
        raise typer.Exit(0 if run_host(layout, host, directory.resolve()) else 1)
    except CrossfeedError as error:
        print(error, file=sys.stderr)
        raise typer.Exit(CONFIG_ERROR_EXIT_CODE if isinstance(error, ConfigError) else 1) from None


if __name__ == "__main__":
    app()
