"""A stage under construction, and the choice of how each joined input reaches it.

The invariant is that of `plan.Stage`: every input but the first is replicated, or each of its rows is in
the partition of all the rows that it matches. A `Pipeline` tracks its partition key to establish this.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from crossfeed.model.operations import has_unique_key
from crossfeed.model.plan import ROW_ID_COLUMN, Placement
from crossfeed.planner.logical import (
    Applied,
    Block,
    Derived,
    EquiJoin,
    Filter,
    JoinKind,
    KeyPair,
    LogicalNode,
    Scan,
    UniqueProjection,
)
from crossfeed.planner.scalar import Scalar, Variable, conjoin_scalars

SMALL_TABLE_ROW_COUNT = 100_000
DIMENSION_ROW_COUNT = 2_000_000
MAX_LATE_BOUND_ROW_COUNT = 10_000_000
MAX_REPLICATED_ROW_COUNT = 50_000_000
REPLICATION_SIZE_RATIO = 5


@dataclass(frozen=True, eq=False)
class Exchange:
    """The output of the finished stage `source`: its variables and the `computed` ones.

    It is hash-partitioned by `partition_by`, or replicated if that is empty.
    """

    source: "Pipeline"
    computed: dict[Variable, Scalar]
    partition_by: tuple[Variable, ...]
    cancels_updates: bool = False
    placement: Placement = "join"


@dataclass(frozen=True)
class PipelineJoin:
    """A `plan.Join`. `is_unique` is true if no left row has more than one match."""

    kind: JoinKind
    left_keys: tuple[Variable, ...]
    right_keys: tuple[Variable, ...]
    condition: Scalar | None
    is_unique: bool
    pruning_keys: tuple[tuple[Variable, Variable], ...]


@dataclass(frozen=True, eq=False)
class Pipeline:
    """`inputs` joined from left to right, where all `filters` are true.

    Attributes:
        input_indexes: The index of the input that holds each variable.
        partitioning: For each column of the partition key, the variables that equal it unless they are
            NULL. The first one is the column itself.
        identity: Variables whose values occur once per shard, as far as the tables' primary keys show.
        is_identity_unique: Whether the values of `identity` are also unique across shards.
    """

    inputs: tuple[Scan | Derived | Exchange, ...]
    input_indexes: dict[Variable, int]
    partitioning: tuple[tuple[Variable, ...], ...]
    estimated_row_count: int
    identity: frozenset[Variable] | None
    is_identity_unique: bool
    joins: tuple[PipelineJoin, ...] = ()
    filters: tuple[Scalar, ...] = ()

    @staticmethod
    def from_scan(scan: Scan | Derived) -> "Pipeline":
        is_identified = (isinstance(scan, Scan | UniqueProjection) and scan.primary_key) or (
            isinstance(scan, Applied) and has_unique_key(scan.operation)
        )
        # A source may hold both 0.0 and -0.0 as keys, which a join treats as equal.
        has_float_key = any(variable.type in ("FLOAT", "DOUBLE") for variable in scan.primary_key)
        return Pipeline(
            inputs=(scan,),
            input_indexes=dict.fromkeys(scan.variables.values(), 0),
            partitioning=tuple((variable,) for variable in scan.primary_key),
            estimated_row_count=scan.estimated_row_count,
            identity=frozenset(scan.primary_key) if is_identified else None,
            is_identity_unique=isinstance(scan, Derived)
            or (scan.table.shard_count == 1 and not has_float_key),
        )

    def can_evaluate(self, scalar: Scalar) -> bool:
        return all(variable in self.input_indexes for variable in scalar.variables)

    def add_filter(self, condition: Scalar) -> "Pipeline":
        return replace(self, filters=(*self.filters, condition))

    def is_identified_by(self, keys: Sequence[Scalar]) -> bool:
        if not self.joins and any(key.variable and key.variable.name == ROW_ID_COLUMN.name for key in keys):
            return True
        return self.identity is not None and self.identity <= {key.variable for key in keys}


def build_pipeline(node: LogicalNode) -> Pipeline:
    """Return the pipeline that computes the ordered tree `node`, with the exchanges that it needs."""
    if isinstance(node, Filter):
        return build_pipeline(node.source).add_filter(node.condition)
    if isinstance(node, EquiJoin):
        left, right = build_pipeline(node.left), build_pipeline(node.right)
        return join_pipelines(node.kind, left, right, node.pairs, node.conditions, node.pruning_pairs)
    assert not isinstance(node, Block)
    pipeline = Pipeline.from_scan(node)
    if node.is_projected:
        key = node.primary_key or (node.indicator,)
        return replace(pipeline, inputs=(Exchange(pipeline, {}, key, cancels_updates=True),))
    return pipeline


def rank_join(left: Pipeline, right: Pipeline, pairs: Sequence[KeyPair], is_selective: bool) -> int:
    """Return 0 for a co-partitioned join, 2 if `left` needs a new stage, and 1 or 3 for a replicated one.

    Only the last stage has late-bound dimensions. So a replicated join comes before a new stage only
    if it `is_selective`, and so makes that stage smaller.
    """
    if _choose_probe_pairs(left, right, pairs) is None:
        return 2
    if _match_partitioning(left, [pair.left for pair in pairs]) is not None:
        return 0
    if _should_replicate(left, right, pairs):
        return 1 if is_selective else 3
    return 2


def join_pipelines(
    kind: JoinKind,
    left: Pipeline,
    right: Pipeline,
    pairs: Sequence[KeyPair],
    conditions: Sequence[Scalar],
    pruning_pairs: Sequence[KeyPair],
) -> Pipeline:
    """Return `left` joined to `right` where all `pairs` are equal and all `conditions` are true."""
    is_unique = right.is_identified_by([pair.right for pair in pairs])
    # Indexes of the pairs whose values place a row. None replicates the right side.
    partition_indexes = _match_partitioning(left, [pair.left for pair in pairs])
    must_repartition = partition_indexes is None and not _should_replicate(left, right, pairs)
    if must_repartition:
        right_indexes = _match_partitioning(right, [pair.right for pair in pairs])
        partition_indexes = right_indexes or list(range(len(pairs)))

    key_count, pairs = len(pairs), [*pairs, *pruning_pairs]
    probe_pairs = _choose_probe_pairs(left, right, pairs)
    left_keys = [pair.left for pair in pairs]
    # A pair that places rows cannot be a condition: an error in it matches rows of other partitions.
    required_pairs = range(len(pairs)) if pruning_pairs else partition_indexes or ()
    if must_repartition or probe_pairs is None or not set(probe_pairs).issuperset(required_pairs):
        new_indexes = partition_indexes if must_repartition else None
        left, left_keys = _finish_stage(left, left_keys, new_indexes, can_replicate=False)
        probe_pairs = list(range(len(pairs)))

    right_keys = [pair.right for pair in pairs]
    is_direct = (
        not right.joins
        and partition_indexes is not None
        and [right_keys[index].variable for index in partition_indexes] == [c[0] for c in right.partitioning]
        and all(right_keys[index].variable for index in probe_pairs)
    )
    if not is_direct:
        right, right_keys = _finish_stage(right, right_keys, partition_indexes, can_replicate=True)

    residuals = [pair.condition for index, pair in enumerate(pairs) if index not in probe_pairs]
    conditions = [*right.filters, *residuals, *conditions]
    join_conditions, filters = (conditions, []) if kind == "left" or residuals else ([], conditions)
    join_condition = conjoin_scalars([*_find_guards(left, join_conditions), *join_conditions])
    keys = [(left_keys[index].variables[0], right_keys[index].variables[0]) for index in probe_pairs]
    join = PipelineJoin(
        kind,
        tuple(key for key, _ in keys[:key_count]),
        tuple(key for _, key in keys[:key_count]),
        join_condition,
        is_unique and right.is_identity_unique,
        tuple(keys[key_count:]),
    )

    key_pairs = zip(left_keys[:key_count], right_keys[:key_count], strict=True)
    equal_keys = [(a.variable, b.variable) for a, b in key_pairs if b.variable]
    return Pipeline(
        inputs=left.inputs + right.inputs,
        input_indexes=left.input_indexes | dict.fromkeys(right.input_indexes, len(left.inputs)),
        partitioning=tuple(
            column + tuple(b for a, b in equal_keys if a in column) for column in left.partitioning
        ),
        estimated_row_count=max(left.estimated_row_count, 0 if is_unique else right.estimated_row_count),
        identity=left.identity if is_unique else None,
        is_identity_unique=left.is_identity_unique and join.is_unique,
        joins=(*left.joins, join),
        filters=(*left.filters, *filters),
    )


def _find_guards(left: Pipeline, conditions: Sequence[Scalar]) -> list[Scalar]:
    """Return the filters of `left` that keep rows from the join's `conditions`, if those can fail.

    A failure counts only in a row that passes all filters, so guards just save work. One that read a further
    input would keep that from being a dimension.
    """

    def find_inputs(scalar: Scalar) -> set[int | None]:
        return {left.input_indexes.get(variable) for variable in scalar.variables}

    if not any(condition.is_fallible for condition in conditions):
        return []
    inputs = {0}.union(*map(find_inputs, conditions))
    return [item for item in left.filters if find_inputs(item) <= inputs]


def _match_partitioning(pipeline: Pipeline, keys: Sequence[Scalar]) -> list[int] | None:
    """Return, for each column of the partition key, the index of an equal one of `keys`, if all have one."""
    indexes = []
    for column in pipeline.partitioning:
        matches = [index for index, key in enumerate(keys) if key.variable in column]
        if not matches:
            return None
        indexes.append(matches[0])
    return indexes or None


def _should_replicate(left: Pipeline, right: Pipeline, pairs: Sequence[KeyPair]) -> bool:
    """Return whether to copy `right` to every worker instead of repartitioning `left` by the join key.

    A table that is joined on its primary key is a dimension, and references to it are often skewed.
    """
    row_count = right.estimated_row_count
    if right.is_identified_by([pair.right for pair in pairs]) and row_count <= DIMENSION_ROW_COUNT:
        return True
    size_ratio = 1 if row_count <= SMALL_TABLE_ROW_COUNT else REPLICATION_SIZE_RATIO
    return row_count <= MAX_REPLICATED_ROW_COUNT and row_count * size_ratio <= left.estimated_row_count


def _choose_probe_pairs(left: Pipeline, right: Pipeline, pairs: Sequence[KeyPair]) -> list[int] | None:
    """Return the indexes of the pairs that a `plan.Join` can use as keys with no new stage for `left`.

    Their left keys are columns of one input. The other pairs become conditions, so a proper subset is
    chosen only if it is the right side's primary key. With any other, all left rows of a parent would meet
    all its right rows, and a condition that an error makes unknown would leave several matches.
    """
    indexes_by_input: dict[int, list[int]] = {}
    for index, pair in enumerate(pairs):
        if pair.left.variable:
            indexes_by_input.setdefault(left.input_indexes[pair.left.variable], []).append(index)
    for indexes in indexes_by_input.values():
        if len(indexes) == len(pairs) or right.is_identified_by([pairs[index].right for index in indexes]):
            return indexes
    return None


def _finish_stage(
    pipeline: Pipeline, keys: Sequence[Scalar], partition_indexes: Sequence[int] | None, can_replicate: bool
) -> tuple[Pipeline, list[Scalar]]:
    """End `pipeline`, and return a pipeline that reads its output, and `keys` as columns of that output.

    The output is partitioned by the keys at `partition_indexes`. If that is None, the output is replicated
    if `can_replicate`, and otherwise stays in its partitions.
    """
    variables = [key.variable or Variable("key", key.type) for key in keys]
    computed = {variable: key for variable, key in zip(variables, keys, strict=True) if not key.variable}
    partitioning = () if can_replicate else pipeline.partitioning
    if partition_indexes is not None:
        partitioning = tuple((variables[index],) for index in partition_indexes)
    placement: Placement = "join" if partitioning or can_replicate else "local"
    reader = replace(
        pipeline,
        inputs=(
            Exchange(pipeline, computed, tuple(column[0] for column in partitioning), placement=placement),
        ),
        input_indexes=dict.fromkeys([*pipeline.input_indexes, *computed], 0),
        partitioning=partitioning,
        joins=(),
        filters=(),
    )
    return reader, [Scalar.from_variable(variable) for variable in variables]
