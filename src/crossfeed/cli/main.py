"""The entry point. Commands import what they need when they run, so that each process starts quickly."""

import atexit
import gc
import io
import os
import sys
from typing import Annotated

import typer

from crossfeed import __version__
from crossfeed.cli import faults, operations, pipeline, testbed, verify
from crossfeed.model.cpu_features import disable_slow_instructions
from crossfeed.model.errors import CONFIG_ERROR_EXIT_CODE, ConfigError, CrossfeedError

app = typer.Typer(
    help="Keep joined analytics tables fresh across databases, from their change logs.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.command("init")(operations.initialize_config)
app.command("check")(operations.check_config)
app.command("explain")(operations.explain_views)
app.command("run")(pipeline.run_pipeline)
app.command("node")(pipeline.run_node)
app.command("apply")(operations.apply_definitions)
app.command("status")(operations.show_status)
app.command("verify")(verify.verify_views)
app.command("restore")(operations.restore_pipeline)
app.command("drop")(operations.drop_pipeline)
app.command("demo")(testbed.run_demo)
app.command("sandbox", context_settings={"allow_interspersed_args": False})(testbed.run_sandbox)
app.command("benchmark")(testbed.run_benchmark)
app.command("fault-test")(faults.run_fault_test)
app.command("fault-test-sources")(faults.serve_fault_test_sources)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"crossfeed {__version__}")
        raise typer.Exit


@app.callback()
def _declare_global_options(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the release.")
    ] = False,
) -> None:
    pass


def main() -> None:
    # Crossfeed uses no linear algebra, and the library would start a thread per core in every process.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    disable_slow_instructions()
    # The interpreter's last garbage collections would visit every object that the libraries have loaded.
    atexit.register(gc.freeze)
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # The locale may lack a character of a user's text.
    try:
        app(prog_name="crossfeed")
    except CrossfeedError as error:
        print(f"Error: {error}", file=sys.stderr)
        sys.exit(CONFIG_ERROR_EXIT_CODE if isinstance(error, ConfigError) else 1)
