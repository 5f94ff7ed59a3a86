"""Machine operations that Numba lacks, for use inside kernels. Addresses are int64 and are not checked.

Numba's cache does not notice a change to this file. Delete the `__pycache__` directories after editing it.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

_WORD, _INT = ir.IntType(64), ir.IntType(32)

madvise = types.ExternalFunction("madvise", types.int32(types.int64, types.int64, types.int32))
mincore = types.ExternalFunction("mincore", types.int32(types.int64, types.int64, types.int64))


@intrinsic
def get_address(typing_context: Any, array: Any) -> Any:
    """Return the address of the first element. It does not keep `array` alive, so pass only arguments."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ptrtoint(context.make_array(array)(context, builder, arguments[0]).data, _WORD)

    return types.int64(array), generate


@intrinsic
def as_pointer(typing_context: Any, address: Any, dtype: Any) -> Any:
    pointer_type = types.CPointer(dtype.instance_type)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.inttoptr(arguments[0], context.get_value_type(pointer_type))

    return pointer_type(types.int64, dtype), generate


@intrinsic
def load_word(typing_context: Any, address: Any) -> Any:
    """Return the 8 bytes at `address`, which need not be aligned."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.load(builder.inttoptr(arguments[0], _WORD.as_pointer()), align=1)

    return types.int64(types.int64), generate


@intrinsic
def load_byte(typing_context: Any, address: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.zext(builder.load(builder.inttoptr(arguments[0], cgutils.voidptr_t)), _WORD)

    return types.int64(types.int64), generate


@intrinsic
def store_word(typing_context: Any, address: Any, word: Any) -> Any:
    """Write 8 bytes at `address`, which need not be aligned."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        builder.store(arguments[1], builder.inttoptr(arguments[0], _WORD.as_pointer()), align=1)

    return types.void(types.int64, types.int64), generate


@intrinsic
def swap_bytes(typing_context: Any, word: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bswap(arguments[0])

    return types.uint64(types.int64), generate


@intrinsic
def multiply_folded(typing_context: Any, left: Any, right: Any) -> Any:
    """Return the XOR of the two halves of the unsigned 128-bit product."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        wide = ir.IntType(128)
        product = builder.mul(*(builder.zext(argument, wide) for argument in arguments))
        return builder.trunc(builder.xor(product, builder.lshr(product, wide(64))), _WORD)

    return types.int64(types.int64, types.int64), generate


@intrinsic
def prefetch_line(typing_context: Any, address: Any) -> Any:
    """Start loading the cache line at `address`. An invalid address is ignored."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        function_type = ir.FunctionType(ir.VoidType(), [cgutils.voidptr_t, _INT, _INT, _INT])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        # The constants mean: for reading, into all cache levels, as data.
        builder.call(function, [builder.inttoptr(arguments[0], cgutils.voidptr_t), _INT(0), _INT(3), _INT(1)])

    return types.void(types.int64), generate
