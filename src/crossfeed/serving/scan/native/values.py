"""Translates the kernel's instructions that have a result to LLVM IR, for one row or for a vector of rows.

A value is a word and a flag for NULL, so that the tests of `NULL_WORD` between instructions disappear. The
word of a NULL is arbitrary. Each translation equals `kernel.Opcode` on the rows that are selected.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

from llvmlite import ir
from numba.core import cgutils

from crossfeed.serving.scan.kernel import (
    BUCKET_MICROSECONDS,
    HIGH_LIMB_EXPONENT,
    LOW_LIMB_EXPONENT,
    ROUNDING_MODES,
    Opcode,
)
from crossfeed.serving.store.segments import BLOCK_ROW_COUNT, MAX_SEGMENT_ROW_COUNT
from crossfeed.serving.store.words import MAX_WORD, NULL_WORD

WORD, FLAG, BYTE, DOUBLE = ir.IntType(64), ir.IntType(1), ir.IntType(8), ir.DoubleType()
SCALAR_OPCODES = {
    *(Opcode.ADDRESS, Opcode.GATHER, Opcode.TEST_BIT, Opcode.BUCKET),
    *(Opcode.DIVIDE, Opcode.FLOOR, Opcode.LIMB),
}
"""These have no translation for vectors."""
_ARGUMENT_COUNT, _DESCRIPTOR_LENGTH = 6, 4
_MAX_COMPARED_BUCKET_COUNT = 256
_UNTRANSLATED_OPCODES = {Opcode.MEMBER, Opcode.QUOTIENT, Opcode.ZONE, Opcode.HASH_GROUPS}


class Step(NamedTuple):
    """An instruction, whose `inputs` are indexes of earlier steps.

    A parameter is None if it is an argument of the function. The first of a `LOAD` is the number of its
    column in the stage, and that of a `GATHER` the width of its table.
    """

    opcode: Opcode
    inputs: tuple[int, ...]
    first: int | None
    second: int | None


ColumnFormat = tuple[int, bool]
"""The width of a column in a segment, and whether it has NULLs."""


class Value(NamedTuple):
    word: Any
    is_null: Any


def is_translated(opcode: Opcode) -> bool:
    return opcode not in _UNTRANSLATED_OPCODES


class ValueEmitter:
    """Emits `steps` for `lane_count` rows at a time, which are scalars if that is 1.

    Whatever is the same for all rows of a block goes to the function's first block, by `prologue`.
    """

    def __init__(
        self, function: ir.Function, steps: Sequence[Step], formats: Sequence[ColumnFormat], lane_count: int
    ) -> None:
        self.prologue = ir.IRBuilder(function.append_basic_block())
        self.builder = ir.IRBuilder(function.append_basic_block())
        self.steps = steps
        self._formats = formats
        self._lane_count = lane_count
        self._arguments, self._columns, self._address = function.args[:3]
        self._start = self.prologue.and_(self._address, WORD(MAX_SEGMENT_ROW_COUNT - 1))
        self._values: dict[int, Value] = {}
        self.position: Any = None

    def get_type(self, element_type: ir.Type) -> ir.Type:
        return element_type if self._lane_count == 1 else ir.VectorType(element_type, self._lane_count)

    def build_constant(self, value: float, element_type: ir.Type = WORD) -> Any:
        return self.get_type(element_type)(value if self._lane_count == 1 else [value] * self._lane_count)

    def load_argument(self, step_index: int, offset: int) -> Any:
        return load_value(self.prologue, self._arguments, WORD(_ARGUMENT_COUNT * step_index + offset), WORD)

    def get_parameter(self, step_index: int, offset: int) -> Any:
        fixed = self.steps[step_index][2 + offset]
        return self._broadcast(self.load_argument(step_index, offset)) if fixed is None else self.build_constant(fixed)

    def get_value(self, index: int) -> Value:
        if index not in self._values:
            is_hourly = index >= 3 and self.steps[index - 3].opcode == Opcode.SKIP_CONSTANT
            self._values[index] = self._emit_hourly(index) if is_hourly else self._emit_value(index)
        return self._values[index]

    def build_word(self, value: Value, null_word: int = NULL_WORD) -> Any:
        return self.builder.select(value.is_null, self.build_constant(null_word), value.word)

    def build_double(self, word: Any) -> Any:
        return self.builder.bitcast(self._invert_negative(word), self.get_type(DOUBLE))

    def test_range(self, index: int) -> Any:
        """Return whether the input of a step is between its parameters, unless it is NULL."""
        builder, word = self.builder, self.get_value(self.steps[index].inputs[0]).word
        low, high = self.get_parameter(index, 0), self.get_parameter(index, 1)
        return builder.and_(builder.icmp_signed(">=", word, low), builder.icmp_signed("<=", word, high))

    def _broadcast(self, scalar: Any) -> Any:
        if self._lane_count == 1:
            return scalar
        vector = self.prologue.insert_element(self.get_type(WORD)(ir.Undefined), scalar, ir.IntType(32)(0))
        return self.prologue.shuffle_vector(vector, vector, self.build_constant(0, ir.IntType(32)))

    def _invert_negative(self, bits: Any) -> Any:
        builder = self.builder
        return builder.xor(bits, builder.and_(builder.ashr(bits, self.build_constant(63)), self.build_constant(MAX_WORD)))

    def _load_descriptor(self, index: int, offset: int) -> Any:
        first = self.prologue.mul(self.load_argument(index, 0), WORD(_DESCRIPTOR_LENGTH))
        return load_value(self.prologue, self._columns, self.prologue.add(first, WORD(offset)), WORD)

    def _get_zone_index(self) -> Any:
        return self.prologue.shl(self.prologue.udiv(self._start, WORD(BLOCK_ROW_COUNT)), WORD(1))

    def _emit_load(self, index: int) -> Value:
        prologue, builder = self.prologue, self.builder
        width, has_nulls = self._formats[self.steps[index].first or 0]
        first_address = prologue.add(self._load_descriptor(index, 0), prologue.mul(self._start, WORD(width)))
        base = cgutils.alloca_once_value(prologue, self._load_descriptor(index, 2))
        with prologue.if_then(prologue.icmp_signed("<", self._load_descriptor(index, 1), WORD(0))):
            least = load_value(prologue, prologue.load(base), self._get_zone_index(), WORD)
            prologue.store(prologue.sub(least, WORD(1)), base)
        address = builder.add(first_address, builder.mul(self.position, WORD(width)))
        if width in (1, 2, 4, 8):
            code = load_value(builder, address, WORD(0), self.get_type(ir.IntType(8 * width)))
            code = code if width == 8 else builder.zext(code, self.get_type(WORD))
        elif self._lane_count == 1:
            code = builder.and_(load_value(builder, address, WORD(0), WORD), WORD(256**width - 1))
        else:
            length = width * self._lane_count
            packed = load_value(builder, address, WORD(0), ir.VectorType(BYTE, length))
            sources = [lane * width + byte if byte < width else length for lane in range(self._lane_count) for byte in range(8)]
            mask = ir.VectorType(ir.IntType(32), len(sources))(sources)
            code = builder.bitcast(builder.shuffle_vector(packed, packed.type(None), mask), self.get_type(WORD))
        value = self._decode_code(code, width, self._broadcast(prologue.load(base)))
        return value if has_nulls else value._replace(is_null=self.build_constant(0, FLAG))

    def _decode_code(self, code: Any, width: int, base: Any) -> Value:
        is_null = self.builder.icmp_signed("==", code, self.build_constant(NULL_WORD if width == 8 else 0))
        return Value(self.builder.add(code, base), is_null)

    def _find_element(self, index: int, length: Any) -> Any:
        builder, key = self.builder, self.get_value(self.steps[index].inputs[0])
        element = builder.sub(key.word, self.get_parameter(index, 1))
        is_found = builder.and_(builder.icmp_unsigned("<", element, length), builder.not_(key.is_null))
        return builder.select(is_found, element, self.build_constant(0))

    def _load_element(self, builder: ir.IRBuilder, index: int, element: Any) -> Any:
        width = self.steps[index].first or 0
        code = load_value(builder, self.load_argument(index, 2), element, ir.IntType(8 * width))
        return code if width == 8 else builder.zext(code, WORD)

    def _emit_hourly(self, index: int) -> Value:
        """Like `Opcode.SKIP_CONSTANT`, for the `GATHER` at `index`."""
        prologue, builder = self.prologue, self.builder
        is_constant, code = (cgutils.alloca_once_value(prologue, item) for item in (FLAG(0), WORD(0)))
        zones, length = self._load_descriptor(index - 2, 3), self.load_argument(index, 5)
        with prologue.if_then(prologue.icmp_signed("!=", zones, WORD(0))):
            words = (load_value(prologue, zones, prologue.add(self._get_zone_index(), WORD(end)), WORD) for end in (0, 1))
            first, last = (prologue.sub(_find_bucket(prologue, word), self.load_argument(index, 1)) for word in words)
            is_inside = prologue.and_(prologue.icmp_signed(">=", first, WORD(1)), prologue.icmp_signed("<", last, length))
            is_short = prologue.icmp_unsigned("<", prologue.sub(last, first), WORD(_MAX_COMPARED_BUCKET_COUNT))
            with prologue.if_then(prologue.and_(is_inside, is_short)):
                prologue.store(last_code := self._load_element(prologue, index, last), code)
                prologue.store(FLAG(1), is_constant)
                with cgutils.for_range(prologue, last, first) as loop:
                    is_equal = prologue.icmp_signed("==", self._load_element(prologue, index, loop.index), last_code)
                    prologue.store(prologue.and_(prologue.load(is_constant), is_equal), is_constant)
        with builder.if_then(builder.not_(prologue.load(is_constant)), likely=False):
            builder.store(self._load_element(builder, index, self._find_element(index, length)), code)
        return self._decode_code(builder.load(code), self.steps[index].first or 0, self.load_argument(index, 4))

    def _emit_value(self, index: int) -> Value:
        step, builder, constant = self.steps[index], self.builder, self.build_constant
        inputs, is_null = list(map(self.get_value, step.inputs)), constant(0, FLAG)
        for item in inputs:
            is_null = builder.or_(is_null, item.is_null)
        a, b, *_ = [item.word for item in inputs] + [None] * 2

        def widen_flag(flag: Any) -> Any:
            return builder.zext(flag, self.get_type(WORD))

        def get_argument(offset: int) -> Any:
            return self._broadcast(self.load_argument(index, offset))

        match step.opcode:
            case Opcode.LOAD:
                return self._emit_load(index)
            case Opcode.ADDRESS:
                return Value(builder.add(self._address, self.position), is_null)
            case Opcode.CONSTANT:
                return Value(self.get_parameter(index, 0), constant(step.first == NULL_WORD, FLAG))
            case Opcode.GATHER:
                code = self._load_element(builder, index, self._find_element(index, get_argument(5)))
                return self._decode_code(code, step.first or 0, get_argument(4))
            case Opcode.EXTRACT:
                width = get_argument(3)
                fields = builder.lshr(get_argument(2), builder.mul(self._find_element(index, get_argument(5)), width))
                code = builder.and_(fields, builder.sub(builder.shl(constant(1), width), constant(1)))
                return self._decode_code(code, 1, get_argument(4))
            case Opcode.TEST_BIT:
                bit = self._find_element(index, builder.shl(get_argument(5), WORD(6)))
                word = load_value(builder, get_argument(2), builder.lshr(bit, WORD(6)), WORD)
                return Value(builder.and_(builder.lshr(word, builder.and_(bit, WORD(63))), WORD(1)), FLAG(0))
            case Opcode.BUCKET:
                return Value(_find_bucket(builder, a), is_null)
            case Opcode.ADD:
                terms = (builder.mul(word, self.get_parameter(index, offset)) for offset, word in enumerate((a, b)))
                return Value(builder.add(*terms), is_null)
            case Opcode.MULTIPLY:
                return Value(builder.mul(a, b), is_null)
            case Opcode.DIVIDE:
                return Value(_divide_words(builder, a, b, ROUNDING_MODES[step.first or 0]), is_null)
            case Opcode.SHIFT:
                return Value(builder.ashr(a, self.get_parameter(index, 0)), is_null)
            case Opcode.CLAMP:
                raised = _choose_word(builder, ">", a, self.get_parameter(index, 0))
                return Value(_choose_word(builder, "<", raised, self.get_parameter(index, 1)), is_null)
            case Opcode.LESS | Opcode.EQUAL:
                flag = builder.icmp_signed("<" if step.opcode == Opcode.LESS else "==", a, b)
                return Value(widen_flag(flag), is_null)
            case Opcode.IN_RANGE:
                return Value(widen_flag(self.test_range(index)), is_null)
            case Opcode.IS_NULL:
                return Value(widen_flag(is_null), constant(0, FLAG))
            case Opcode.LOGICAL:
                decisive = self.get_parameter(index, 0)
                is_decided = builder.or_(*(builder.icmp_signed("==", self.build_word(item), decisive) for item in inputs))
                word = builder.select(is_decided, decisive, builder.xor(decisive, constant(1)))
                return Value(word, builder.and_(is_null, builder.not_(is_decided)))
            case Opcode.COMBINE:
                null_word = self.get_parameter(index, 1)
                digit = builder.sub(_choose_word(builder, ">", b, null_word), null_word)
                digit = builder.select(inputs[1].is_null, constant(0), digit)
                return Value(builder.add(builder.mul(a, self.get_parameter(index, 0)), digit), constant(0, FLAG))
            case Opcode.IF:
                is_true = builder.icmp_signed("==", self.build_word(inputs[0]), constant(1))
                return Value(*(builder.select(is_true, *pair) for pair in zip(*inputs[1:], strict=True)))
            case Opcode.FLOOR | Opcode.LIMB:
                return self._truncate_double(index, self.build_double(a), is_null)
        return Value(self._invert_negative(builder.bitcast(self._compute_double(index, a, b), a.type)), is_null)

    def _compute_double(self, index: int, a: Any, b: Any) -> Any:
        builder, opcode, double_type = self.builder, self.steps[index].opcode, self.get_type(DOUBLE)
        if opcode == Opcode.TO_DOUBLE:
            divisor = builder.sitofp(self.get_parameter(index, 0), double_type)
            return builder.fdiv(builder.sitofp(a, double_type), divisor)
        left, right = self.build_double(a), self.build_double(b)
        if opcode == Opcode.ADD_DOUBLES:
            return builder.fadd(left, builder.fmul(right, builder.sitofp(self.get_parameter(index, 1), double_type)))
        return {Opcode.MULTIPLY_DOUBLES: builder.fmul, Opcode.DIVIDE_DOUBLES: builder.fdiv}[opcode](left, right)

    def _truncate_double(self, index: int, value: Any, is_null: Any) -> Value:
        builder, step = self.builder, self.steps[index]

        def call_function(name: str, argument: Any) -> Any:
            return builder.call(builder.module.declare_intrinsic(name, [DOUBLE], ir.FunctionType(DOUBLE, [DOUBLE])), [argument])

        if step.opcode == Opcode.LIMB:
            value = builder.fmul(value, DOUBLE(2.0**HIGH_LIMB_EXPONENT))
        is_null = builder.or_(is_null, builder.fcmp_unordered(">=", call_function("llvm.fabs", value), DOUBLE(2.0**62)))
        value = builder.select(is_null, DOUBLE(0), value)
        if step.opcode == Opcode.FLOOR:
            return Value(builder.sub(builder.fptosi(value, WORD), self.get_parameter(index, 0)), is_null)
        fraction = builder.fsub(value, call_function("llvm.trunc", value))
        low = builder.fmul(fraction, DOUBLE(2.0 ** (LOW_LIMB_EXPONENT - HIGH_LIMB_EXPONENT)))
        is_null = builder.or_(is_null, builder.fcmp_ordered("!=", low, call_function("llvm.trunc", low)))
        return Value(builder.fptosi(value if step.first == HIGH_LIMB_EXPONENT else low, WORD), is_null)


def get_pointer(builder: ir.IRBuilder, address: Any, index: Any, element_type: ir.Type) -> Any:
    return builder.gep(builder.inttoptr(address, element_type.as_pointer()), [index])


def load_value(builder: ir.IRBuilder, address: Any, index: Any, element_type: ir.Type) -> Any:
    return builder.load(get_pointer(builder, address, index, element_type), align=1)


def _choose_word(builder: ir.IRBuilder, operator: str, left: Any, right: Any) -> Any:
    return builder.select(builder.icmp_signed(operator, left, right), left, right)


def _find_bucket(builder: ir.IRBuilder, word: Any) -> Any:
    signs = builder.ashr(word, WORD(63))
    return builder.xor(builder.udiv(builder.xor(word, signs), WORD(BUCKET_MICROSECONDS)), signs)


def _divide_words(builder: ir.IRBuilder, dividend: Any, divisor: Any, mode: str) -> Any:
    is_negative, divisor = builder.icmp_signed("<", dividend, WORD(0)), _choose_word(builder, ">", divisor, WORD(1))
    magnitude, rest = builder.select(is_negative, builder.neg(dividend), dividend), builder.sub(divisor, WORD(1))
    increments = {
        "trunc": WORD(0),
        "floor": builder.select(is_negative, rest, WORD(0)),
        "ceil": builder.select(is_negative, WORD(0), rest),
        "round": builder.lshr(divisor, WORD(1)),
    }
    quotient = builder.udiv(builder.add(magnitude, increments[mode]), divisor)
    return builder.select(is_negative, builder.neg(quotient), quotient)
