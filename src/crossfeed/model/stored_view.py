"""How a view is stored: fact rows, and dimensions that are bound to them when the view is read.

The view's *flat rows* are, with DuckDB's meaning in UTC:

    SELECT outputs FROM fact [LEFT] JOIN dimensions[0] [LEFT] JOIN dimensions[1] ... WHERE filters

So a change to a dimension rewrites no fact row. In an expression, input 0 is `fact` and input `i + 1` is
`dimensions[i]`. A version is published only if no expression fails on a row that reaches it.
"""

from collections.abc import Sequence
from typing import Literal

import msgspec

from crossfeed.model.plan import Expression, InputColumn, Output
from crossfeed.model.schema import Column


class StoredRelation(msgspec.Struct, frozen=True):
    """A relation in the view's layers, with `key_count` key columns. See `crossfeed.model.deltas`."""

    name: str
    key_count: int
    columns: tuple[Column, ...]


class Dimension(msgspec.Struct, frozen=True):
    """A relation of which every reader holds all partitions.

    Rows match where `fact_columns` equal `dimension_columns` and none is NULL, as in `Join`. A fact row may
    have any number of matches, and one is the fast path.
    """

    relation: StoredRelation
    kind: Literal["inner", "left"]
    fact_columns: tuple[str, ...]
    dimension_columns: tuple[str, ...]


class StoredView(msgspec.Struct, frozen=True):
    """`filters` apply in order: each is evaluated only for the rows that pass the earlier ones."""

    fact: StoredRelation
    outputs: tuple[Output, ...]
    dimensions: tuple[Dimension, ...] = ()
    filters: tuple[Expression, ...] = ()

    @staticmethod
    def from_flat_relation(name: str, key_count: int, columns: Sequence[Column]) -> "StoredView":
        outputs = tuple(Output(item, Expression("a0", (InputColumn(0, item.name),))) for item in columns)
        return StoredView(StoredRelation(name, key_count, tuple(columns)), outputs)

    @property
    def columns(self) -> tuple[Column, ...]:
        return tuple(output.column for output in self.outputs)

    @property
    def flat_key_count(self) -> int:
        """A flat row is identified by the keys of its rows in all `relations`."""
        return sum(relation.key_count for relation in self.relations)

    @property
    def relations(self) -> tuple[StoredRelation, ...]:
        """The inputs of the expressions, in order."""
        return (self.fact, *(dimension.relation for dimension in self.dimensions))
