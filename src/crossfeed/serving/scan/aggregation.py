"""Groups and aggregates a scan's rows in the kernel.

The words of a row's group keys are the digits of one number. If few numbers are possible, it indexes the
group's state. Otherwise a hash table does. Each thread has states of its own, which are merged at the end.
"""

from collections.abc import Callable, Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.columnar.arrays import Indexes, build_array, normalize_key
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.model.types import get_carried_type
from crossfeed.serving.scan.kernel import Counter, Opcode, merge_states, rehash_groups
from crossfeed.serving.scan.operands import (
    Operand,
    UnsupportedError,
    combine_operands,
    decode_operand,
    get_exact_limits,
    split_combined,
)
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.programs import Program, Task, Workspace
from crossfeed.serving.scan.requests import Aggregate, Value
from crossfeed.serving.scan.sorted_values import SortedValues, WideSortedValues
from crossfeed.serving.store.words import NULL_WORD

_MAX_INDEXED_STATE_BYTES = 128 << 20
_SMALL_STATE_BYTES = 256 << 10
_STATE_SET_COUNT = 8
_MAX_REPLICATED_STATE_BYTES = 128 << 10
_INITIAL_GROUP_CAPACITY = 2**14
_ROW_COUNT_OFFSET = 1  # After the key.

ResultReader = Callable[[Indexes, np.ndarray], pa.Array]
"""Returns an aggregate's values for the groups' numbers and states."""


def compute_groups(plan: ScanPlan, keys: Sequence[Value], aggregates: Sequence[Aggregate]) -> list[pa.Array]:
    """Return the values of `keys`, then of `aggregates`. Raises UnsupportedError."""
    key_operands = [_check_equality(plan.compiler.compile_value(key)) for key in keys]
    aggregation = _Aggregation(plan, combine_operands(key_operands))
    readers = [aggregation.add_aggregate(aggregate) for aggregate in aggregates]
    numbers, states = aggregation.compute_states(has_keys=bool(keys))
    return [*split_combined(numbers, key_operands), *(read(numbers, states) for read in readers)]


def _check_equality(operand: Operand) -> Operand:
    """Return `operand`, if distinct words of it are distinct values."""
    if operand.sql_type in ("FLOAT", "DOUBLE"):
        values = operand.dictionary
        if values is None or pc.count_distinct(normalize_key(values)).as_py() < len(values):
            raise UnsupportedError
    elif operand.sql_type not in (get_carried_type(operand.sql_type), "UUID", "HUGEINT"):
        raise UnsupportedError
    return operand


class _Aggregation:
    def __init__(self, plan: ScanPlan, group: Operand) -> None:
        self._plan = plan
        self._group = group
        self._offsets = {(Opcode.COUNT, group, 1): _ROW_COUNT_OFFSET}
        self._width = _ROW_COUNT_OFFSET + 1
        self._sorted_values: dict[tuple[Value, bool], SortedValues | WideSortedValues] = {}
        self._decoded: dict[Operand, Operand] = {}

    def add_aggregate(self, aggregate: Aggregate) -> ResultReader:
        function, argument = aggregate.function, aggregate.argument
        coded = self._group if argument is None else self._plan.compiler.compile_value(argument)
        if function == "count":
            offset = self._add_count(coded)
            return lambda _, states: pa.array(states[:, offset])
        assert argument is not None
        if function == "count_distinct":
            values = SortedValues(self._plan, self._group, _check_equality(coded), is_distinct=True)
            self._sorted_values[argument, True] = values
            return lambda numbers, _: values.count_values(numbers)
        operand = self._decoded.setdefault(coded, decode_operand(coded))
        if function == "quantile":
            try:
                self._sorted_values[argument, False] = SortedValues(self._plan, self._group, operand, False)
            except UnsupportedError:
                self._sorted_values[argument, False] = WideSortedValues(self._plan, self._group, operand)
            return lambda numbers, _: self._sorted_values[argument, False].find_quantile(
                numbers, aggregate.fraction
            )
        if function == "sum":
            return self._add_sum(operand, self._add_count(coded))
        sign = 1 if function == "max" else -1
        offset = self._add_state(Opcode.MAXIMUM, operand, sign)
        return lambda _, states: operand.decode_values((states[:, offset] ^ NULL_WORD) * sign)

    def compute_states(self, has_keys: bool) -> tuple[Indexes, np.ndarray]:
        """Return the number and the state of each group."""
        plan, state_count = self._plan, self._group.maximum + 2
        byte_count = 8 * state_count * self._width
        max_bytes = min(max(32 * plan.max_row_count, _SMALL_STATE_BYTES), _MAX_INDEXED_STATE_BYTES)
        if byte_count > min(max_bytes, plan.context.max_state_bytes):
            return self._compute_hashed_states()

        # Successive rows use different sets of states, so that an update need not wait for the previous one.
        set_count = _STATE_SET_COUNT if byte_count <= _MAX_REPLICATED_STATE_BYTES else 1

        def run_tasks(tasks: Iterator[Task]) -> np.ndarray:
            workspace = Workspace(np.zeros((set_count * state_count, self._width), np.int64))
            for task in plan.watch_tasks(tasks):
                next(task.run_blocks(workspace), None)
            return workspace.states.reshape(set_count, state_count, -1)

        max_thread_count = min(plan.max_row_count, plan.context.max_state_bytes) // byte_count
        tasks = self._list_tasks(Opcode.INDEX_GROUPS, (state_count, set_count - 1))
        results = plan.share_tasks(tasks, run_tasks, max_thread_count)
        states, *others = (state_set[1:] for state_sets in results for state_set in state_sets)
        for other in others:
            self._merge_states(states, other, np.arange(len(states)))
        numbers = np.flatnonzero(states[:, _ROW_COUNT_OFFSET] >= has_keys)
        return numbers, states.take(numbers, axis=0)

    def _compute_hashed_states(self) -> tuple[Indexes, np.ndarray]:
        plan = self._plan
        workspaces: list[Workspace] = []

        def grow_states(workspace: Workspace, capacity: int) -> None:
            if 3 * sum(item.states.nbytes for item in workspaces) > plan.context.max_state_bytes:
                raise UnsupportedError
            states, workspace.buckets = (
                np.zeros((capacity, self._width), np.int64),
                np.zeros(2 * capacity, np.int32),
            )
            states[: len(workspace.states)], workspace.states = workspace.states, states
            rehash_groups(states, workspace.counters[Counter.GROUP_COUNT], workspace.buckets)

        def run_tasks(tasks: Iterator[Task]) -> np.ndarray:
            workspaces.append(workspace := Workspace(np.empty((0, self._width), np.int64)))
            grow_states(workspace, _INITIAL_GROUP_CAPACITY)
            for task in plan.watch_tasks(tasks):
                for _ in task.run_blocks(workspace):
                    grow_states(workspace, 4 * len(workspace.states))
            return workspace.states[1 : 1 + workspace.counters[Counter.GROUP_COUNT]]

        tasks = self._list_tasks(Opcode.HASH_GROUPS)
        states, *others = plan.share_tasks(tasks, run_tasks, len(tasks) // 4)
        if others:
            partial_states = np.concatenate([states, *others])
            groups, group_count = assign_group_ids_by_hash([pa.array(partial_states[:, 0])])
            states = np.zeros((group_count, self._width), np.int64)
            states[groups, 0] = partial_states[:, 0]
            self._merge_states(states, partial_states, groups)
        if self._sorted_values:
            states = states.take(np.argsort(np.ascontiguousarray(states[:, 0])), axis=0)
        return states[:, 0], states

    def _list_tasks(self, grouping: Opcode, parameters: tuple[int, int] = (0, 0)) -> list[Task]:
        def add_aggregates(program: Program) -> None:
            if grouping == Opcode.HASH_GROUPS:
                program.add_instruction(Opcode.COMPACT)
            program.add_instruction(grouping, [self._group], parameters)
            for (opcode, operand, sign), offset in self._offsets.items():
                program.add_instruction(opcode, [operand], (offset, sign))

        return self._plan.list_tasks(add_aggregates)

    def _merge_states(self, target: np.ndarray, source: np.ndarray, groups: Indexes) -> None:
        opcodes = np.array([opcode for opcode, _, _ in self._offsets], np.int64)
        merge_states(target, source, groups, opcodes, np.array(list(self._offsets.values())))

    def _add_state(self, opcode: Opcode, operand: Operand, sign: int = 1) -> int:
        if (opcode, operand, sign) not in self._offsets:
            self._offsets[opcode, operand, sign] = self._width
            self._width += 2 if opcode == Opcode.SUM else 1
        return self._offsets[opcode, operand, sign]

    def _add_count(self, operand: Operand) -> int:
        return self._add_state(Opcode.COUNT, operand) if operand.is_nullable else _ROW_COUNT_OFFSET

    def _add_sum(self, operand: Operand, count_offset: int) -> ResultReader:
        limits = get_exact_limits(operand.sql_type)
        if limits is None and operand.sql_type not in ("FLOAT", "DOUBLE"):
            raise UnsupportedError
        offset = self._add_state(Opcode.SUM if limits else Opcode.SUM_DOUBLES, operand)

        def read_sums(_: Indexes, states: np.ndarray) -> pa.Array:
            low_words, validity = states[:, offset].copy(), states[:, count_offset] > 0
            if limits is None:
                return build_array(pa.float64(), [low_words], validity)
            words = np.stack([low_words, states[:, offset + 1] + (low_words >> 63)], axis=1)
            return build_array(pa.decimal128(38, limits[0]), [words], validity)

        return read_sums
