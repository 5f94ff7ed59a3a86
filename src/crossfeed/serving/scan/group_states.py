"""The state of each group of a scan: its layout, and the pass that computes it.

The words of a row's group keys are the digits of one number. If few numbers are possible, it indexes the
group's state. Otherwise a hash table does. Each thread has states of its own, which are merged at the end.
"""

from collections.abc import Iterator

import numpy as np
import pyarrow as pa

from crossfeed.columnar.arrays import Indexes
from crossfeed.columnar.hashing import assign_group_ids_by_hash
from crossfeed.serving.scan.kernel import Counter, Opcode, merge_states, rehash_groups
from crossfeed.serving.scan.operands import MemoryLimitError, Operand, UnsupportedError, build_constant
from crossfeed.serving.scan.plan import ScanPlan
from crossfeed.serving.scan.programs import Program, Task, Workspace, allocate_aligned

_MAX_INDEXED_STATE_BYTES = 128 << 20
_SMALL_STATE_BYTES = 256 << 10
_STATE_SET_COUNTS = {2 << 10: 16, 128 << 10: 4}  # By the greatest size of one set.
_INITIAL_GROUP_CAPACITY, _LARGE_GROUP_CAPACITY = 2**14, 2**18
_TERMS_PER_INSTRUCTION = 3
_COUNT_BITS = 32


class GroupStates:
    """The `add` methods declare the elements of a state. The `get` methods follow `compute_states`.

    Attributes:
        numbers: The value of `group` for each group that has a row.
        needs_order: Makes `numbers` ascend.
    """

    def __init__(self, plan: ScanPlan, group: Operand) -> None:
        if plan.max_row_count >= 2**_COUNT_BITS:
            raise UnsupportedError
        self.plan = plan
        self.group = group
        self.numbers = np.empty(0, np.int64)
        self.needs_order = False
        self._states = np.empty((0, 0), np.int64)
        self._nullable_operands: list[Operand] = []
        self._terms: list[Operand] = []
        self._bins: list[Operand] = []
        self._double_terms: list[Operand] = []
        self._extrema: list[tuple[Operand, int]] = []
        self._bit_setters: list[Operand] = []

    def add_count(self, operand: Operand) -> None:
        if operand.is_nullable and operand not in self._nullable_operands:
            self._nullable_operands.append(operand)

    def get_counts(self, operand: Operand) -> Indexes:
        """Return how many words of `operand` are not NULL."""
        fields = self._states.view(np.uint32)
        counts = fields[:, 0].astype(np.int64)
        return (
            counts - fields[:, 1 + self._nullable_operands.index(operand)] if operand.is_nullable else counts
        )

    def add_sum(self, operand: Operand) -> None:
        if operand not in self._terms:
            self._terms.append(operand)

    def get_sums(self, operand: Operand) -> np.ndarray:
        """Return the sums modulo 2**63. A NULL changes only the bit above those."""
        return self._states[:, self._count_width + self._terms.index(operand)]

    def add_histogram(self, bin_index: Operand) -> None:
        self._bins.append(bin_index)

    def get_histograms(self, bin_index: Operand) -> np.ndarray:
        """Return the row count of each group and value of `bin_index`."""
        start = self._get_histogram_offset(self._bins.index(bin_index))
        return self._states[:, start : start + bin_index.maximum + 1]

    def add_double_sum(self, operand: Operand) -> None:
        self._double_terms.append(operand)

    def get_double_sums(self, operand: Operand) -> np.ndarray:
        return self._states[:, self._ends[0] + self._double_terms.index(operand)].copy().view(np.float64)

    def add_maximum(self, operand: Operand, sign: int) -> None:
        self._extrema.append((operand, sign))

    def get_maxima(self, operand: Operand, sign: int) -> np.ndarray:
        """Return the results of `Opcode.MAXIMUM`."""
        return self._states[:, self._ends[1] + self._extrema.index((operand, sign))]

    def add_bitmap(self, bit_index: Operand) -> np.ndarray:
        """Return the words in which `compute_states` sets the bit of each row."""
        # The kernel reads a word before it writes it. A page of `np.zeros` would fault for both.
        bitmap = np.full(bit_index.maximum // 64 + 1, 0, np.uint64)
        parameters = (0, int(self.plan.context.thread_count == 1))
        self._bit_setters.append(Operand(Opcode.SET_BITS, (bit_index,), parameters, table=(bitmap, 0)))
        return bitmap

    def compute_states(self, has_keys: bool) -> None:
        """Without keys, there is a group even if there is no row. Raises UnsupportedError."""
        plan, state_count, width = self.plan, self.group.maximum + 2, self._ends[2]
        byte_count = 8 * state_count * width
        bytes_per_row = 1 if 16 * plan.max_group_count < state_count else 32
        max_bytes = min(max(bytes_per_row * plan.max_row_count, _SMALL_STATE_BYTES), _MAX_INDEXED_STATE_BYTES)
        if has_keys and byte_count > min(max_bytes, plan.context.max_state_bytes):
            self._compute_hashed_states(width + 1)
            return

        # Successive rows use different sets of states, so that an update need not wait for the previous one.
        set_counts = (count for size, count in _STATE_SET_COUNTS.items() if byte_count <= size)
        has_one_group = not (has_keys or self._bins)
        set_count = 1 if has_one_group or 4 * byte_count > plan.max_row_count else max(set_counts, default=1)

        def run_tasks(tasks: Iterator[Task]) -> np.ndarray:
            workspace = Workspace(allocate_aligned(set_count * state_count, width))
            for task in plan.watch_tasks(tasks):
                next(task.run_blocks(workspace), None)
            return workspace.states.reshape(set_count, state_count, -1)

        max_thread_count = min(plan.max_row_count, plan.context.max_state_bytes) // byte_count
        grouping = Opcode.ONE_GROUP if has_one_group else Opcode.INDEX_GROUPS
        tasks = self._list_tasks(grouping, (state_count, set_count - 1))
        results = plan.share_tasks(tasks, run_tasks, min(max_thread_count, len(tasks) // 2))
        states, *others = (state_set[1:] for state_sets in results for state_set in state_sets)
        for other in others:
            merge_states(states, other, np.arange(len(states)), self._ends)
        self.numbers = np.flatnonzero(states[:, 0] != 0) if has_keys else np.arange(1)
        self._states = states.take(self.numbers, axis=0)

    @property
    def _count_width(self) -> int:
        """The row count, and then the counts of NULLs, take half an element each."""
        return len(self._nullable_operands) // 2 + 1

    @property
    def _ends(self) -> tuple[int, int, int]:
        """The argument of `merge_states`."""
        end = self._get_histogram_offset(len(self._bins))
        return end, end + len(self._double_terms), end + len(self._double_terms) + len(self._extrema)

    def _get_histogram_offset(self, index: int) -> int:
        return self._count_width + len(self._terms) + sum(item.maximum + 1 for item in self._bins[:index])

    def _compute_hashed_states(self, width: int) -> None:
        plan = self.plan
        workspaces: list[Workspace] = []

        def grow_states(workspace: Workspace, capacity: int) -> None:
            if 3 * sum(item.states.nbytes for item in workspaces) > plan.context.max_state_bytes:
                raise MemoryLimitError
            states, workspace.buckets = allocate_aligned(capacity, width), np.zeros(2 * capacity, np.int32)
            states[: len(workspace.states)], workspace.states = workspace.states, states
            rehash_groups(states, workspace.counters[Counter.GROUP_COUNT], workspace.buckets)

        def run_tasks(tasks: Iterator[Task]) -> np.ndarray:
            workspaces.append(workspace := Workspace(np.empty((0, width), np.int64)))
            grow_states(workspace, _INITIAL_GROUP_CAPACITY)
            for task in plan.watch_tasks(tasks):
                for _ in task.run_blocks(workspace):
                    capacity = len(workspace.states)
                    grow_states(workspace, capacity * (2 if capacity >= _LARGE_GROUP_CAPACITY else 4))
            return workspace.states[1 : 1 + workspace.counters[Counter.GROUP_COUNT]]

        tasks = self._list_tasks(Opcode.HASH_GROUPS)
        states, *others = plan.share_tasks(tasks, run_tasks, plan.max_row_count >> 22)
        if others:
            partial_states = np.concatenate([states, *others])
            groups, group_count = assign_group_ids_by_hash([pa.array(partial_states[:, -1])])
            states = np.zeros((group_count, width), np.int64)
            states[groups, -1] = partial_states[:, -1]
            merge_states(states, partial_states, groups, self._ends)
        if self.needs_order:
            states = states.take(np.argsort(np.ascontiguousarray(states[:, -1])), axis=0)
        self.numbers, self._states = np.ascontiguousarray(states[:, -1]), states

    def _list_tasks(self, grouping: Opcode, parameters: tuple[int, int] = (0, 0)) -> list[Task]:
        flags = [build_constant(1), *(Operand(Opcode.IS_NULL, (item,)) for item in self._nullable_operands)]
        pairs = (tuple(flags[index : index + 2]) for index in range(0, len(flags), 2))
        terms = [Operand(Opcode.ADD, pair, (1, 2**_COUNT_BITS)) if pair[1:] else pair[0] for pair in pairs]
        terms += self._terms

        def add_aggregates(program: Program) -> None:
            if grouping == Opcode.HASH_GROUPS:
                program.add_instruction(Opcode.COMPACT)
            program.add_instruction(grouping, [self.group] * (grouping != Opcode.ONE_GROUP), parameters)
            for offset in range(0, len(terms), _TERMS_PER_INSTRUCTION):
                inputs = terms[offset : offset + _TERMS_PER_INSTRUCTION]
                program.add_instruction(Opcode.ACCUMULATE, inputs, (offset, len(inputs)))
            for index, operand in enumerate(self._bins):
                program.add_instruction(Opcode.INCREMENT, [operand], (self._get_histogram_offset(index), 0))
            for offset, operand in enumerate(self._double_terms, self._ends[0]):
                program.add_instruction(Opcode.SUM_DOUBLES, [operand], (offset, 0))
            for offset, (operand, sign) in enumerate(self._extrema, self._ends[1]):
                program.add_instruction(Opcode.MAXIMUM, [operand], (offset, sign))
            for operand in self._bit_setters:
                program.add_operand(operand)

        return self.plan.list_tasks(add_aggregates)
