"""Lets queries that differ only in the literals of their WHERE clauses share one analysis.

PostgreSQL's analysis of such a literal depends only on its class, such as `int4` or `unknown`. So the typed
tree can have a parameter, the literal's *slot*, in its place. Any other literal may be an output's position,
a type's modifier or part of an expression that must equal a group key, and is part of the cache's key.
"""

from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from crossfeed.serving.errors import limit_nesting
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.conversion import AnalyzedQuery
from crossfeed.serving.sql.analysis.traversal import copy_tree, walk_tree
from crossfeed.serving.sql.lexer import Token, TokenKind
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.sized_cache import SizedCache
from crossfeed.serving.sql.values.literals import classify_literal, read_literal
from crossfeed.serving.sql.values.time_zones import ZoneRules
from crossfeed.serving.wire.pg_types import PgType

_LITERAL_KINDS = (TokenKind.NUMBER, TokenKind.STRING)


class Slot(NamedTuple):
    token_index: int
    type: PgType


@dataclass(frozen=True, eq=False)
class QueryShape:
    """The parameters of `query` are those of `analysis`, and then one for each of `slots`."""

    analysis: Analysis
    query: AnalyzedQuery
    slots: Sequence[Slot] = ()

    def read_slots(self, tokens: Sequence[Token], zone_rules: ZoneRules | None) -> tuple[str, ...] | None:
        """Return the slots' values in a query of this shape, or None if PostgreSQL must read one."""
        texts = [read_literal(tokens[index].value, pg_type, zone_rules) for index, pg_type in self.slots]
        values = tuple(text for text in texts if text is not None)
        return values if len(values) == len(texts) else None


class ShapeKey:
    """Finds and adds the shape of the query `tokens`. `scope` is all else that its analysis depends on.

    Which literals are slots is known only from an analysis. So a first entry, for the text without any plain
    literal, has their indexes. The shape's own key also has the text of the other literals.
    """

    def __init__(self, cache: SizedCache[Any], scope: Hashable, tokens: Sequence[Token]) -> None:
        self._cache = cache
        self._tokens = tokens
        self._literal_indexes: list[int] = []
        parts = [f" {text}" if follows_space else text for _, text, follows_space in tokens]
        for index, token in enumerate(tokens):
            if (
                token.kind in _LITERAL_KINDS
                and _is_delimited(tokens, index)
                and (name := classify_literal(token))
            ):
                self._literal_indexes.append(index)
                parts[index] = f"{' ' * token.follows_space}\0{name}\0"
        self._text = "".join(parts)
        self._key = (QueryShape, scope, self._text)

    def find_shape(self) -> QueryShape | None:
        slot_indexes = self._cache.get(self._key)
        return None if slot_indexes is None else self._cache.get(self._build_full_key(slot_indexes))

    def add_shape(self, analysis: Analysis, query: AnalyzedQuery, zone_rules: ZoneRules | None) -> QueryShape:
        """`analysis` is that of exactly the key's tokens, and `query` its tree."""
        with limit_nesting():
            slots = self._find_slots(query.root, zone_rules)
            numbers = {node: number for number, node in enumerate(slots, len(analysis.parameter_types))}
            root = _replace_constants(query.root, numbers) if slots else query.root
        shape = QueryShape(analysis, query._replace(root=root), list(slots.values()))
        slot_indexes = frozenset(slot.token_index for slot in shape.slots)
        self._cache.put(self._key, slot_indexes, len(self._text) + 64 * len(slots), replaces=True)
        self._cache.put(self._build_full_key(slot_indexes), shape, 3 * len(analysis.tree_text))
        return shape

    def _build_full_key(self, slot_indexes: frozenset[int]) -> Hashable:
        texts = (
            None if index in slot_indexes else self._tokens[index].text for index in self._literal_indexes
        )
        return self._key, *texts

    def _find_slots(self, root: tree.Query, zone_rules: ZoneRules | None) -> dict[tuple[int, PgType], Slot]:
        """Return the slots by the offset and the type of their constants. BETWEEN can copy a literal."""
        indexes, literal_indexes, offset = {}, set(self._literal_indexes), 0
        for index, token in enumerate(self._tokens):
            offset += token.follows_space and index > 0
            if index in literal_indexes:
                indexes[offset] = index
            offset += len(token.text.encode())
        candidates = set(_list_filter_constants(root))
        slots, fixed_offsets = {}, set()
        for node in walk_tree(root):
            if isinstance(node, tree.ServerValue):
                fixed_offsets.add(node.offset)
            elif isinstance(node, tree.Constant) and node.offset in indexes:
                index = indexes[node.offset]
                text = read_literal(self._tokens[index].value, node.type, zone_rules)
                slots[node.offset, node.type] = Slot(index, node.type)
                if node not in candidates or text != node.text:
                    fixed_offsets.add(node.offset)
        return {key: slot for key, slot in slots.items() if key[0] not in fixed_offsets}


def _is_delimited(tokens: Sequence[Token], index: int) -> bool:
    """Return whether PostgreSQL reads the token by itself, unlike the `0` of `0x0` or the `5` of `.5`."""
    for neighbor_index, gap_index in ((index - 1, index), (index + 1, index + 1)):
        if 0 <= neighbor_index < len(tokens) and not tokens[gap_index].follows_space:
            neighbor = tokens[neighbor_index]
            if neighbor.kind is not TokenKind.SYMBOL or neighbor.text in (".", "&", "$"):
                return False
    return True


def _list_filter_constants(query: tree.Query) -> Iterator[tree.Constant]:
    """Yield the constants of the WHERE clauses that are in no expression other than such a clause."""
    if isinstance(query, tree.SetOperation):
        queries = list(query.operands)
    else:
        queries = [cte.query for cte in query.ctes]
        pending: list[object] = [*query.sources, query.condition]
        while pending:
            match part := pending.pop():
                case tree.Constant():
                    yield part
                case tree.Application():
                    pending += part.arguments
                case tree.Subquery() | tree.QuerySource():
                    queries.append(part.query)
                case tree.Join():
                    pending += part.left, part.right
    for inner in queries:
        yield from _list_filter_constants(inner)


def _replace_constants(root: tree.Query, numbers: dict[tuple[int, PgType], int]) -> tree.Query:
    def replace_part(part: Any) -> Any:
        if isinstance(part, tree.Constant) and (part.offset, part.type) in numbers:
            return tree.Parameter(part.type, numbers[part.offset, part.type])
        return part

    return copy_tree(root, replace_part)
