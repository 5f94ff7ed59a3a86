"""Measures the CPU time of a change and the size of the state in one dataflow, with no sockets or storage.

python benchmarks/operator_cpu.py lag running-total --rows 1000000 --rows 10000000
"""

import cProfile
import gc
import itertools
import json
import pstats
import statistics
import time
from contextlib import nullcontext
from typing import Annotated

import numpy as np
import psutil
import typer
from worker_workloads import Workload

from crossfeed.columnar.allocators import release_free_memory
from crossfeed.engine.dataflow import Dataflow
from crossfeed.engine.local_steps import run_local_step
from crossfeed.engine.step import Step
from crossfeed.engine.warmup import compile_kernels
from crossfeed.model.changes import Changes
from crossfeed.model.partitions import split_partitions
from crossfeed.planner.planner import plan_view

_CHUNK_BYTES = 16 << 20


def measure_resident_size() -> int:
    gc.collect()
    release_free_memory()
    return int(psutil.Process().memory_info().rss)


def measure_case(
    case: str, row_count: int, is_uniform: bool, step_size: int, step_count: int, is_profiled: bool
) -> None:
    workload = Workload(case, row_count, is_uniform)
    plan = plan_view("v", {"v": workload.view_sql}, lambda _, parts: workload.describe_table(parts[0]))
    dataflow, versions, next_row_id = Dataflow([plan], split_partitions(1), 0), itertools.count(1), 1

    def run_version(changes: dict[tuple[str, int], Changes]) -> int:
        """Return the number of rows that the view has gained."""
        nonlocal next_row_id
        [result] = run_local_step([dataflow], Step(next_row_id, False, True), changes)
        next_row_id = result.next_row_id
        dataflow.end_version(version := next(versions))
        dataflow.commit(version)
        return delta.inserted.num_rows if (delta := result.deltas.get(plan.view.name)) else 0

    for mirror in plan.mirrors:
        for chunk in workload.read_chunks(mirror.table.name, _CHUNK_BYTES):
            run_version({(mirror.name, 0): chunk.conform_to(mirror.table)})
    logs = {
        mirror: workload.read_changes(mirror.table.name, step_size * step_count) for mirror in plan.mirrors
    }
    seconds, written_count, profile = [], 0, cProfile.Profile()
    for step_index in range(step_count):
        changes = {
            (mirror.name, 0): log.take(np.flatnonzero(indexes // step_size == step_index)).conform_to(
                mirror.table
            )
            for mirror, (log, indexes) in logs.items()
        }
        started_at = time.process_time()
        with profile if is_profiled else nullcontext():
            written_count += run_version(changes)
        seconds.append(time.process_time() - started_at)
    change_count = sum(len(log) for log, _ in logs.values())
    result = {
        "case": case,
        "row_count": row_count,
        "mean_microseconds": round(1e6 * sum(seconds) / change_count, 2),
        "median_microseconds": round(1e6 * statistics.median(seconds) * step_count / change_count, 2),
        "view_rows_per_change": round(written_count / change_count, 2),
    }
    size = measure_resident_size()
    dataflow = Dataflow([plan], split_partitions(1), 0)
    result["state_megabytes"] = (size - measure_resident_size()) // 10**6
    print(json.dumps(result), flush=True)
    if is_profiled:
        pstats.Stats(profile).sort_stats("tottime").print_stats(25)


def main(
    cases: Annotated[list[str], typer.Argument(help="Names of `worker_workloads.DEFINITIONS`.")],
    rows: Annotated[
        list[int], typer.Option(help="The rows of the first table. Repeat it for several sizes.")
    ],
    uniform: Annotated[bool, typer.Option(help="Only update rows, each with equal probability.")] = False,
    step_size: int = 20_000,
    step_count: int = 30,
    profile: bool = False,
) -> None:
    compile_kernels()
    for case, row_count in itertools.product(cases, rows):
        measure_case(case, row_count, uniform, step_size, step_count, profile)


if __name__ == "__main__":
    typer.run(main)
