"""Writes the characters that earlier releases of ICU collate differently than DuckDB's release.

    python -m tests.sources.postgres.icu_differences LIBRARY...

Each argument is a `libicui18n.so.N`, starting with DuckDB's release. Two texts are equal in both releases or
in neither if one bijection of the weights maps each of their characters and contractions. They also have the
same order if that bijection is increasing on their weights.
"""

import ctypes
import gzip
import sys
from bisect import bisect_left
from collections import defaultdict
from functools import cache
from itertools import chain, groupby
from pathlib import Path

from crossfeed.model.exact.icu_versions import DIFFERENCES_PATH

# All other code points are unassigned or for private use.
CHARACTERS = list(map(chr, chain(range(1, 0xD800), range(0xE000, 0x34000), range(0xE0000, 0xE0200))))
# ICU 73 gave these the primary weight of an ASCII quote, and secondary weights that keep them all distinct.
_QUOTES = set("\u05f3\u05f4\u2018\u2019\u201a\u201b\u201c\u201d\u201e\u201f\u2e42\u301d\u301e\u301f")
_CONTINUATION_BITS = 0xC0


class Collator:
    """The root collation of one library."""

    def __init__(self, path):
        self._release = path.suffix[1:]
        for name in ("icudata", "icuuc", "icui18n"):
            self._library = ctypes.CDLL(path.with_name(f"lib{name}.so.{self._release}"), ctypes.RTLD_GLOBAL)
        self._status = ctypes.byref(ctypes.c_int())
        self._collator = self._create_object("ucol_open", b"", self._status)
        self._elements = self._create_object("ucol_openElements", self._collator, b"", 0, self._status)
        self._call_function("ucol_getVersion", self._collator, version := ctypes.create_string_buffer(4))
        self.version = f"{version.raw[0]}.{version.raw[1]}"

    def list_contractions(self):
        items, text = self._create_object("uset_openEmpty"), ctypes.create_string_buffer(64)
        self._call_function("ucol_getContractionsAndExpansions", self._collator, items, None, 1, self._status)
        bound = ctypes.byref(ctypes.c_int())
        for index in range(self._call_function("uset_getItemCount", items)):
            length = self._call_function("uset_getItem", items, index, bound, bound, text, 32, self._status)
            yield text.raw[: 2 * length].decode("utf-16-le")

    def compute_weights(self, text):
        """Return the primary and the secondary weights."""
        data, primaries, secondaries = text.encode("utf-16-le"), [], []
        self._call_function("ucol_setText", self._elements, data, len(data) // 2, self._status)
        while (element := self._call_function("ucol_next", self._elements, self._status)) != -1:
            if element & _CONTINUATION_BITS != _CONTINUATION_BITS:
                primaries.append((element >> 16 & 0xFFFF) << 16)
                secondaries.append(element & 0xFF00)
            else:
                primaries[-1] |= element >> 16 & 0xFFFF
                secondaries[-1] |= element >> 8 & 0xFF
        return list(filter(None, primaries)), list(filter(None, secondaries))

    def _call_function(self, name, *arguments):
        return getattr(self._library, f"{name}_{self._release}")(*arguments)

    def _create_object(self, name, *arguments):
        function = self._library[f"{name}_{self._release}"]
        function.restype = ctypes.c_void_p
        return ctypes.c_void_p(function(*arguments))


def find_increasing_keys(mapping):
    """Return a largest set of keys on which `mapping` is increasing."""
    last_values, subsequences = [], []
    for key, value in sorted(mapping.items()):
        index = bisect_left(last_values, value)
        last_values[index : index + 1] = [value]
        subsequences[index : index + 1] = [(key, subsequences[index - 1] if index else None)]
    keys, subsequence = set(), subsequences[-1]
    while subsequence:
        key, subsequence = subsequence
        keys.add(key)
    return keys


def find_differences(weights):
    """Return the texts with another equality, and with another order. `weights` has both releases'."""
    forward, backward, unequal = {}, {}, set()
    for text, (old, new) in sorted(weights.items(), key=lambda item: (len(item[0]), len(item[1][1]) > 1)):
        if len(old) != len(new) or not all(
            (forward.get(a, b), backward.get(b, a)) == (b, a)
            and (forward.setdefault(a, b), backward.setdefault(b, a))
            for a, b in zip(old, new, strict=True)
        ):
            unequal.add(text)
    # Of two groups of characters that have swapped, that with an ASCII character counts as unchanged.
    old_ascii, new_ascii = (
        sorted({weight for text in CHARACTERS[:127] for weight in weights[text][index]}) for index in (0, 1)
    )
    ordered = find_increasing_keys(
        {a: b for a, b in forward.items() if bisect_left(old_ascii, a) == bisect_left(new_ascii, b)}
    )
    return unequal, unequal | {text for text, (old, _) in weights.items() if not ordered.issuperset(old)}


def format_pattern(texts):
    """Return a regular expression that matches each of `texts`."""
    code_points = sorted(ord(text) for text in texts if len(text) == 1)
    runs = [list(run) for _, run in groupby(enumerate(code_points), lambda item: item[1] - item[0])]
    ranges = "".join(rf"\x{{{run[0][1]:x}}}-\x{{{run[-1][1]:x}}}" for run in runs)
    contractions = sorted(text for text in texts if texts.isdisjoint(text))
    return "|".join([f"[{ranges}]", *("".join(rf"\x{{{ord(c):x}}}" for c in text) for text in contractions)])


def main():
    current, *others = (Collator(Path(argument)) for argument in sys.argv[1:])
    differences, compute_current_weights = defaultdict(set), cache(current.compute_weights)
    for other in others:
        texts = [*CHARACTERS, *sorted({*current.list_contractions(), *other.list_contractions()})]
        weights = {text: (other.compute_weights(text), compute_current_weights(text)) for text in texts}
        unequal, unordered = set(), set()
        for level in (1, 2):
            found = find_differences({text: [item[level - 1] for item in weights[text]] for text in texts})
            unequal, unordered = unequal | found[0], unordered | found[1]
            differences[other.version, level, "equality"] |= unequal - _QUOTES if level == 2 else unequal
            differences[other.version, level, "order"] |= unordered
    print({key: len(texts) for key, texts in differences.items()})
    lines = [" ".join(map(str, [*key, format_pattern(texts)])) for key, texts in differences.items()]
    DIFFERENCES_PATH.write_bytes(gzip.compress("\n".join(lines).encode(), mtime=0))


if __name__ == "__main__":
    main()
