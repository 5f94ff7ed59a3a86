"""Arguments that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

DEFAULT_GATEWAY_ADDRESS = "127.0.0.1:5433"

ConfigPath = Annotated[Path, typer.Argument(metavar="CONFIG", help="The TOML configuration file.")]
WorkerCount = Annotated[
    int, typer.Option("--workers", min=1, max=4096, help="The number of workers to split each view across.")
]
