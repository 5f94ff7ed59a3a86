"""Calls whose result under the collation `C`, which knows only ASCII letters, is not that under `C.UTF-8`."""

import re
import string
from dataclasses import replace

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.values.catalog import Catalog
from crossfeed.serving.sql.values.expression import raise_unsupported
from crossfeed.serving.wire.pg_types import TEXT

_READS_CHARACTER_CLASSES = re.compile(r"lower|upper|initcap|casefold|icn?like|regex|substring")
_TRANSLATE_OID = 878
_LETTERS = {
    "lower(text)": (string.ascii_uppercase, string.ascii_lowercase),
    "upper(text)": (string.ascii_lowercase, string.ascii_uppercase),
}
# For each function of `ILIKE` and `NOT ILIKE`, the OID of the text operator that heeds case.
_LIKE_OIDS = {
    f"{type_name}ic{name}": oid
    for type_name in ("text", "bpchar")
    for name, oid in (("like", 1209), ("nlike", 1210))
}
# A class other than the digits, embedded options, or a string of flags that ignores case.
_COLLATED_PATTERN = re.compile(r"\\(?![dDnrt])[a-zA-Z]|\[:|\(\?[a-z]|^\*\*\*")
_FLAGS_PATTERN = re.compile(r"[a-z]*i[a-z]*")


def check_ascii_function(name: str) -> None:
    if _READS_CHARACTER_CLASSES.search(name):
        raise_unsupported(f'{name} under the collation "C"')


def convert_ascii_call(call: tree.FunctionCall, catalog: Catalog) -> tree.FunctionCall:
    """Return a call that has, under the default collation, the result of `call` under `C`."""

    def convert_case(value: tree.Scalar, signature: str) -> tree.FunctionCall:
        text = value if value.type is TEXT else tree.Operation(TEXT, (value,), tree.OperationKind.RELABEL)
        letters = (tree.Constant(TEXT, item) for item in _LETTERS[signature])
        return tree.FunctionCall(TEXT, (text, *letters), catalog.get_function(_TRANSLATE_OID))

    name, signature = call.function.name, call.function.signature
    if not _READS_CHARACTER_CLASSES.search(name):
        return call
    if signature in _LETTERS:
        return convert_case(call.arguments[0], signature)
    if name in _LIKE_OIDS and "citext" not in signature:
        operator = catalog.get_operator(_LIKE_OIDS[name])
        arguments = tuple(convert_case(item, "lower(text)") for item in call.arguments)
        return tree.FunctionCall(call.type, arguments, operator.function, operator.name)
    subject, *others = call.arguments
    is_plain = name == "substring" or (
        "regex" in name and "icregex" not in name and "citext" not in signature
    )
    texts = [item for item in others if item.type is TEXT]
    constants = [item.text or "" for item in texts if isinstance(item, tree.Constant)]
    flags = constants[2 if name == "regexp_replace" else 1 :]
    if (
        not is_plain
        or len(constants) < len(texts)
        or any(map(_COLLATED_PATTERN.search, constants[:1]))
        or any(map(_FLAGS_PATTERN.fullmatch, flags))
    ):
        check_ascii_function(name)
    # Without its offset, a literal gets no slot, so no other pattern shares this analysis.
    others = [replace(item, offset=-1) if isinstance(item, tree.Constant) else item for item in others]
    return replace(call, arguments=(subject, *others))
