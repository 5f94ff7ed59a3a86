"""The maintenance plan of one view: what the planner produces and the engine runs.

A plan is a dataflow over *relations*, which are sets of rows held by the workers:

- A `Mirror` holds a source table, hash-partitioned by the columns of its primary key, in key order.
- A `Stage` joins relations that are co-located on each worker, and sends its output to its own
  `partition_by`. With one input it is a filter, a projection and an exchange. The last stage is the view.
- An `Operation` is a stage that aggregates, ranks, unites or unnests the rows of earlier stages.

The engine identifies rows by hidden ids, so a relation may hold duplicates and needs no key column.
A plan is stored with its view and stays fixed until the view's definition changes.
"""

import re
from collections.abc import Callable, Sequence
from typing import Literal

import msgspec

from crossfeed.model.operations import Operation, TopRows, Window
from crossfeed.model.predicates import Comparison, Predicate
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX, Column, TableSchema

Placement = Literal["join", "group", "local"]

ROW_ID_COLUMN = Column(f"{HIDDEN_COLUMN_PREFIX}mirror_row_id", "BIGINT")
"""Stages can read this in any mirror. An update keeps its value, and no other row has it."""

_ARGUMENT_PATTERN = re.compile(r"""'[^']*'|"[^"]*"|(?<![\w.])a([0-9]+)\b(?! :=)""")


class InputColumn(msgspec.Struct, frozen=True):
    """The column `name` of `Stage.inputs[input_index]`. It is NULL where a left join found no match."""

    input_index: int
    name: str


class Expression(msgspec.Struct, frozen=True):
    """A deterministic DuckDB scalar expression, evaluated with `TimeZone` set to UTC.

    `sql` refers to `arguments[i]` by the identifier `a{i}`, whose type is the column's carried type.
    The engine copies the column without calling DuckDB when `sql` is exactly `a0`.
    A condition that is a conjunction also lists its `conjuncts`, in the order of their evaluation.
    """

    sql: str
    arguments: tuple[InputColumn, ...]
    conjuncts: tuple["Expression", ...] = ()

    @property
    def is_column(self) -> bool:
        return self.sql == "a0"

    def list_conjuncts(self) -> tuple["Expression", ...]:
        return self.conjuncts or (self,)

    def format_sql(self, format_argument: Callable[[InputColumn], str]) -> str:
        def replace_match(match: re.Match[str]) -> str:
            is_argument = match[1] is not None and int(match[1]) < len(self.arguments)
            return format_argument(self.arguments[int(match[1])]) if is_argument else match[0]

        return _ARGUMENT_PATTERN.sub(replace_match, self.sql)

    def map_arguments(self, convert: Callable[[InputColumn], InputColumn]) -> "Expression":
        conjuncts = tuple(conjunct.map_arguments(convert) for conjunct in self.conjuncts)
        return Expression(self.sql, tuple(map(convert, self.arguments)), conjuncts)


def conjoin_expressions(conjuncts: Sequence[Expression]) -> Expression | None:
    """Return the conjunction in which each of `conjuncts` is evaluated only where the earlier are true."""
    if len(conjuncts) <= 1:
        return conjuncts[0] if conjuncts else None
    arguments = tuple(dict.fromkeys(argument for item in conjuncts for argument in item.arguments))
    *guards, last = (item.format_sql(lambda column: f"a{arguments.index(column)}") for item in conjuncts)
    branches = " ".join(f"WHEN ({guard}) IS NOT TRUE THEN false" for guard in guards)
    return Expression(f"CASE {branches} ELSE {last} END", arguments, tuple(conjuncts))


class Join(msgspec.Struct, frozen=True):
    """The join of one input (the right side) to the result of all earlier inputs (the left side).

    Rows match where `left_columns` of the earlier input `left_input` equal `right_columns`, no key
    column is NULL, and the boolean `condition` is true. There is at least one pair of key columns. The
    two columns of a pair have the same carried type, or are both signed integers. Floats compare as in
    DuckDB; all other keys compare by their bytes.

    `pruning_columns` are further such pairs, but a row with an error in one matches by the keys alone.
    They hold the operands of fallible equalities that a condition also tests, so they only save work.
    """

    kind: Literal["inner", "left"]
    left_input: int
    left_columns: tuple[str, ...]
    right_columns: tuple[str, ...]
    condition: Expression | None = None
    pruning_columns: tuple[tuple[str, str], ...] = ()

    def list_left_columns(self) -> list[InputColumn]:
        """Return the left side's key columns and pruning columns."""
        names = [*self.left_columns, *(name for name, _ in self.pruning_columns)]
        return [InputColumn(self.left_input, name) for name in names]

    def map_columns(self, convert: Callable[[InputColumn], InputColumn]) -> "Join":
        key = [convert(InputColumn(self.left_input, name)) for name in self.left_columns]
        return Join(
            self.kind,
            key[0].input_index,
            tuple(column.name for column in key),
            self.right_columns,
            self.condition and self.condition.map_arguments(convert),
            tuple((convert(InputColumn(self.left_input, a)).name, b) for a, b in self.pruning_columns),
        )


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

    def build_key_error_predicate(self) -> Predicate:
        """Return the rows whose key in the semijoin is unknown. The result is empty if there can be none."""
        clause = tuple(
            Comparison(name, "IS ERROR")
            for name in (self.semijoin.columns if self.semijoin else ())
            if self.table.has_error_column(name) and name not in self.table.null_on_error
        )
        return (clause,) if clause else ()


class Output(msgspec.Struct, frozen=True):
    """An output column. `expression` returns the carried type of `column.type`."""

    column: Column
    expression: Expression


class MatchLimit(msgspec.Struct, frozen=True):
    """The readers of a stage need only the first `count` results of each row of its input 0.

    The stage is one inner join, and may omit the others. `order` is as in `TopRows`, but ties are arbitrary.
    """

    order: tuple[tuple[str, str], ...]
    count: int


class Stage(msgspec.Struct, frozen=True, tag=True):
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
        placement: `join` spreads the rows with a NULL or hot partition key, and `group` keeps each key's rows
            together. With `local`, `partition_by` is empty and rows stay in their partitions.
        cancels_updates: Whether to compare each updated row with the stored one, and drop it if they are
            equal.
        is_stable: Whether the expressions that select and place its rows give the same results in every
            release. It then needs no lineage, since a delete can evaluate them again.
        is_streamed: Whether its rows go straight to the aggregates that read it. Its relation then has only
            the rows with an error. Such a stage is `local`, and all of its expressions are stable.
    """

    name: str
    inputs: tuple[str, ...]
    joins: tuple[Join, ...]
    filter: Expression | None
    outputs: tuple[Output, ...]
    key_inputs: tuple[int, ...]
    partition_by: tuple[str, ...] = ()
    cancels_updates: bool = False
    placement: Placement = "join"
    match_limit: MatchLimit | None = None
    is_stable: bool = False
    is_streamed: bool = False

    @property
    def columns(self) -> tuple[Column, ...]:
        return tuple(output.column for output in self.outputs)

    @property
    def has_conditions(self) -> bool:
        return bool(self.filter) or any(join.condition for join in self.joins)


class Binding(msgspec.Struct, frozen=True):
    """The last stage's inputs from `fact_input_count` on are dimensions, which are joined when it is read.

    Attributes:
        terms: Numeric expressions, each of one input.
        safety_condition: SQL in which `a{i}` is the largest magnitude of `terms[i]`, as a DOUBLE. If it is
            true and no term fails, neither does an expression that reads a dimension. None if unknown.
    """

    fact_input_count: int
    terms: tuple[Expression, ...] = ()
    safety_condition: str | None = None


class Plan(msgspec.Struct, frozen=True):
    """A view's dataflow.

    Attributes:
        mirrors: In backfill order. A table that drives a join comes after the tables joined to it, so
            that backfill writes each view row once.
        stages: In dependency order. Mirror and stage names are unique and match `[a-z0-9_]+`.
        read_columns: The names of some shared mirrors, each with the columns whose errors the view lists.
        enum_dependencies: The labels of each enum that would give other expressions if it gained a value.
            None if the planner did not record them, which stands for all enums of `mirrors`.
    """

    mirrors: tuple[Mirror, ...]
    stages: tuple[Stage | Operation, ...]
    binding: Binding | None = None
    read_columns: tuple[tuple[str, tuple[str, ...]], ...] = ()
    enum_dependencies: tuple[tuple[str, ...], ...] | None = None

    @property
    def columns(self) -> tuple[Column, ...]:
        """The view's columns, with the names and types that DuckDB gives its SQL."""
        return self.get_columns(self.stages[-1].name)

    @property
    def view(self) -> Stage:
        return self.get_join_stage(self.stages[-1].name)

    @property
    def join_stages(self) -> list[Stage]:
        return [stage for stage in self.stages if isinstance(stage, Stage)]

    @property
    def tied_rankings(self) -> list[TopRows]:
        return [stage for stage in self.stages if isinstance(stage, TopRows) and stage.has_tie_breaker]

    @property
    def tied_windows(self) -> list[Window]:
        """Those with a tie breaker, unless only one stage has any."""
        windows = [stage for stage in self.stages if isinstance(stage, Window) and stage.has_tie_breaker]
        return windows if len(windows) > 1 or self.tied_rankings else []

    def get_join_stage(self, name: str) -> Stage:
        return next(stage for stage in self.join_stages if stage.name == name)

    def is_replicated(self, relation: str) -> bool:
        stages = self.join_stages[:-1]
        return any(
            item.name == relation and not item.partition_by and item.placement == "join" for item in stages
        )

    def get_stage(self, name: str) -> Stage | Operation:
        return next(stage for stage in self.stages if stage.name == name)

    def get_columns(self, relation: str) -> tuple[Column, ...]:
        """Return the columns of the mirror or the stage named `relation`."""
        columns = {mirror.name: mirror.table.columns for mirror in self.mirrors}
        columns |= {stage.name: stage.columns for stage in self.stages}
        return columns[relation]

    def get_partition_key(self, relation: str) -> tuple[str, ...]:
        """Return the columns that partition the mirror or the stage named `relation`."""
        keys = {mirror.name: mirror.table.primary_key for mirror in self.mirrors}
        return (keys | {stage.name: stage.partition_by for stage in self.stages})[relation]
