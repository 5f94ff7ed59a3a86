"""Translates the kernel's instructions that have a result to LLVM IR, for a vector of rows.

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
LANE_COUNT = 8
WORDS, FLAGS, DOUBLES = (ir.VectorType(item, LANE_COUNT) for item in (WORD, FLAG, DOUBLE))
_PREFETCH_BYTES = 1024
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
    """Emits `steps` for the `LANE_COUNT` rows from `position` on. No step can fail on a row that is not selected.

    Whatever is the same for all rows of a block goes to the function's first block, by `prologue`.
    """

    def __init__(self, function: ir.Function, steps: Sequence[Step], formats: Sequence[ColumnFormat]) -> None:
        self.prologue = ir.IRBuilder(function.append_basic_block())
        self.builder = ir.IRBuilder(function.append_basic_block())
        self.steps = steps
        self._formats = formats
        self._arguments, self._columns, self._address = function.args[:3]
        self._start = self.prologue.and_(self._address, WORD(MAX_SEGMENT_ROW_COUNT - 1))
        self._values: dict[int, Value] = {}
        self.position: Any = None

    def load_argument(self, step_index: int, offset: int) -> Any:
        return load_value(self.prologue, self._arguments, WORD(_ARGUMENT_COUNT * step_index + offset), WORD)

    def get_parameter(self, step_index: int, offset: int) -> Any:
        fixed = self.steps[step_index][2 + offset]
        return (
            self.broadcast_word(self.load_argument(step_index, offset))
            if fixed is None
            else build_constant(fixed)
        )

    def get_value(self, index: int) -> Value:
        if index not in self._values:
            is_hourly = index >= 3 and self.steps[index - 3].opcode == Opcode.SKIP_CONSTANT
            self._values[index] = self._emit_hourly(index) if is_hourly else self._emit_value(index)
        return self._values[index]

    def get_input(self, index: int) -> Value:
        return self.get_value(self.steps[index].inputs[0])

    def get_positions(self) -> Any:
        return self.builder.add(_broadcast(self.builder, self.position), WORDS(list(range(LANE_COUNT))))

    def broadcast_word(self, word: Any) -> Any:
        """`word` is from the prologue."""
        return _broadcast(self.prologue, word)

    def build_word(self, value: Value, null_word: int = NULL_WORD) -> Any:
        return self.builder.select(value.is_null, build_constant(null_word), value.word)

    def build_double(self, word: Any) -> Any:
        return self.builder.bitcast(self._invert_negative(word), DOUBLES)

    def test_range(self, index: int) -> Any:
        """Return whether the input of a step is between its parameters, unless it is NULL."""
        builder, word = self.builder, self.get_value(self.steps[index].inputs[0]).word
        low, high = self.get_parameter(index, 0), self.get_parameter(index, 1)
        return builder.and_(builder.icmp_signed(">=", word, low), builder.icmp_signed("<=", word, high))

    def _invert_negative(self, bits: Any) -> Any:
        builder = self.builder
        return builder.xor(
            bits, builder.and_(builder.ashr(bits, build_constant(63)), build_constant(MAX_WORD))
        )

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
        ahead = get_pointer(builder, address, WORD(_PREFETCH_BYTES), BYTE)
        call_intrinsic(builder, "prefetch.p0", ir.VoidType(), ahead, *map(ir.IntType(32), (0, 3, 1)))
        if width in (1, 2, 4, 8):
            code = load_value(builder, address, WORD(0), ir.VectorType(ir.IntType(8 * width), LANE_COUNT))
            code = code if width == 8 else builder.zext(code, WORDS)
        else:
            length = width * LANE_COUNT
            packed = load_value(builder, address, WORD(0), ir.VectorType(BYTE, length))
            sources = [
                lane * width + byte if byte < width else length
                for lane in range(LANE_COUNT)
                for byte in range(8)
            ]
            mask = ir.VectorType(ir.IntType(32), len(sources))(sources)
            code = builder.bitcast(builder.shuffle_vector(packed, packed.type(None), mask), WORDS)
        value = self._decode_code(code, width, self.broadcast_word(prologue.load(base)))
        return value if has_nulls else value._replace(is_null=build_constant(0, FLAG))

    def _decode_code(self, code: Any, width: int, base: Any) -> Value:
        is_null = self.builder.icmp_signed("==", code, build_constant(NULL_WORD if width == 8 else 0))
        return Value(self.builder.add(code, base), is_null)

    def _find_element(self, index: int, length: Any) -> Any:
        builder, key = self.builder, self.get_value(self.steps[index].inputs[0])
        element = builder.sub(key.word, self.get_parameter(index, 1))
        is_found = builder.and_(builder.icmp_unsigned("<", element, length), builder.not_(key.is_null))
        return builder.select(is_found, element, build_constant(0))

    def _load_element(self, index: int, element: Any) -> Any:
        builder, width = self.prologue, self.steps[index].first or 0
        code = load_value(builder, self.load_argument(index, 2), element, ir.IntType(8 * width))
        return code if width == 8 else builder.zext(code, WORD)

    def _gather_codes(self, index: int, elements: Any, width: int) -> Any:
        """Narrow codes are cut from the aligned four bytes that have them, which are in the same page."""
        builder, table = self.builder, self.broadcast_word(self.load_argument(index, 2))
        addresses, bit_count = (
            builder.add(table, builder.mul(elements, build_constant(width))),
            max(8 * width, 32),
        )
        aligned = builder.and_(addresses, build_constant(-4)) if width < 4 else addresses
        pointers = builder.inttoptr(aligned, ir.VectorType(ir.IntType(bit_count).as_pointer(), LANE_COUNT))
        result_type = ir.VectorType(ir.IntType(bit_count), LANE_COUNT)
        options = (ir.IntType(32)(1), build_constant(1, FLAG), result_type(None))
        codes = call_intrinsic(builder, f"masked.gather.v8i{bit_count}.v8p0", result_type, pointers, *options)
        codes = codes if width == 8 else builder.zext(codes, WORDS)
        if width >= 4:
            return codes
        shifts = builder.shl(builder.and_(addresses, build_constant(3)), build_constant(3))
        return builder.and_(builder.lshr(codes, shifts), build_constant(256**width - 1))

    def _emit_hourly(self, index: int) -> Value:
        """Like `Opcode.SKIP_CONSTANT`, for the `GATHER` at `index`."""
        prologue, builder = self.prologue, self.builder
        is_constant, code = (cgutils.alloca_once_value(prologue, item) for item in (FLAG(0), WORD(0)))
        zones, length = self._load_descriptor(index - 2, 3), self.load_argument(index, 5)
        with prologue.if_then(prologue.icmp_signed("!=", zones, WORD(0))):
            words = (
                load_value(prologue, zones, prologue.add(self._get_zone_index(), WORD(end)), WORD)
                for end in (0, 1)
            )
            first, last = (
                prologue.sub(_find_bucket(prologue, word), self.load_argument(index, 1)) for word in words
            )
            is_inside = prologue.and_(
                prologue.icmp_signed(">=", first, WORD(1)), prologue.icmp_signed("<", last, length)
            )
            is_short = prologue.icmp_unsigned(
                "<", prologue.sub(last, first), WORD(_MAX_COMPARED_BUCKET_COUNT)
            )
            with prologue.if_then(prologue.and_(is_inside, is_short)):
                prologue.store(last_code := self._load_element(index, last), code)
                prologue.store(FLAG(1), is_constant)
                with cgutils.for_range(prologue, last, first) as loop:
                    is_equal = prologue.icmp_signed("==", self._load_element(index, loop.index), last_code)
                    prologue.store(prologue.and_(prologue.load(is_constant), is_equal), is_constant)
        codes, width = (
            cgutils.alloca_once_value(prologue, self.broadcast_word(prologue.load(code))),
            self.steps[index].first or 0,
        )
        with builder.if_then(builder.not_(prologue.load(is_constant)), likely=False):
            builder.store(
                self._gather_codes(index, self._find_element(index, self.broadcast_word(length)), width),
                codes,
            )
        return self._decode_code(
            builder.load(codes), width, self.broadcast_word(self.load_argument(index, 4))
        )

    def _emit_value(self, index: int) -> Value:
        step, builder, constant = self.steps[index], self.builder, build_constant
        inputs, is_null = list(map(self.get_value, step.inputs)), constant(0, FLAG)
        for item in inputs:
            is_null = builder.or_(is_null, item.is_null)
        a, b, *_ = [item.word for item in inputs] + [None] * 2

        def widen_flag(flag: Any) -> Any:
            return builder.zext(flag, WORDS)

        def get_argument(offset: int) -> Any:
            return self.broadcast_word(self.load_argument(index, offset))

        match step.opcode:
            case Opcode.LOAD:
                return self._emit_load(index)
            case Opcode.ADDRESS:
                return Value(builder.add(self.broadcast_word(self._address), self.get_positions()), is_null)
            case Opcode.CONSTANT:
                return Value(self.get_parameter(index, 0), constant(step.first == NULL_WORD, FLAG))
            case Opcode.GATHER:
                code = self._gather_codes(index, self._find_element(index, get_argument(5)), step.first or 0)
                return self._decode_code(code, step.first or 0, get_argument(4))
            case Opcode.EXTRACT:
                width = get_argument(3)
                fields = builder.lshr(
                    get_argument(2), builder.mul(self._find_element(index, get_argument(5)), width)
                )
                code = builder.and_(fields, builder.sub(builder.shl(constant(1), width), constant(1)))
                return self._decode_code(code, 1, get_argument(4))
            case Opcode.TEST_BIT:
                bit = self._find_element(index, builder.shl(get_argument(5), constant(6)))
                word = self._gather_codes(index, builder.lshr(bit, constant(6)), 8)
                return Value(
                    builder.and_(builder.lshr(word, builder.and_(bit, constant(63))), constant(1)),
                    constant(0, FLAG),
                )
            case Opcode.BUCKET:
                signs = builder.ashr(a, constant(63))
                quotient = _divide_magnitudes(builder, builder.xor(a, signs), constant(BUCKET_MICROSECONDS))
                return Value(builder.xor(quotient, signs), is_null)
            case Opcode.ADD:
                terms = (
                    builder.mul(word, self.get_parameter(index, offset)) for offset, word in enumerate((a, b))
                )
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
                is_decided = builder.or_(
                    *(builder.icmp_signed("==", self.build_word(item), decisive) for item in inputs)
                )
                word = builder.select(is_decided, decisive, builder.xor(decisive, constant(1)))
                return Value(word, builder.and_(is_null, builder.not_(is_decided)))
            case Opcode.COMBINE:
                null_word = self.get_parameter(index, 1)
                digit = builder.sub(_choose_word(builder, ">", b, null_word), null_word)
                digit = builder.select(inputs[1].is_null, constant(0), digit)
                return Value(
                    builder.add(builder.mul(a, self.get_parameter(index, 0)), digit), constant(0, FLAG)
                )
            case Opcode.IF:
                is_true = builder.icmp_signed("==", self.build_word(inputs[0]), constant(1))
                return Value(*(builder.select(is_true, *pair) for pair in zip(*inputs[1:], strict=True)))
            case Opcode.FLOOR | Opcode.LIMB:
                return self._truncate_double(index, self.build_double(a), is_null)
        return Value(
            self._invert_negative(builder.bitcast(self._compute_double(index, a, b), a.type)), is_null
        )

    def _compute_double(self, index: int, a: Any, b: Any) -> Any:
        builder, opcode, double_type = self.builder, self.steps[index].opcode, DOUBLES
        if opcode == Opcode.TO_DOUBLE:
            divisor = builder.sitofp(self.get_parameter(index, 0), double_type)
            return builder.fdiv(builder.sitofp(a, double_type), divisor)
        left, right = self.build_double(a), self.build_double(b)
        if opcode == Opcode.ADD_DOUBLES:
            return builder.fadd(
                left, builder.fmul(right, builder.sitofp(self.get_parameter(index, 1), double_type))
            )
        return {Opcode.MULTIPLY_DOUBLES: builder.fmul, Opcode.DIVIDE_DOUBLES: builder.fdiv}[opcode](
            left, right
        )

    def _truncate_double(self, index: int, value: Any, is_null: Any) -> Value:
        builder, step = self.builder, self.steps[index]
        if step.opcode == Opcode.LIMB:
            value = builder.fmul(value, build_constant(2.0**HIGH_LIMB_EXPONENT, DOUBLE))
        magnitude = call_intrinsic(builder, "fabs.v8f64", DOUBLES, value)
        is_null = builder.or_(
            is_null, builder.fcmp_unordered(">=", magnitude, build_constant(2.0**62, DOUBLE))
        )
        value = builder.select(is_null, build_constant(0, DOUBLE), value)
        if step.opcode == Opcode.FLOOR:
            return Value(builder.sub(builder.fptosi(value, WORDS), self.get_parameter(index, 0)), is_null)
        fraction = builder.fsub(value, call_intrinsic(builder, "trunc.v8f64", DOUBLES, value))
        low = builder.fmul(fraction, build_constant(2.0 ** (LOW_LIMB_EXPONENT - HIGH_LIMB_EXPONENT), DOUBLE))
        is_null = builder.or_(
            is_null, builder.fcmp_ordered("!=", low, call_intrinsic(builder, "trunc.v8f64", DOUBLES, low))
        )
        return Value(builder.fptosi(value if step.first == HIGH_LIMB_EXPONENT else low, WORDS), is_null)


def build_constant(value: float, element_type: ir.Type = WORD) -> Any:
    return ir.VectorType(element_type, LANE_COUNT)([value] * LANE_COUNT)


def call_intrinsic(builder: ir.IRBuilder, name: str, result_type: ir.Type, *arguments: Any) -> Any:
    function_type = ir.FunctionType(result_type, [item.type for item in arguments])
    return builder.call(
        cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}"), arguments
    )


def get_pointer(builder: ir.IRBuilder, address: Any, index: Any, element_type: ir.Type) -> Any:
    return builder.gep(builder.inttoptr(address, element_type.as_pointer()), [index])


def load_value(builder: ir.IRBuilder, address: Any, index: Any, element_type: ir.Type) -> Any:
    return builder.load(get_pointer(builder, address, index, element_type), align=1)


def _choose_word(builder: ir.IRBuilder, operator: str, left: Any, right: Any) -> Any:
    return builder.select(builder.icmp_signed(operator, left, right), left, right)


def _broadcast(builder: ir.IRBuilder, word: Any) -> Any:
    vector = builder.insert_element(WORDS(ir.Undefined), word, WORD(0))
    return builder.shuffle_vector(vector, vector, build_constant(0, ir.IntType(32)))


def _find_bucket(builder: ir.IRBuilder, word: Any) -> Any:
    signs = builder.ashr(word, WORD(63))
    return builder.xor(builder.udiv(builder.xor(word, signs), WORD(BUCKET_MICROSECONDS)), signs)


def _divide_magnitudes(builder: ir.IRBuilder, dividend: Any, divisor: Any) -> Any:
    """Integer division has no vector instruction. For a result below 2**50, the estimate is off by one at most."""
    estimate = builder.fdiv(builder.uitofp(dividend, DOUBLES), builder.uitofp(divisor, DOUBLES))
    quotient = builder.fptosi(
        call_intrinsic(builder, "minnum.v8f64", DOUBLES, estimate, build_constant(2.0**60, DOUBLE)), WORDS
    )
    remainder = builder.sub(dividend, builder.mul(quotient, divisor))
    quotient = builder.add(quotient, builder.zext(builder.icmp_signed(">=", remainder, divisor), WORDS))
    return builder.add(quotient, builder.ashr(remainder, build_constant(63)))


def _divide_words(builder: ir.IRBuilder, dividend: Any, divisor: Any, mode: str) -> Any:
    zero, one = build_constant(0), build_constant(1)
    is_negative, divisor = builder.icmp_signed("<", dividend, zero), _choose_word(builder, ">", divisor, one)
    magnitude, rest = (
        builder.select(is_negative, builder.sub(zero, dividend), dividend),
        builder.sub(divisor, one),
    )
    increments = {
        "trunc": zero,
        "floor": builder.select(is_negative, rest, zero),
        "ceil": builder.select(is_negative, zero, rest),
        "round": builder.lshr(divisor, one),
    }
    quotient = _divide_magnitudes(builder, builder.add(magnitude, increments[mode]), divisor)
    return builder.select(is_negative, builder.sub(zero, quotient), quotient)
