"""Compiles a stage to a function of one whole block. It takes these words, and returns a count of rows:

| Word | Meaning |
|---|---|
| 0, 1 | The addresses of the stage's arguments, and of the segment's column descriptors |
| 2 | The address of the block's first row |
| 3 | The address of a page with a bit for each row that is not selected |
| 4 | Where a filter writes the next such page. It may be the same |
| 5, 6 | The address of the states or of the output, and the distance between two of their rows in bytes |

One loop computes all values in vectors, and compresses those of the selected rows. A second, scalar one
updates the groups' states. Without keys, the state stays in vectors.
"""

import functools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import llvmlite.binding as llvm
from llvmlite import ir
from numba.core import cgutils

from crossfeed.serving.scan.kernel import Opcode
from crossfeed.serving.scan.native.values import (
    BYTE,
    DOUBLE,
    FLAGS,
    LANE_COUNT,
    WORD,
    WORDS,
    ColumnFormat,
    Step,
    ValueEmitter,
    build_constant,
    call_intrinsic,
    get_pointer,
    load_value,
)
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT
from crossfeed.serving.store.words import NULL_WORD

_FUNCTION_TYPE = ir.FunctionType(WORD, [WORD] * 7)
_PREFETCH_ROW_COUNT = 24

_Merge = Callable[[ir.IRBuilder, Any, Any], Any]
"""Returns the new words of a state's element, from the old ones and a term's."""


class Function(NamedTuple):
    """`address` is valid for as long as `engine` exists."""

    engine: object
    address: int


@functools.cache
def is_supported() -> bool:
    """Without AVX-512, compressing a vector takes longer than the interpreter's instructions."""
    features = llvm.get_host_cpu_features()
    return all(features.get(f"avx512{name}") for name in ("f", "dq", "bw", "vl"))


def compile_stage(steps: Sequence[Step], formats: Sequence[ColumnFormat]) -> Function:
    module, machine = ir.Module(), _create_target_machine()
    module.triple, module.data_layout = machine.triple, str(machine.target_data)
    _StageEmitter(ValueEmitter(ir.Function(module, _FUNCTION_TYPE, "stage"), steps, formats)).emit_function()
    parsed, passes = llvm.parse_assembly(str(module)), llvm.create_new_module_pass_manager()
    passes.add_sroa_pass()
    passes.add_instruction_combine_pass()
    passes.add_simplify_cfg_pass()
    passes.add_loop_rotate_pass()
    passes.run(parsed, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options(1)))
    engine = llvm.create_mcjit_compiler(parsed, machine)
    engine.finalize_object()
    return Function(engine, engine.get_function_address("stage"))


def _create_target_machine() -> Any:
    """An engine owns its machine."""
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    name, features = llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten()
    return llvm.Target.from_default_triple().create_target_machine(name, features, opt=1, jit=True)


def _add_words(builder: ir.IRBuilder, left: Any, right: Any) -> Any:
    return builder.add(left, right)


def _add_doubles(builder: ir.IRBuilder, left: Any, right: Any) -> Any:
    double_type = ir.VectorType(DOUBLE, LANE_COUNT) if left.type == WORDS else DOUBLE
    total = builder.fadd(builder.bitcast(left, double_type), builder.bitcast(right, double_type))
    return builder.bitcast(total, left.type)


def _choose_maximum(builder: ir.IRBuilder, left: Any, right: Any) -> Any:
    return call_intrinsic(builder, "umax.v8i64" if left.type == WORDS else "umax.i64", left.type, left, right)


class _StageEmitter:
    def __init__(self, values: ValueEmitter) -> None:
        self._values = values
        self._builder, self._prologue = values.builder, values.prologue
        self._page, self._next_page, self._target, self._stride = values.builder.function.args[3:]
        self._first_state = self._prologue.add(self._target, self._stride)
        self._count = cgutils.alloca_once_value(self._prologue, WORD(0))
        self._is_selected: Any = None
        self._states: Any = None  # The buffer of each selected row's state, if there are keys.
        self._row_updates: list[Callable[[Any, Any], None]] = []  # Each takes a row and its state.
        self._totals: list[tuple[int, _Merge, Any]] = []

    def emit_function(self) -> None:
        builder, values, first_block = self._builder, self._values, self._builder.block
        with cgutils.for_range(builder, WORD(BLOCK_ROW_COUNT // LANE_COUNT)) as loop:
            values.position = builder.mul(loop.index, WORD(LANE_COUNT))
            self._is_selected = builder.bitcast(
                builder.not_(load_value(builder, self._page, loop.index, BYTE)), FLAGS
            )
            for index, step in enumerate(values.steps):
                self._emit_step(index, step, loop.index)
            bit_count = builder.ctpop(builder.zext(builder.bitcast(self._is_selected, BYTE), WORD))
            builder.store(builder.add(builder.load(self._count), bit_count), self._count)
        count = builder.load(self._count)
        if self._row_updates:
            with cgutils.for_range(builder, count) as loop:
                state = self._first_state
                if self._states:
                    state = load_value(builder, self._states, loop.index, WORD)
                    self._prefetch_state(builder.add(loop.index, WORD(_PREFETCH_ROW_COUNT)))
                for update_state in self._row_updates:
                    update_state(loop.index, state)
        for offset, merge, total in self._totals:
            pointer, lanes = get_pointer(builder, self._first_state, WORD(offset), WORD), builder.load(total)
            words = (builder.extract_element(lanes, WORD(lane)) for lane in range(LANE_COUNT))
            builder.store(
                functools.reduce(functools.partial(merge, builder), words, builder.load(pointer)), pointer
            )
        builder.ret(count)
        self._prologue.branch(first_block)

    def _emit_step(self, index: int, step: Step, vector_index: Any) -> None:
        builder, values, offset = self._builder, self._values, step.first or 0
        match step.opcode:
            case Opcode.FILTER:
                is_kept = builder.and_(
                    values.test_range(index), builder.not_(values.get_input(index).is_null)
                )
                self._is_selected = builder.and_(self._is_selected, is_kept)
                bits = builder.not_(builder.bitcast(self._is_selected, BYTE))
                builder.store(bits, get_pointer(builder, self._next_page, vector_index, BYTE))
            case Opcode.INDEX_GROUPS if values.steps[step.inputs[0]] != Step(Opcode.CONSTANT, (), 0, 0):
                state_set = builder.and_(values.get_positions(), values.get_parameter(index, 1))
                number = builder.add(
                    builder.mul(state_set, values.get_parameter(index, 0)), values.get_input(index).word
                )
                distance = builder.mul(number, values.broadcast_word(self._stride))
                self._states = self._compress(builder.add(values.broadcast_word(self._first_state), distance))
            case Opcode.ACCUMULATE:
                for term_offset, source in enumerate(step.inputs, offset):
                    is_one = values.steps[source] == Step(Opcode.CONSTANT, (), 1, 0)
                    self._add_term(
                        term_offset, _add_words, values.build_word(values.get_value(source), 0), is_one
                    )
            case Opcode.SUM_DOUBLES:
                term = values.build_double(values.build_word(values.get_input(index), 0))
                self._add_term(offset, _add_doubles, builder.bitcast(term, WORDS))
            case Opcode.MAXIMUM:
                word = builder.mul(values.build_word(values.get_input(index)), values.get_parameter(index, 1))
                self._add_term(offset, _choose_maximum, builder.xor(word, build_constant(NULL_WORD)))
            case Opcode.INCREMENT:
                elements = builder.add(values.get_parameter(index, 0), values.get_input(index).word)
                self._row_updates.append(functools.partial(self._increment_element, self._compress(elements)))
            case Opcode.SET_BITS:
                bit_indexes = self._compress(values.get_input(index).word)
                self._row_updates.append(
                    functools.partial(self._set_bit, values.load_argument(index, 2), bit_indexes)
                )
            case Opcode.EMIT:
                address = builder.add(self._target, builder.mul(self._stride, WORD(offset)))
                self._compress(values.build_word(values.get_input(index)), address)

    def _compress(self, words: Any, address: Any = None) -> Any:
        """Append the selected `words` to the buffer at `address`, by default a new one. Return that address."""
        builder = self._builder
        if address is None:
            buffer = cgutils.alloca_once(self._prologue, WORD, BLOCK_ROW_COUNT + _PREFETCH_ROW_COUNT)
            address = self._prologue.ptrtoint(buffer, WORD)
        selected = call_intrinsic(
            builder, "experimental.vector.compress.v8i64", WORDS, words, self._is_selected, words
        )
        pointer = get_pointer(builder, address, builder.load(self._count), WORD)
        builder.store(selected, builder.bitcast(pointer, WORDS.as_pointer()), align=1)
        return address

    def _add_term(self, offset: int, merge: _Merge, words: Any, is_one: bool = False) -> None:
        """A word of 0 changes no element."""
        builder = self._builder
        if not self._states:
            total = cgutils.alloca_once_value(self._prologue, build_constant(0))
            words = builder.select(self._is_selected, words, build_constant(0))
            builder.store(merge(builder, builder.load(total), words), total)
            self._totals.append((offset, merge, total))
            return
        buffer = None if is_one else self._compress(words)

        def update_state(row: Any, state: Any) -> None:
            term = load_value(builder, buffer, row, WORD) if buffer else WORD(1)
            pointer = get_pointer(builder, state, WORD(offset), WORD)
            builder.store(merge(builder, builder.load(pointer), term), pointer)

        self._row_updates.append(update_state)

    def _prefetch_state(self, row: Any) -> None:
        """Only states with one set can exceed the cache. Beyond the last row the address is arbitrary."""
        if any(step.opcode == Opcode.INDEX_GROUPS and step.second == 0 for step in self._values.steps):
            pointer = get_pointer(
                self._builder, load_value(self._builder, self._states, row, WORD), WORD(0), BYTE
            )
            options = map(ir.IntType(32), (1, 3, 1))
            call_intrinsic(self._builder, "prefetch.p0", ir.VoidType(), pointer, *options)

    def _increment_element(self, elements: Any, row: Any, state: Any) -> None:
        builder = self._builder
        pointer = get_pointer(builder, state, load_value(builder, elements, row, WORD), WORD)
        builder.store(builder.add(builder.load(pointer), WORD(1)), pointer)

    def _set_bit(self, address: Any, bit_indexes: Any, row: Any, state: Any) -> None:
        """Most bits are set already. Threads that only read a cache line can share it."""
        builder = self._builder
        bit_index = load_value(builder, bit_indexes, row, WORD)
        pointer = get_pointer(builder, address, builder.lshr(bit_index, WORD(6)), WORD)
        bit = builder.shl(WORD(1), builder.and_(bit_index, WORD(63)))
        with builder.if_then(builder.icmp_signed("==", builder.and_(builder.load(pointer), bit), WORD(0))):
            builder.atomic_rmw("or", pointer, bit, "monotonic")
