"""Decides whether a query's values may depend on the session's TimeZone. A doubtful case counts as one."""

import re
from collections.abc import Iterator
from typing import Any

from crossfeed.serving.errors import limit_nesting
from crossfeed.serving.sql.analysis.node_text import RawNode
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.postgres.clock import is_time_input, list_nodes
from crossfeed.serving.sql.values.catalog import Catalog, Function, Volatility
from crossfeed.serving.wire.pg_types import TIMESTAMPTZ

_ZONED_TYPE_NAME = re.compile(r"_?(timestamptz|timetz|tstz(multi)?range|record)")
# These read the zone although neither an argument nor the result has such a type.
_ZONE_READER_NAME = re.compile(r"current_setting|age|jsonb_path_\w+_tz")
# These call input or output functions that the tree does not name.
_CONVERSION_NODE_NAME = re.compile(r"COERCEVIAIO|JSON\w*EXPR|XMLEXPR")
_RESULT_TYPE_KEY = re.compile(r"(var|const|param|agg|win|(func|op)?result)type|typid")


def depends_on_time_zone(analysis: Analysis) -> bool:
    with limit_nesting():
        return any(_reads_time_zone(analysis, node) for node in list_nodes(analysis))


def _reads_time_zone(analysis: Analysis, node: RawNode) -> bool:
    catalog, name = analysis.catalog, node["node"]
    if name == "SQLVALUEFUNCTION":
        result_type = catalog.get_type(int(node["type"]))
        return result_type.category == "D" and result_type is not TIMESTAMPTZ
    if name == "COERCEVIAIO" and is_time_input(analysis, node):
        return True
    functions = [item for item in _list_functions(catalog, node) if item.volatility > Volatility.IMMUTABLE]
    if any(_ZONE_READER_NAME.fullmatch(function.name) for function in functions):
        return True
    has_arguments = any(not function.signature.endswith("()") for function in functions)
    if not (has_arguments or _CONVERSION_NODE_NAME.fullmatch(name)):
        return False
    types = map(catalog.get_type, _find_result_types([node, *node.values()]))
    return any(
        _ZONED_TYPE_NAME.fullmatch(item.name) or (item.element or item).category == "C" for item in types
    )


def _list_functions(catalog: Catalog, node: RawNode) -> list[Function]:
    # The first item of `opnos` is the list's type.
    operator_oids = [node["opno"]] if "opno" in node else node.get("opnos", ())[1:]
    functions = [catalog.get_operator(int(oid)).function for oid in operator_oids]
    keys = node.keys() & {"funcid", "aggfnoid", "winfnoid"}
    return functions + [catalog.get_function(int(node[key])) for key in keys]


def _find_result_types(part: Any) -> Iterator[int]:
    """Yield the type OID of each outermost node in `part` that states one."""
    if isinstance(part, dict):
        oids = [int(value) for key, value in part.items() if _RESULT_TYPE_KEY.fullmatch(key)]
        yield from oids or _find_result_types(list(part.values()))
    for child in part if isinstance(part, list) else ():
        yield from _find_result_types(child)
