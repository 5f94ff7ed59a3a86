"""Answers a query that returns a few rows of a view's columns, from the kernel's words."""

import weakref
from collections.abc import Callable, Hashable, Sequence
from contextlib import suppress
from typing import NamedTuple, cast

import pyarrow as pa

from crossfeed.model.plan import InputColumn
from crossfeed.serving.planning.plan import QueryPlan, ScanRequest
from crossfeed.serving.planning.typed_planner import KeyLookup
from crossfeed.serving.scan.cells import KeyProgram, read_scanned_cells
from crossfeed.serving.scan.operands import UnsupportedError
from crossfeed.serving.scan.plan import ScanContext
from crossfeed.serving.scan.view_scan import ViewScan
from crossfeed.serving.scan_requests import Value
from crossfeed.serving.sessions.cells import CellEncoder, encode_cells, find_cell_encoder
from crossfeed.serving.store.stored_table import TableVersion
from crossfeed.serving.store.words import MAX_WORD
from crossfeed.serving.wire.pg_types import ResultColumn

_MAX_PROGRAM_COUNT = 256

_Program = tuple[KeyProgram, list[CellEncoder]]
# None marks a lookup that has run once in a version, and False one that has no program.
_programs: weakref.WeakKeyDictionary[TableVersion, dict[Hashable, _Program | bool | None]] = (
    weakref.WeakKeyDictionary()
)


class Lookup(NamedTuple):
    """One query of `version`. Each method returns DataRow messages, or None if it does not apply."""

    context: ScanContext
    version: TableVersion
    columns: Sequence[ResultColumn]
    binary_flags: Sequence[bool]
    time_zone: str
    check_canceled: Callable[[], None]

    def run_plan(self, plan: QueryPlan) -> pa.Array | None:
        """`plan` is bound, and `is_lookup`."""
        request, finish = cast(ScanRequest, plan.steps[0].request), plan.finish
        assert finish
        with suppress(UnsupportedError):
            encoders, scan = self._list_encoders(finish.outputs), self._open_scan(request.conditions)
            values = list(map(scan.binder.bind_value, finish.outputs))
            return encode_cells(read_scanned_cells(scan.plan, values, finish.window), encoders)
        return None

    def run_key_program(self, lookup: KeyLookup, key: int) -> pa.Array | None:
        """Compiling for every key takes longer than for one, so a version's second lookup does that."""
        programs = _programs.setdefault(self.version, {})
        cache_key = (lookup, self.time_zone, *self.binary_flags)
        if cache_key not in programs:
            if len(programs) < _MAX_PROGRAM_COUNT:
                programs[cache_key] = None
            return None
        with suppress(UnsupportedError):
            if programs[cache_key] is None:
                programs[cache_key] = False
                programs[cache_key] = self._compile_program(lookup)
            if isinstance(program := programs[cache_key], tuple) and abs(key) < MAX_WORD:
                return encode_cells(
                    program[0].read_cells(self.version.fact, key, lookup.finish.window), program[1]
                )
        return None

    def _compile_program(self, lookup: KeyLookup) -> _Program:
        encoders, scan = self._list_encoders(lookup.finish.outputs), self._open_scan(())
        key, *values = map(scan.binder.bind_value, (lookup.column, *lookup.finish.outputs))
        return KeyProgram(scan.plan, key, values), encoders

    def _open_scan(self, conditions: tuple[Value, ...]) -> ViewScan:
        return ViewScan(self.context, self.version, conditions, self.time_zone, self.check_canceled)

    def _list_encoders(self, outputs: Sequence[Value]) -> list[CellEncoder]:
        types = {output.column.name: output.column.type for output in self.version.view.outputs}
        encoders = []
        for output, column, is_binary in zip(outputs, self.columns, self.binary_flags, strict=True):
            sql_type = types[cast(InputColumn, output).name]
            if not (encoder := find_cell_encoder(sql_type, column.type, is_binary, self.time_zone)):
                raise UnsupportedError
            encoders.append(encoder)
        return encoders
