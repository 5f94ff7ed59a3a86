r"""Translates the common subset of PostgreSQL's regular expressions to RE2, which DuckDB uses.

Whether a text matches depends only on the language, which is the same in both. Which part of it matches does
not: PostgreSQL takes the longest match, and RE2 the first that backtracking finds. They agree on a sequence
of single characters with greedy quantifiers. For two matches of such a sequence from one start, the later of
each pair of boundaries forms a match too, so the greedy match has the latest boundaries and is the longest.
"""

import re
from typing import NamedTuple

_SPACES = r"\t-\r \x{85}\x{a0}\x{1680}\x{2000}-\x{200a}\x{2028}\x{2029}\x{202f}\x{205f}\x{3000}"
_CLASSES = {
    **{r"\d": "0-9", "[:digit:]": "0-9", r"\s": _SPACES, "[:space:]": _SPACES},
    **{r"\w": r"0-9_\pL", "[:alpha:]": r"\pL", "[:alnum:]": r"0-9\pL"},
    **{escape: escape for escape in (r"\n", r"\r", r"\t")},
}
_MAX_REPEAT_COUNT = 255
_TOKEN = re.compile(
    r"(?P<open>\((?:\?:)?(?![?)|]))|(?P<anchor>[$^])|(?P<alternative>\|)"
    r"|(?:(?P<close>\))|\[(?P<negation>\^?+)(?P<members>(?:\[:\w+:\]|\\.|[^][\\])+)\]|(?P<atom>\\.|[^(*+?{[\\]))"
    r"(?P<quantifier>(?:[*+?]|\{[0-9]+(?:,[0-9]*)?\})(?P<lazy>\?)?)?",
    re.DOTALL,
)
_MEMBER = re.compile(r"\[:\w+:\]|[^\\]-[^\\]|\\.|.", re.DOTALL)


class Regex(NamedTuple):
    r"""A pattern for RE2.

    Attributes:
        has_same_extent: Whether each match and group starts and ends where PostgreSQL's does.
        may_be_empty: False only if no match is empty. Valid if `has_same_extent`.
        has_letter_class: Whether it has `\pL`, which lacks the marks and symbols that are alphabetic.
    """

    pattern: str
    group_count: int
    has_same_extent: bool
    may_be_empty: bool
    has_letter_class: bool


def translate_regex(source: str, ignores_case: bool) -> Regex | None:
    """Return None if `source` is invalid or outside the subset."""
    pattern, index, depth, group_count = "(?s)", 0, 0, 0
    has_same_extent = may_be_empty = True
    while index < len(source):
        if not (token := _TOKEN.match(source, index)):
            return None
        index, quantifier = token.end(), token["quantifier"] or ""
        counts = list(map(int, re.findall("[0-9]+", quantifier)))
        depth += bool(token["open"]) - bool(token["close"])
        if depth < 0 or counts != sorted(counts) or max(counts, default=0) > _MAX_REPEAT_COUNT:
            return None
        if token["atom"] or token["members"]:
            if not (text := _translate_character_set(token, ignores_case)):
                return None
            may_be_empty &= quantifier[:1] in ("*", "?") or counts[:1] == [0]
        else:
            text = token["close"] or token[0]
        group_count += token["open"] == "("
        has_same_extent &= not (token["alternative"] or token["lazy"] or (token["close"] and quantifier))
        pattern += text + re.sub(r"\b0+(?=\d)", "", quantifier)
    return None if depth else Regex(pattern, group_count, has_same_extent, may_be_empty, r"\pL" in pattern)


def _translate_character_set(token: re.Match[str], ignores_case: bool) -> str | None:
    atom = token["atom"]
    if atom == ".":
        return atom
    if atom in (r"\D", r"\S", r"\W"):
        return f"[^{_CLASSES[atom.lower()]}]"
    members = [atom] if atom else _MEMBER.findall(token["members"])
    parts = [_translate_member(member, ignores_case) for member in members]
    if not all(parts) or "-" in members[1:-1]:
        return None
    return f"[{token['negation'] or ''}{''.join(parts)}]"


def _translate_member(member: str, ignores_case: bool) -> str:
    """Return the part of a bracket expression for a class, a range or a character. It is empty on failure."""
    if member in _CLASSES:
        return _CLASSES[member]
    if len(member) > 3 or (len(member) == 2 and (member[1].isalnum() or not member.isascii())):
        return ""
    first, last = ord(member[0] if len(member) == 3 else member[-1]), ord(member[-1])
    if first > last or (ignores_case and not member.isascii()):
        return ""
    other_cases = "".join(
        chr(code).swapcase() for code in range(first, last + 1) if ignores_case and chr(code).isalpha()
    )
    return rf"\x{{{first:x}}}" + (rf"-\x{{{last:x}}}" if last > first else "") + other_cases
