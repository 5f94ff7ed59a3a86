"""Finds and replaces the placeholders of steps in the later steps."""

import re
from collections.abc import Mapping
from typing import Any, TypeVar

import msgspec

from crossfeed.serving.planning.plan import PLACEHOLDER_PREFIX
from crossfeed.serving.planning.values import escape_braces
from crossfeed.serving.scan_requests import Call

PartT = TypeVar("PartT")

_PLACEHOLDER = re.compile(rf"{PLACEHOLDER_PREFIX}\d+")


def list_placeholders(part: object) -> list[str]:
    """Return those in SQL text, a request or a part of one."""
    if isinstance(part, str):
        return _PLACEHOLDER.findall(part)
    items = msgspec.structs.astuple(part) if isinstance(part, msgspec.Struct) else part
    return [name for item in items for name in list_placeholders(item)] if isinstance(items, tuple) else []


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
