"""Takes the literals that vary between runs out of a query, so that queries of one shape share a plan.

A literal after a comparison or at the start of a cast has no effect on the plan, nor has a string in a list
of arguments. It is replaced by a string with a placeholder, which the planner copies where it is needed.
"""

import re
from collections.abc import Mapping
from typing import Any, TypeVar

import msgspec

from crossfeed.serving.planning.plan import PLACEHOLDER_PREFIX
from crossfeed.serving.planning.values import escape_braces
from crossfeed.serving.scan.requests import Call

PartT = TypeVar("PartT")

_TOKEN = re.compile(
    r"""
      (?P<unknown>--|/\*|\$|\w')
    | (?P<prefix>[ ](?:[<>]?=|<>?|>|LIKE|~~)[ ]|\bCAST\(|(?:\(|,[ ])(?='))
      (?P<literal>'(?:[^']++|''|(?!))*+'|\d++)(?=[),]|[ ]AS[ ])
    | '(?:[^']++|''|(?!))*+'(?P<continuation>\s+')?
    | "[^"]*+"
    """,
    re.VERBOSE,
)
_PLACEHOLDER = re.compile(rf"'{PLACEHOLDER_PREFIX}\d+'|{PLACEHOLDER_PREFIX}\d+")


def split_literals(sql: str) -> tuple[str, dict[str, str]]:
    """Return the shape, and the literals by placeholder. Comments and special strings prevent the split."""
    literals: dict[str, str] = {}
    is_plain = True

    def replace_token(match: re.Match[str]) -> str:
        nonlocal is_plain
        is_plain &= not (match["unknown"] or match["continuation"])
        if match["literal"] in (None, "'-0'"):  # The planner must see a negative zero.
            return match[0]
        # Equal expressions must stay equal, as for GROUP BY.
        return match["prefix"] + literals.setdefault(
            match["literal"], f"'{PLACEHOLDER_PREFIX}{len(literals)}'"
        )

    shape = _TOKEN.sub(replace_token, sql)
    return (shape, {placeholder: text for text, placeholder in literals.items()}) if is_plain else (sql, {})


def replace_placeholders(part: PartT, texts: Mapping[str, str]) -> PartT:
    """Return SQL text, a request or a part of one, with `texts` in place of its placeholders."""
    result: Any = part
    if isinstance(part, str):
        result = _PLACEHOLDER.sub(lambda match: texts[match[0]], part)
    elif isinstance(part, Call):
        template = _PLACEHOLDER.sub(lambda match: escape_braces(texts[match[0]]), part.template)
        arguments = replace_placeholders(part.arguments, texts)
        result = msgspec.structs.replace(part, template=template, arguments=arguments)
    elif isinstance(part, tuple):
        result = tuple(replace_placeholders(item, texts) for item in part)
    elif isinstance(part, msgspec.Struct):
        result = type(part)(*replace_placeholders(msgspec.structs.astuple(part), texts))
    return result
