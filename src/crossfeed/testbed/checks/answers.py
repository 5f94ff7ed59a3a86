"""The promises `exact_answers` and `wait_for`."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from decimal import Decimal
from typing import Any

import numpy as np

from crossfeed.testbed.environment import FREIGHT_VIEW_NAME
from crossfeed.testbed.mixes.basic import BASIC_QUERIES
from crossfeed.testbed.oracle import BaseOracle, Rows
from crossfeed.testbed.record import Commits
from crossfeed.testbed.runner.history import Answer, Fault, Violation, Wait, format_row, sum_clock_skews

_CLOCK_TOLERANCE_SECONDS = 0.1


def select_answers(answers: Sequence[Answer], count_per_family: int) -> list[Answer]:
    """Return up to `count_per_family` successful answers of each family, spread evenly over the run."""
    families, selected = defaultdict(list), []
    for answer in answers:
        if not answer.read.error:
            families[answer.family].append(answer)
    for candidates in families.values():
        count = min(count_per_family, len(candidates))
        selected += [candidates[(2 * index + 1) * len(candidates) // (2 * count)] for index in range(count)]
    return selected


def check_answers(answers: Sequence[Answer], oracle: BaseOracle) -> Iterator[Violation]:
    """The basic queries have the same result types in DuckDB, so even their text must be equal."""
    for read, group in itertools.groupby(answers, lambda answer: answer.read):
        positions = {
            row.source_shard: row.position for row in read.rows if row.view_name == FREIGHT_VIEW_NAME
        }
        transaction = list(group)
        results = oracle.compute_answers([answer.sql for answer in transaction], FREIGHT_VIEW_NAME, positions)
        for answer, values in zip(transaction, results, strict=True):
            expected, rows = Counter(map(format_row, values)), Counter(answer.rows)
            if rows != expected and (
                answer.family in BASIC_QUERIES or not are_rows_equal(values, answer.rows)
            ):
                message = f"{answer.sql} lacks {[*expected - rows][:3]} and has {[*rows - expected][:3]}"
                yield Violation.from_read("exact_answers", read, message)


def are_rows_equal(expected: Rows, actual: Rows) -> bool:
    """Compare DuckDB's `expected` rows, in any order, with a gateway's values or their text.

    Numbers may differ in scale. Values that DuckDB computes in doubles, such as averages, have a tolerance.
    """
    types = {index: type(value) for row in expected for index, value in enumerate(row) if value is not None}

    def split_row(row: tuple[Any, ...]) -> tuple[list[Any], list[float]]:
        exact_values: list[tuple[Any, ...]] = []
        numbers = []
        for index, text in enumerate(format_row(row)):
            if types.get(index) is float:
                numbers.append(-math.inf if text is None else float(text))
            elif text is None:
                exact_values.append(())
            else:
                exact_values.append((Decimal(text) if types.get(index) in (int, Decimal) else text,))
        return exact_values, numbers

    return len(expected) == len(actual) and all(
        left[0] == right[0] and all(map(math.isclose, left[1], right[1]))
        for left, right in zip(sorted(map(split_row, expected)), sorted(map(split_row, actual)), strict=True)
    )


def check_waits(
    waits: Sequence[Wait], commits: Mapping[str, Commits], faults: Sequence[Fault]
) -> Iterator[Violation]:
    """The form without a position compares clocks, so a skew at the time of the call is tolerated."""
    highest_positions = {
        (source, shard): np.maximum.accumulate(np.append(0, items.positions * (items.shards == shard)))
        for source, shard in {row.source_shard for wait in waits for row in wait.read.rows}
        for items in [commits[source]]
    }
    for wait in waits:
        tolerance = _CLOCK_TOLERANCE_SECONDS + sum_clock_skews(faults, wait.called_at, wait.read.invoked_at)
        commit_count = commits[wait.source].times.searchsorted(wait.called_at - tolerance)
        # Without rows, the gateway has no version, and a query of a view would fail.
        for row in (row for row in wait.read.rows if row.source == wait.source):
            if wait.position is None:
                expected = int(highest_positions[row.source_shard][commit_count])
            else:
                expected = 0 if row.shard else wait.position  # It is a position of the first shard.
            if row.position < expected:
                yield Violation.from_read("wait_for", wait.read, f"{row} is before the position {expected}")
