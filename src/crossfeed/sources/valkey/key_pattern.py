"""Key patterns such as `tier:{customer_id}`."""

import re
import string
from collections.abc import Mapping

import pyarrow as pa
import pyarrow.compute as pc

_TEXT_TYPE_PREFIXES = ("VARCHAR", "BLOB", "TIME")
# Tried first, so that the hyphens in these values are not taken for a separator of the pattern.
_HYPHENATED_SHAPES = {"UUID": "[0-9a-f]{8}-[0-9a-f-]{27}|", "DATE": r"\d{4}-\d\d-\d\d|"}


class KeyPattern:
    """Literal text with `{column}` placeholders. `{{` and `}}` are literal braces.

    A placeholder matches the shortest text that lets the rest match. That text has no colon, unless values
    of the column's type can have one.

    Attributes:
        column_names: The placeholders, in order.
        glob: For `SCAN MATCH`. Matches a superset of the keys.
        prefix: The literal text before the first placeholder.
        lua_suffix_pattern: Matches what follows `prefix`. With `glob` it is exact for a single placeholder.
        match: Returns a true value if its argument is a key of the pattern.
    """

    def __init__(self, text: str, column_types: Mapping[str, str]) -> None:
        """Raises `ValueError` with the cause if `text` is invalid."""
        names: list[str] = []
        regex, glob, literal_sizes = "(?s)", "", [0]
        literals, allows_colons = "", False
        for literal, name, format_spec, conversion in string.Formatter().parse(text):
            # Both `re` and Arrow's RE2 read \xNN as one byte of a binary string.
            regex += "".join(f"\\x{byte:02x}" for byte in literal.encode())
            glob += re.sub(r"[*?\[\]\\]", r"\\\g<0>", literal)
            literal_sizes[-1] += len(literal.encode())
            literals += literal
            if name is None:
                continue
            if format_spec or conversion:
                raise ValueError(f"the placeholder of {name!r} has text after the column name")
            if name not in column_types:
                raise ValueError(f"the placeholder {{{name}}} is not in columns ({', '.join(column_types)})")
            if name in names:
                raise ValueError(f"the placeholder {{{name}}} occurs twice")
            if names and regex.endswith(")"):
                raise ValueError(f"no text separates the placeholders {{{names[-1]}}} and {{{name}}}")
            sql_type = column_types[name]
            character = "." if sql_type.startswith(_TEXT_TYPE_PREFIXES) else "[^:]"
            allows_colons |= character == "."
            regex += f"(?P<column{len(names)}>{_HYPHENATED_SHAPES.get(sql_type, '')}{character}*?)"
            glob += "*"
            names.append(name)
            literal_sizes.append(0)
        if not names:
            raise ValueError("it has no {column} placeholder")
        self.text = text
        self.column_names = tuple(names)
        self.glob = glob.encode()
        self.prefix = literals.encode()[: literal_sizes[0]]
        colon_count = literals.count(":") - self.prefix.count(b":")
        self.lua_suffix_pattern = "^.*" if allows_colons else f"^{'[^:]*:' * colon_count}[^:]*$"
        self.match = re.compile(regex.encode()).fullmatch
        self._regex = regex
        self._template = "".join(
            literal.replace("%", "%%") + ("" if name is None else "%b")
            for literal, name, _, _ in string.Formatter().parse(text)
        ).encode()
        self._literal_sizes = literal_sizes

    def format_key(self, values: tuple[bytes, ...]) -> bytes:
        """Return the key whose placeholders have `values`."""
        return self._template % values

    def split_keys(self, keys: pa.Array) -> dict[str, pa.Array]:
        """Return the bytes of each placeholder in the binary array `keys`, which all match."""
        if len(self.column_names) == 1:
            prefix_size, suffix_size = self._literal_sizes
            values = pc.binary_replace_slice(keys, 0, prefix_size, b"")
            return {self.column_names[0]: pc.binary_slice(values, 0, -suffix_size) if suffix_size else values}
        groups = pc.extract_regex(keys, rf"\A{self._regex}\z")
        return dict(zip(self.column_names, groups.flatten(), strict=True))
