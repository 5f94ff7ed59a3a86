"""Restores the padding of `char(n)` columns, which views do not store, for the functions that see it."""

import re
from collections.abc import Iterator, Mapping

from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.emitter.context import Table

_PATTERN_FUNCTION = re.compile("bpchar(ic)?(n?like|regexeq|regexne)")
_PREFIX_PATTERN = re.compile(r"[^ _\\]*%")  # LIKE gives the same result with any padding.
_CARRYING_TYPES = ("bpchar", "_bpchar", "record")


def reads_padding(node: tree.Application) -> bool:
    """Return whether the result of `node` depends on the padding of its first argument."""
    if not isinstance(node, tree.FunctionCall | tree.OperatorTest):
        return False
    function = node.function if isinstance(node, tree.FunctionCall) else node.operator.function
    if not _PATTERN_FUNCTION.fullmatch(function.name):
        return function.signature == "octet_length(bpchar)"
    pattern = node.arguments[1].text if isinstance(node.arguments[1], tree.Constant) else None
    return not (function.name.endswith("like") and _PREFIX_PATTERN.fullmatch(pattern or ""))


class PaddingTracer:
    """Follows a value back to the columns of views. `variables` has the value of each variable."""

    def __init__(self, tables: Mapping[int, Table]) -> None:
        self._tables = tables
        self._sources: dict[str, tree.Source] = {}
        self.variables: dict[tree.Variable, tree.Scalar] = {}

    def add_select(self, select: tree.Select) -> None:
        pending = [*select.sources, *(tree.QuerySource(cte.name, cte.query) for cte in select.ctes)]
        if select.group_alias:
            pending.append(tree.ValuesSource(select.group_alias, [select.group_keys]))
        while pending:
            if isinstance(source := pending.pop(), tree.Join):
                pending += [source.left, source.right]
            else:
                self._sources[source.alias] = source

    def find_lengths(self, root: tree.Scalar) -> set[int]:
        """Return the `n` of each `char(n)` column whose value `root` may have, and 0 for any other value."""
        lengths: set[int] = set()
        pending: list[tree.Scalar | int] = [root]
        visited = set()
        while pending:
            if isinstance(node := pending.pop(), int):
                lengths.add(node)
            elif node not in visited and not (isinstance(node, tree.Constant) and node.text is None):
                visited.add(node)
                pending += [
                    origin
                    for origin in self._list_origins(node)
                    if isinstance(origin, int) or origin.type.name in _CARRYING_TYPES
                ] or [0]
        return lengths

    def _list_origins(self, node: tree.Scalar) -> Iterator[tree.Scalar | int]:
        match node:
            case tree.FunctionCall() if node.function.name == "bpchar":  # A cast, which pads its result.
                pass
            case tree.Binding():
                self.variables[node.variable] = node.arguments[0]
                yield node.body
            case tree.Variable():
                yield self.variables[node]
            case tree.Application():
                yield from node.arguments
            case tree.Aggregate():
                yield from [key.value for key in node.order] if node.is_ordered_set else node.call.arguments
            case tree.Subquery():
                yield from self._list_outputs(node.query, 0)
            case tree.ColumnReference():
                yield from self._list_column_origins(node.alias, node.index)

    def _list_column_origins(self, alias: str, index: int) -> Iterator[tree.Scalar | int]:
        match source := self._sources.get(alias):
            case tree.TableSource() if source.oid in self._tables:
                source_type = self._tables[source.oid].columns[index].source_type
                yield source_type.length if source_type else 0
            case tree.QuerySource():
                yield from self._list_outputs(source.query, index)
            case tree.CteSource():
                yield from self._list_column_origins(source.name, index)
            case tree.ValuesSource():
                yield from (row[index] for row in source.rows)
            case tree.FunctionSource():
                yield from (call for call, _ in source.calls)

    def _list_outputs(self, query: tree.Query, index: int) -> Iterator[tree.Scalar]:
        if isinstance(query, tree.Select):
            self.add_select(query)
            yield query.outputs[index]
        else:
            for operand in query.operands:
                yield from self._list_outputs(operand, index)
