"""Samples answers to the fair mix on a view that no single host can join.

The oracle gathers the joined rows that pass any sampled query's filter. So the queries share one transaction,
and one that matches more than `_MAX_MATCHING_ROW_COUNT` rows is not sampled.
"""

import random
import re
import time
from collections import Counter
from collections.abc import Sequence

import psycopg

from crossfeed.testbed.environment import FREIGHT_VIEW_NAME
from crossfeed.testbed.mixes.fair import FairMix
from crossfeed.testbed.runner.clients import SqlClient
from crossfeed.testbed.runner.history import Answer, History, Read, format_row
from crossfeed.testbed.runner.recorder import read_positions
from crossfeed.testbed.runner.scenario import Scenario

_MAX_MATCHING_ROW_COUNT = 3_000_000
_CANDIDATE_COUNT, _ANSWERS_PER_FAMILY = 300, 3
_RETRY_INTERVAL_SECONDS = 1.0
_FILTER_PATTERN = re.compile(" WHERE (.*?)(?: GROUP BY | ORDER BY |$)")


def extract_filter(sql: str) -> str:
    """Return the condition of a query that has no subquery."""
    match = _FILTER_PATTERN.search(sql)
    return match[1] if match else "true"


class AnswerSampler(SqlClient):
    """Reads `answers` once, from the last of `urls` and from the Unix time `due_at` on."""

    def __init__(self, urls: Sequence[str], history: History, scenario: Scenario, due_at: float) -> None:
        super().__init__(urls, -1, history)
        self.answers: list[Answer] = []
        mix, generator = FairMix(scenario.size, scenario.seed), random.Random(f"answers/{scenario.seed}")
        self._queries = dict.fromkeys(mix.generate_query(generator) for _ in range(_CANDIDATE_COUNT))
        self._due_at = due_at

    def _get_wait_seconds(self) -> float:
        return max(self._due_at - time.time(), _RETRY_INTERVAL_SECONDS)

    def _send_request(self, connection: psycopg.Connection) -> None:
        if self.answers:
            return
        invoked_at, answers, family_counts = time.time(), [], Counter[str]()
        with connection.transaction():
            positions = read_positions(connection)
            read = Read("answer sampler", self._gateway_index, invoked_at, time.time(), positions)
            for family, sql, _ in self._queries:
                if family_counts[family] == _ANSWERS_PER_FAMILY:
                    continue
                count_sql = f"SELECT count(*) FROM {FREIGHT_VIEW_NAME} WHERE {extract_filter(sql)}"
                [(row_count,)] = connection.execute(count_sql.encode())
                if row_count <= _MAX_MATCHING_ROW_COUNT:
                    rows = list(map(format_row, connection.execute(sql.encode())))
                    answers.append(Answer(family, sql, invoked_at, read, rows))
                    family_counts[family] += 1
        self.answers = answers
