"""Lets DuckDB choose the same of a ranking's tied rows as the engine has, also if some have errors.

The engine ranks a row with an error cell last, which DuckDB cannot tell from a row with a NULL. So the rows
whose hashes the stored rankings have are ranked first. SQL allows any order of tied rows, so not even wrong
stored hashes can make a wrong view pass.

An error can also give a row another hash than in the engine, or the hash of another row. So a difference is
proven only if DuckDB has computed each stored hash exactly as often as it is stored.
"""

import threading
from collections.abc import Iterator
from contextlib import closing

import duckdb
import numpy as np
import pyarrow as pa
from duckdb.func import PythonUDFType

from crossfeed.model.operations import TIE_BREAKER_ERROR_BIT, TopRows, Window
from crossfeed.model.plan import Plan
from crossfeed.planner.clauses.ties import TIE_BREAKER_FIELD
from crossfeed.planner.sandbox import Sandbox
from crossfeed.planner.syntax import Node, iterate_nodes
from crossfeed.verification.database import STORED_SCHEMA, insert_rows
from crossfeed.verification.version_copy import VersionCopy

_FUNCTION_NAME = "is_stored_hash"
_HASH_TABLE = f"{STORED_SCHEMA}.window_hashes"


class StoredHashes:
    """The tie breakers of the rows that the rankings of `plan` have kept in `version`."""

    def __init__(self, database: duckdb.DuckDBPyConnection, plan: Plan, version: VersionCopy) -> None:
        # No row has the first hash. It keeps each result of `searchsorted` within the array.
        hashes = [np.array([np.iinfo(np.uint64).max], np.uint64)]
        hashes += (item for ranking in plan.tied_rankings for item in _read_hashes(ranking, version))
        self._hashes, self._stored_counts = np.unique(np.concatenate(hashes), return_counts=True)
        self._stored_counts[-1] -= 1
        self._computed_counts = np.zeros_like(self._stored_counts)
        self._limits_copies = False
        self._lock = threading.Lock()
        database.create_function(
            _FUNCTION_NAME,
            self._match_hashes,
            [database.sqltype("UBIGINT")],
            database.sqltype("BOOLEAN"),
            type=PythonUDFType.ARROW,
        )

    @property
    def are_all_identified(self) -> bool:
        """Whether the last query had exactly one row for each stored row."""
        return np.array_equal(self._computed_counts, self._stored_counts)

    def prefer_stored_rows(self, query: Node, limits_copies: bool) -> None:
        """With `limits_copies`, only as many rows with one hash are ranked first as are stored."""
        self._computed_counts.fill(0)
        self._limits_copies = limits_copies
        with closing(Sandbox()) as sandbox:
            call = sandbox.parse_query(f"SELECT {_FUNCTION_NAME}(0)")["select_list"][0]
        for window in _pop_tied_windows(query):
            *orders, last = window["orders"]
            is_stored = call | {"arguments": [call["arguments"][0] | {"expression": last["expression"]}]}
            window["orders"] = [*orders, last | {"type": "DESCENDING", "expression": is_stored}, last]

    def _match_hashes(self, values: pa.ChunkedArray) -> pa.Array:
        hashes = values.to_numpy()
        indexes = np.searchsorted(self._hashes, hashes)
        is_stored = self._hashes[indexes] == hashes
        rows = np.flatnonzero(is_stored)
        rows = rows[np.argsort(indexes[rows])]
        indexes = indexes[rows]
        copy_indexes = np.arange(len(rows)) - np.searchsorted(indexes, indexes)
        with self._lock:
            if self._limits_copies:
                is_stored[rows] = self._computed_counts[indexes] + copy_indexes < self._stored_counts[indexes]
            np.add.at(self._computed_counts, indexes, 1)
        return pa.array(is_stored)


def has_ambiguous_windows(database: duckdb.DuckDBPyConnection, plan: Plan, version: VersionCopy) -> bool:
    """Return whether a window orders equal rows that another window or a ranking may order differently."""

    def has_equal_rows(window: Window) -> bool:
        tables = (pa.table({"hash": hashes}) for hashes in _read_hashes(window, version))
        database.execute(f"CREATE OR REPLACE TABLE {_HASH_TABLE} (hash UBIGINT)")
        insert_rows(database, _HASH_TABLE, tables)
        return bool(
            database.sql(f"SELECT 1 FROM {_HASH_TABLE} GROUP BY hash HAVING count(*) > 1 LIMIT 1").fetchall()
        )

    return sum(map(has_equal_rows, plan.tied_windows)) + bool(plan.tied_rankings) > 1


def remove_tie_breakers(query: Node) -> None:
    """Without the hash, DuckDB does not compute the columns that nothing else reads."""
    for window in _pop_tied_windows(query):
        window["orders"] = window["orders"][:-1]


def _pop_tied_windows(query: Node) -> list[Node]:
    return [node for node in iterate_nodes(query) if node.pop(TIE_BREAKER_FIELD, False)]


def _read_hashes(stage: TopRows | Window, version: VersionCopy) -> Iterator[np.ndarray]:
    index = [column.name for column in stage.columns].index(stage.order[-1][0])
    for rows in version.read_relation_rows(stage.name):
        yield rows.column(index).fill_null(np.uint64(TIE_BREAKER_ERROR_BIT)).to_numpy()
