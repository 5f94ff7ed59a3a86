"""The maintenance plan of one view: what the planner produces and the engine runs.

A plan is a dataflow over *relations*, which are sets of rows held by the workers:

- A `Mirror` holds a source table, hash-partitioned by the columns of its primary key, in key order.
- A `Stage` joins relations that are co-located on each worker, and sends its output to its own
  `partition_by`. With one input it is a filter, a projection and an exchange. The last stage is the view.

The engine identifies rows by hidden ids, so a relation may hold duplicates and needs no key column.
A plan is stored with its view and stays fixed until the view's definition changes.
"""

from typing import Literal

import msgspec

from crossfeed.model.predicates import Predicate
from crossfeed.model.schema import Column, TableSchema


class InputColumn(msgspec.Struct, frozen=True):
    """The column `name` of `Stage.inputs[input_index]`. It is NULL where a left join found no match."""

    input_index: int
    name: str


class Expression(msgspec.Struct, frozen=True):
    """A deterministic DuckDB scalar expression, evaluated with `TimeZone` set to UTC.

    `sql` refers to `arguments[i]` by the identifier `a{i}`, whose type is the column's carried type.
    The engine copies the column without calling DuckDB when `sql` is exactly `a0`.
    """

    sql: str
    arguments: tuple[InputColumn, ...]


class Join(msgspec.Struct, frozen=True):
    """The join of one input (the right side) to the result of all earlier inputs (the left side).

    Rows match where `left_columns` of the earlier input `left_input` equal `right_columns`, no key
    column is NULL, and the boolean `condition` is true. There is at least one pair of key columns. The
    two columns of a pair have the same carried type, or are both signed integers. Floats compare as in
    DuckDB; all other keys compare by their bytes.
    """

    kind: Literal["inner", "left"]
    left_input: int
    left_columns: tuple[str, ...]
    right_columns: tuple[str, ...]
    condition: Expression | None = None


class Semijoin(msgspec.Struct, frozen=True):
    """A mirror's row matters only if its `columns` equal the `relation_columns` of a row of `relation`.

    Attributes:
        predicate: That row must also pass this.
        partition_indexes: The positions in `relation_columns` of the columns that partition `relation`.
            Empty if a key can be in any range.
    """

    columns: tuple[str, ...]
    relation: str
    relation_columns: tuple[str, ...]
    predicate: Predicate
    partition_indexes: tuple[int, ...]


class Mirror(msgspec.Struct, frozen=True):
    """The union of all shards of `table`. Its columns are `table.columns`.

    The view is the same without the rows that fail `predicate` or `semijoin`. `table.predicate` is empty,
    or is `predicate` if the source's log is filtered by it too.
    """

    name: str
    table: TableSchema
    shard_count: int
    predicate: Predicate = ()
    semijoin: Semijoin | None = None


class Output(msgspec.Struct, frozen=True):
    """An output column. `expression` returns the carried type of `column.type`."""

    column: Column
    expression: Expression


class Stage(msgspec.Struct, frozen=True):
    """`SELECT outputs FROM inputs[0] JOIN inputs[1] JOIN ... WHERE filter`, joined left to right.

    `inputs[0]` is partitioned. Every other input is replicated, or is partitioned so that each of its
    rows is in the same partition as all the rows that it matches, unless the engine spreads their key.

    Attributes:
        name: The name of the output relation.
        inputs: Names of mirrors and earlier stages. A name repeats in a self-join.
        joins: `joins[i]` joins `inputs[i + 1]`.
        key_inputs: Indexes of inputs whose rows together identify an output row. Always contains 0. An
            input is omitted only if it has at most one match for each row of the left side.
        partition_by: Output columns whose hash places a row, in order. Empty replicates the output to
            every worker. Ignored for the last stage.
    """

    name: str
    inputs: tuple[str, ...]
    joins: tuple[Join, ...]
    filter: Expression | None
    outputs: tuple[Output, ...]
    key_inputs: tuple[int, ...]
    partition_by: tuple[str, ...] = ()


class Plan(msgspec.Struct, frozen=True):
    """A view's dataflow.

    Attributes:
        mirrors: In backfill order. A table that drives a join comes after the tables joined to it, so
            that backfill writes each view row once.
        stages: In dependency order. Mirror and stage names are unique and match `[a-z0-9_]+`.
    """

    mirrors: tuple[Mirror, ...]
    stages: tuple[Stage, ...]

    @property
    def columns(self) -> tuple[Column, ...]:
        """The view's columns, with the names and types that DuckDB gives its SQL."""
        return self.get_columns(self.stages[-1].name)

    def get_columns(self, relation: str) -> tuple[Column, ...]:
        """Return the columns of the mirror or the stage named `relation`."""
        columns = {mirror.name: mirror.table.columns for mirror in self.mirrors}
        columns |= {stage.name: tuple(output.column for output in stage.outputs) for stage in self.stages}
        return columns[relation]

    def get_partition_key(self, relation: str) -> tuple[str, ...]:
        """Return the columns that partition the mirror or the stage named `relation`."""
        keys = {mirror.name: mirror.table.primary_key for mirror in self.mirrors}
        return (keys | {stage.name: stage.partition_by for stage in self.stages})[relation]
