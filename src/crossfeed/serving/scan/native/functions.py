"""Compiles a stage to functions that each process the selected rows of one block.

All take eight words, and return the number of rows that remain:

| Word | Meaning |
|---|---|
| 0, 1 | The addresses of the stage's arguments, and of the segment's column descriptors |
| 2, 3 | The address of the block's first row, and the number of selected rows |
| 4 | The address of their positions. For a vector function, that of the block's page of deleted rows |
| 5 | Where a filter writes the positions of the rows that pass |
| 6, 7 | The address of the states or of the output, and the distance between two of their rows in bytes |

A filter without lookups also has a *vector function*, for a whole block. Any other code is scalar and has no
branch that depends on a row's values, so it needs no particular instruction set.
"""

import functools
from collections.abc import Sequence
from typing import Any, NamedTuple

import llvmlite.binding as llvm
from llvmlite import ir
from numba.core import cgutils

from crossfeed.serving.scan.kernel import POSITIONS_BY_BITS, Opcode
from crossfeed.serving.scan.native.values import (
    BYTE,
    DOUBLE,
    SCALAR_OPCODES,
    WORD,
    ColumnFormat,
    Step,
    ValueEmitter,
    get_pointer,
    load_value,
)
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT
from crossfeed.serving.store.words import NULL_WORD

_LANE_COUNT = 8
_POSITION = ir.IntType(16)
_FUNCTION_TYPE = ir.FunctionType(WORD, [WORD] * 8)


class Functions(NamedTuple):
    """The addresses are valid for as long as `engine` exists. `vector_address` may be 0."""

    engine: object
    vector_address: int
    scalar_address: int


def compile_stage(steps: Sequence[Step], formats: Sequence[ColumnFormat]) -> Functions:
    module, machine = ir.Module(), _create_target_machine()
    module.triple, module.data_layout = machine.triple, str(machine.target_data)
    has_vectors = steps[-1].opcode == Opcode.FILTER and SCALAR_OPCODES.isdisjoint(step.opcode for step in steps)
    _emit_function(ir.Function(module, _FUNCTION_TYPE, "scalar"), steps, formats, 1)
    if has_vectors:
        _emit_function(ir.Function(module, _FUNCTION_TYPE, "vector"), steps, formats, _LANE_COUNT)
    parsed, passes = llvm.parse_assembly(str(module)), llvm.create_new_module_pass_manager()
    passes.add_sroa_pass()
    passes.add_instruction_combine_pass()
    passes.add_simplify_cfg_pass()
    passes.add_loop_rotate_pass()
    passes.run(parsed, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options(1)))
    engine = llvm.create_mcjit_compiler(parsed, machine)
    engine.finalize_object()
    return Functions(
        engine, engine.get_function_address("vector") if has_vectors else 0, engine.get_function_address("scalar")
    )


@functools.cache
def _read_host_processor() -> tuple[str, str]:
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    return llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten()


def _create_target_machine() -> Any:
    """An engine owns its machine."""
    name, features = _read_host_processor()
    return llvm.Target.from_default_triple().create_target_machine(name, features, opt=2, jit=True)


def _emit_function(
    function: ir.Function, steps: Sequence[Step], formats: Sequence[ColumnFormat], lane_count: int
) -> None:
    emitter = ValueEmitter(function, steps, formats, lane_count)
    builder, first_block, (row_count, source) = emitter.builder, emitter.builder.block, function.args[3:5]
    kept_count, sinks = cgutils.alloca_once_value(emitter.prologue, WORD(0)), _SinkEmitter(emitter)
    is_filter = steps[-1].opcode == Opcode.FILTER
    with cgutils.for_range(builder, row_count if lane_count == 1 else WORD(BLOCK_ROW_COUNT // lane_count)) as loop:
        if lane_count == 1:
            emitter.position = builder.zext(load_value(builder, source, loop.index, _POSITION), WORD)
        else:
            emitter.position = builder.mul(loop.index, WORD(lane_count))
        if is_filter:
            _emit_filter(emitter, loop.index, kept_count)
        else:
            sinks.emit_row(loop.index)
    sinks.store_totals()
    builder.ret(builder.load(kept_count) if is_filter else row_count)
    emitter.prologue.branch(first_block)


def _emit_filter(emitter: ValueEmitter, row: Any, kept_count: Any) -> None:
    """Write each position, and advance only past those that pass."""
    builder, index = emitter.builder, len(emitter.steps) - 1
    source, target = builder.function.args[4:6]
    is_null = emitter.get_value(emitter.steps[index].inputs[0]).is_null
    is_kept, count = builder.and_(emitter.test_range(index), builder.not_(is_null)), builder.load(kept_count)
    positions, pointer = builder.trunc(emitter.position, _POSITION), get_pointer(builder, target, count, _POSITION)
    if isinstance(is_kept.type, ir.VectorType):
        is_live = builder.not_(load_value(builder, source, row, BYTE))
        bits, vector_type = builder.zext(builder.and_(builder.bitcast(is_kept, BYTE), is_live), WORD), emitter.get_type(_POSITION)
        first = builder.insert_element(vector_type(ir.Undefined), positions, ir.IntType(32)(0))
        positions = builder.add(
            builder.shuffle_vector(first, first, emitter.build_constant(0, ir.IntType(32))),
            load_value(builder, WORD(POSITIONS_BY_BITS.ctypes.data), bits, vector_type),
        )
        pointer, increment = builder.bitcast(pointer, vector_type.as_pointer()), builder.ctpop(bits)
    else:
        increment = builder.zext(is_kept, WORD)
    builder.store(positions, pointer, align=1)
    builder.store(builder.add(count, increment), kept_count)


class _SinkEmitter:
    """Emits the instructions that have no result. Without keys, the state stays in registers."""

    def __init__(self, emitter: ValueEmitter) -> None:
        self._emitter = emitter
        self._builder = emitter.builder
        self._target, self._stride = emitter.builder.function.args[6:]
        self._state: Any = None
        self._has_one_group = False
        self._totals: dict[int, Any] = {}

    def emit_row(self, row: Any) -> None:
        emitter, builder = self._emitter, self._builder
        for index, step in enumerate(emitter.steps):
            offset = step.first or 0
            if step.opcode == Opcode.INDEX_GROUPS:
                self._find_state(index, row)
            elif step.opcode == Opcode.ACCUMULATE:
                for term_offset, source in enumerate(step.inputs, offset):
                    term, pointer = emitter.build_word(emitter.get_value(source), 0), self._get_element(term_offset)
                    builder.store(builder.add(builder.load(pointer), term), pointer)
            elif step.opcode == Opcode.SUM_DOUBLES:
                term = emitter.build_double(emitter.build_word(emitter.get_value(step.inputs[0]), 0))
                total = builder.bitcast(builder.load(pointer := self._get_element(offset)), DOUBLE)
                builder.store(builder.bitcast(builder.fadd(total, term), WORD), pointer)
            elif step.opcode == Opcode.MAXIMUM:
                word = builder.mul(emitter.build_word(emitter.get_value(step.inputs[0])), WORD(step.second))
                rank, old = builder.xor(word, WORD(NULL_WORD)), builder.load(pointer := self._get_element(offset))
                builder.store(builder.select(builder.icmp_unsigned(">", rank, old), rank, old), pointer)
            elif step.opcode == Opcode.INCREMENT:
                element = builder.add(emitter.get_parameter(index, 0), emitter.get_value(step.inputs[0]).word)
                pointer = get_pointer(builder, self._state, element, WORD)
                builder.store(builder.add(builder.load(pointer), WORD(1)), pointer)
            elif step.opcode == Opcode.SET_BITS:
                self._set_bit(emitter.load_argument(index, 2), emitter.get_value(step.inputs[0]).word)
            elif step.opcode == Opcode.EMIT:
                address = builder.add(self._target, builder.mul(self._stride, WORD(offset)))
                word = emitter.build_word(emitter.get_value(step.inputs[0]))
                builder.store(word, get_pointer(builder, address, row, WORD))

    def store_totals(self) -> None:
        for offset, total in self._totals.items():
            pointer = get_pointer(self._builder, self._state, WORD(offset), WORD)
            self._builder.store(self._builder.load(total), pointer)

    def _find_state(self, index: int, row: Any) -> None:
        emitter, builder, prologue = self._emitter, self._builder, self._emitter.prologue
        [source] = emitter.steps[index].inputs
        self._state = prologue.add(self._target, self._stride)
        self._has_one_group = emitter.steps[source] == Step(Opcode.CONSTANT, (), 0, 0)
        if not self._has_one_group:
            first = builder.mul(builder.and_(row, emitter.get_parameter(index, 1)), emitter.get_parameter(index, 0))
            number = builder.add(first, emitter.get_value(source).word)
            self._state = builder.add(self._state, builder.mul(number, self._stride))

    def _get_element(self, offset: int) -> Any:
        if not self._has_one_group:
            return get_pointer(self._builder, self._state, WORD(offset), WORD)
        prologue = self._emitter.prologue
        self._totals[offset] = cgutils.alloca_once_value(prologue, load_value(prologue, self._state, WORD(offset), WORD))
        return self._totals[offset]

    def _set_bit(self, address: Any, bit_index: Any) -> None:
        """Most bits are set already. Threads that only read a cache line can share it."""
        builder = self._builder
        pointer = get_pointer(builder, address, builder.lshr(bit_index, WORD(6)), WORD)
        bit = builder.shl(WORD(1), builder.and_(bit_index, WORD(63)))
        with builder.if_then(builder.icmp_signed("==", builder.and_(builder.load(pointer), bit), WORD(0))):
            builder.atomic_rmw("or", pointer, bit, "monotonic")
