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
# A class other than the digits, or embedded options.
_COLLATED_PATTERN = re.compile(r"\\(?![dDnrt])[a-zA-Z]|\[:|\(\?[a-z]|^\*\*\*")
# A digit after a backslash is a back reference or an octal character.
_NON_ASCII_PATTERN = re.compile(r"[^\x00-\x7f]|\\\d")
_TOKEN_PATTERN = re.compile(r"\\.|\[\^?]?(?:\\.|[^]\\])*]", re.DOTALL)
# Each begins and ends with a range, so that an adjacent hyphen is an error, as it is beside the class.
_CLASS_MEMBERS = {"s": "\t-\r - ", "w": "0-9A-Z_a-z"}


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
    if "citext" in signature or not (name == "substring" or "regex" in name):
        check_ascii_function(name)
    subject, *others = call.arguments
    indexes = [index for index, item in enumerate(others) if item.type is TEXT]
    texts = [_find_pattern_text(others[index]) for index in indexes]
    if None in texts:
        check_ascii_function(name)
    if texts:
        pattern, flags = texts[0] or "", "".join(filter(None, texts[2 if name == "regexp_replace" else 1 :]))
        is_extended_syntax = len(texts) == 1 or (name != "substring" and set(flags) <= set("gic"))
        if is_extended_syntax and isinstance(constant := others[indexes[0]], tree.Constant) and constant.text:
            pattern = _TOKEN_PATTERN.sub(_expand_class, pattern)
            others[indexes[0]] = replace(constant, text=pattern)
        # PostgreSQL adds the other case of each letter of the pattern, which is ASCII for an ASCII letter.
        ignores_case = "icregex" in name or "i" in flags
        if _COLLATED_PATTERN.search(pattern) or (ignores_case and _NON_ASCII_PATTERN.search(pattern)):
            check_ascii_function(name)
    return replace(call, arguments=(subject, *map(_remove_slots, others)))


def _find_pattern_text(value: tree.Scalar) -> str | None:
    """Return the text of a constant, or of the constant pattern of a `SIMILAR TO` without `ESCAPE`."""
    if isinstance(value, tree.FunctionCall) and value.function.signature == "similar_to_escape(text)":
        [value] = value.arguments
    return (value.text or "") if isinstance(value, tree.Constant) else None


def _remove_slots(value: tree.Scalar) -> tree.Scalar:
    """Without its offset, a literal gets no slot, so no other pattern shares this analysis."""
    if isinstance(value, tree.FunctionCall) and value.type is TEXT:
        return replace(value, arguments=tuple(map(_remove_slots, value.arguments)))
    return replace(value, offset=-1) if isinstance(value, tree.Constant) else value


def _expand_class(token: re.Match[str]) -> str:
    """Return `token`, which is an escape or a bracket expression, with the ASCII members of its classes."""
    if token[0].startswith("["):
        return re.sub(r"(?s)\\(.)", lambda escape: _CLASS_MEMBERS.get(escape[1], escape[0]), token[0])
    members = _CLASS_MEMBERS.get(token[0][1].lower())
    return f"[{'^' * token[0].isupper()}{members}]" if members else token[0]
