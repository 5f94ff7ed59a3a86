"""Runs the members of one host, each in a thread, until the director ends the run."""

import functools
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

from crossfeed.model.addresses import Address
from crossfeed.testbed.deployments.hosts.configuration import format_config, list_gateway_urls
from crossfeed.testbed.deployments.hosts.context import HostContext, sleep_until
from crossfeed.testbed.deployments.hosts.director import Director
from crossfeed.testbed.deployments.hosts.layout import SOURCE_TABLES, Layout, Member
from crossfeed.testbed.deployments.hosts.nodes import NodeRunner
from crossfeed.testbed.deployments.hosts.results import ResultServer
from crossfeed.testbed.deployments.hosts.shard import SourceShardRunner
from crossfeed.testbed.deployments.hosts.storage import start_bucket, start_etcd
from crossfeed.testbed.deployments.hosts.timeline import TimelineRecorder
from crossfeed.testbed.deployments.hosts.usage import UsageMonitor
from crossfeed.testbed.runner.clients import create_analysts, run_in_threads
from crossfeed.testbed.runner.history import History

ResultT = TypeVar("ResultT")

_EXIT_DELAY_SECONDS = 3.0  # Lets the other hosts learn of the end before the director is gone.


def run_host(layout: Layout, host: str, directory: Path) -> bool:
    """Return false if `host` has the director, and a check has failed."""
    members = layout.group_by_host().get(host, [])
    with ExitStack() as resources:
        results = ResultServer(Address(host, layout.first_port))
        usage = UsageMonitor(str(directory))
        context = HostContext(layout, directory, results, usage, resources)
        results.publish_function("totals", lambda _: usage.processes.read_usage(usage.proxies), None)
        recorder = TimelineRecorder(directory, usage.processes)
        results.publish_function("timeline", lambda _: recorder.read_timeline(), None)
        _start_thread(context, recorder.run_sampling)
        context.config_path.write_text(format_config(layout, directory / "state"), encoding="utf-8")
        load_start = _start_thread(context, lambda: context.fetch_start_time("load"))
        _start_thread(context, lambda: _measure_usage(context, load_start.result()))
        for member in members:
            _start_thread(context, functools.partial(_run_member, context, member, load_start))
        if layout.director not in members:
            context.fetch_start_time("exit")
            return True
        try:
            return Director(context).run_scenario()
        finally:
            context.publish_value(layout.director, "exit", time.time())
            time.sleep(_EXIT_DELAY_SECONDS)


def _run_member(context: HostContext, member: Member, load_start: Future[float]) -> None:
    functions = {"etcd": start_etcd, "bucket": start_bucket, "analysts": _run_analysts}
    if member.role in functions:
        functions[member.role](context, member)
    elif member.role in SOURCE_TABLES:
        SourceShardRunner(context, member).run_shard()
    elif member.role != "director":
        NodeRunner(context, member, load_start).run_node()


def _run_analysts(context: HostContext, member: Member) -> None:
    """Run this member's share of the scenario's analysts."""
    layout, history = context.layout, History()
    if layout.scenario.has_analyst_hosts:
        start_time = context.fetch_start_time("load")
        sleep_until(start_time)
        analysts = create_analysts(layout.scenario, list_gateway_urls(layout), history)
        with run_in_threads(analysts[member.number :: len(layout.members["analysts"])]):
            sleep_until(start_time + layout.scenario.duration_seconds)
        context.save_value(member.name, history)
    context.publish_value(member, "history", history)


def _measure_usage(context: HostContext, start_time: float) -> None:
    sleep_until(start_time)
    end_time = start_time + context.layout.scenario.duration_seconds
    context.results.publish_value("usage", context.usage.measure_until(end_time))


def _start_thread(context: HostContext, function: Callable[[], ResultT]) -> Future[ResultT]:
    """Run `function` in a daemon thread. If it raises, so does whoever waits for a result of this host."""
    future: Future[ResultT] = Future()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception:
            traceback.print_exc()
            context.results.publish_failure(traceback.format_exc())

    threading.Thread(target=run_function, daemon=True).start()
    return future
