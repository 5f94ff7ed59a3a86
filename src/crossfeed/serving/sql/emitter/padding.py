"""Restores the padding of `char(n)` for the functions that read it. A view's column is stored without it."""

import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace

from crossfeed.serving.errors import SqlError, SqlState
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.catalog import Catalog
from crossfeed.serving.sql.emitter.context import Table
from crossfeed.serving.sql.emitter.operations import find_elements
from crossfeed.serving.sql.values.expression import Expression
from crossfeed.serving.wire.pg_types import BOOL, BPCHAR, INT4

_LENGTH_CAST_OID = 668
_LENGTH_CAST_SIGNATURE = "bpchar(bpchar,int4,bool)"
_ALREADY_PADDED, _UNKNOWN_LENGTH = 0, -1
_PADDING_READER = re.compile(r"(bpchar(ic)?(n?like|regexeq|regexne)|octet_length|bpcharsend)\(bpchar\b")
# Trailing spaces cannot change whether these match.
_INDEPENDENT_LIKE_PATTERN = re.compile(r"(.*[^ _%\\])?%+", re.DOTALL)
_REGEX_ATOM = r"(?:[\w-]|\[\w[\w-]*\])[*+?]?"
_REGEX_TERM = rf"(?:{_REGEX_ATOM}|\((?:\?:)?(?:{_REGEX_ATOM}|\|)*\)[*+?]?)"
# The second form is the translation of a SIMILAR TO pattern that ends in `%`.
_INDEPENDENT_REGEX = re.compile(rf"(?:{_REGEX_TERM}|[|^])*|\^\(\?:{_REGEX_TERM}*\.\*\)\$")
_CHOICE_KINDS = (tree.OperationKind.CASE, tree.OperationKind.COALESCE)


def reads_padding(node: tree.Application) -> bool:
    """Return whether the result may depend on the trailing spaces of the first argument."""
    return bool(_PADDING_READER.match(_get_signature(node)))


def ignores_padding(node: tree.Application, pattern: Expression) -> bool:
    """Return whether `pattern`, or each of its elements, is a constant that trailing spaces cannot affect."""
    patterns = find_elements(pattern) if pattern.type.element else [pattern]
    syntax = _INDEPENDENT_LIKE_PATTERN if "like" in _get_signature(node) else _INDEPENDENT_REGEX
    return patterns is not None and all(
        item.constant is not None and syntax.fullmatch(item.constant) for item in patterns
    )


def is_constant_pattern(node: tree.Scalar) -> bool:
    """Return whether `node` reads no row, so that emitting it twice has no side effect."""
    match node:
        case tree.Operation(kind=tree.OperationKind.ARRAY):
            return all(map(is_constant_pattern, node.arguments))
        case tree.FunctionCall() if node.function.name == "similar_to_escape":
            return all(map(is_constant_pattern, node.arguments))
    return isinstance(node, tree.Constant | tree.Parameter | tree.ServerValue)


class PaddingResolver:
    """Traces a value to the columns that it comes from."""

    def __init__(self, catalog: Catalog, tables: Mapping[int, Table]) -> None:
        self._catalog = catalog
        self._tables = tables
        self._variables: dict[tree.Scalar, tree.Scalar] = {}
        self._definitions: dict[str, tree.Source | tree.Query] = {}

    def register_select(self, select: tree.Select) -> None:
        """Record what the aliases and CTE names of `select` stand for."""
        self._definitions.update((cte.name, cte.query) for cte in select.ctes)
        if alias := select.group_alias:
            self._definitions[alias] = tree.ValuesSource(alias, [select.group_keys])
        sources = list(select.sources)
        while sources:
            if isinstance(source := sources.pop(), tree.Join):
                sources += source.left, source.right
            else:
                self._definitions[source.alias] = source

    def add_padding(self, node: tree.Scalar) -> tree.Scalar:
        if node.type is not BPCHAR:
            return node
        lengths = set(self._find_lengths(node, set()))
        if lengths <= {_ALREADY_PADDED}:
            return node
        if len(lengths) == 1 and _UNKNOWN_LENGTH not in lengths:
            arguments = (node, tree.Constant(INT4, str(lengths.pop() + 4)), tree.Constant(BOOL, "t"))
            return tree.FunctionCall(BPCHAR, arguments, self._catalog.get_function(_LENGTH_CAST_OID))
        if isinstance(node, tree.Operation) and node.kind in _CHOICE_KINDS:
            return replace(node, arguments=tuple(map(self.add_padding, node.arguments)))
        if isinstance(node, tree.Binding):
            return replace(node, body=self.add_padding(node.body))
        if isinstance(node, tree.Aggregate) and node.call.function.name in ("lag", "lead"):
            call = replace(node.call, arguments=tuple(map(self.add_padding, node.call.arguments)))
            return replace(node, call=call)
        raise SqlError(
            SqlState.FEATURE_NOT_SUPPORTED,
            "reading the padding of character values of several lengths is not supported",
            "cast the value to text or to char(n)",
        )

    def _find_lengths(self, node: tree.Scalar, visited: set[tree.Scalar]) -> Iterator[int]:
        """Yield the length to which each origin of the value, or of its elements, must be padded."""
        if node in visited:
            return
        visited.add(node)
        inputs: Sequence[tree.Scalar] = ()
        match node:
            case tree.Constant(text=None):
                return
            case tree.FieldSelection():
                yield _UNKNOWN_LENGTH
            case tree.ColumnReference():
                yield from self._find_column_lengths(self._definitions.get(node.alias), node.index, visited)
                return
            case tree.Subquery():
                yield from self._find_column_lengths(node.query, 0, visited)
                return
            case tree.Aggregate():
                inputs = [key.value for key in node.order] if node.is_ordered_set else node.call.arguments
            case tree.Binding():
                self._variables[node.variable], inputs = node.arguments[0], [node.body]
            case tree.Variable():
                inputs = [self._variables[node]]
            case tree.Application() if _get_signature(node) != _LENGTH_CAST_SIGNATURE:
                inputs = node.arguments
        if not (inputs := [item for item in inputs if (item.type.element or item.type) is BPCHAR]):
            yield _ALREADY_PADDED
        for item in inputs:
            yield from self._find_lengths(item, visited)

    def _find_column_lengths(
        self, definition: tree.Source | tree.Query | None, index: int, visited: set[tree.Scalar]
    ) -> Iterator[int]:
        match definition:
            case tree.TableSource():
                source_type = self._tables[definition.oid].columns[index].source_type
                yield (source_type.length if source_type else 0) or _UNKNOWN_LENGTH
            case tree.QuerySource():
                yield from self._find_column_lengths(definition.query, index, visited)
            case tree.CteSource():
                yield from self._find_column_lengths(self._definitions[definition.name], index, visited)
            case tree.SetOperation():
                for operand in definition.operands:
                    yield from self._find_column_lengths(operand, index, visited)
            case tree.Select():
                self.register_select(definition)
                yield from self._find_lengths(definition.outputs[index], visited)
            case tree.ValuesSource():
                for row in definition.rows:
                    yield from self._find_lengths(row[index], visited)
            case tree.FunctionSource() if not any(field_types for _, field_types in definition.calls):
                yield from self._find_lengths(definition.calls[index][0], visited)
            case _:
                yield _UNKNOWN_LENGTH


def _get_signature(node: tree.Application) -> str:
    if isinstance(node, tree.OperatorTest):
        return node.operator.function.signature
    return node.function.signature if isinstance(node, tree.FunctionCall) else ""
