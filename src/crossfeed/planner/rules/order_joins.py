"""Orders the joins of a logical block: the largest table drives, and the cheapest join comes next.

Inner joins, filters and left joins of one block commute, provided that each step has its variables. But
they do not commute with errors: `CAST(x AS INTEGER)` may be defined only for the rows that an earlier join
or filter lets through. So infallible steps run in any order, and a fallible step runs only when no
infallible one can, and in written order. It then sees no row that the written order would have removed.

A many-to-many join waits like a fallible step while a condition on its rows, such as a test for a validity
period, needs a further table. Otherwise a stage would store the product that this condition reduces.

That table may then be joined out of order. The fallible equalities of a many-to-many join, such as
`b.day = a.time::DATE`, also become its `Join.pruning_columns`, because testing them on all pairs takes
quadratic time. They stay steps, so this changes neither the order nor which errors are needed.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import permutations

from crossfeed.planner.clauses.derived import TRUE
from crossfeed.planner.join_keys import can_precompute
from crossfeed.planner.logical import (
    Block,
    Derived,
    EquiJoin,
    Filter,
    JoinKind,
    KeyPair,
    LeftJoin,
    LogicalNode,
    LogicalView,
    Predicate,
    Scan,
    rewrite_blocks,
)
from crossfeed.planner.pipeline import Pipeline, build_pipeline, join_pipelines, rank_join
from crossfeed.planner.scalar import Scalar, conjoin_scalars, guard_scalar
from crossfeed.planner.syntax import build_refusal

MAX_CROSS_JOIN_ROW_COUNT = 10_000

_CONSTANT_PAIRS = (KeyPair(TRUE, TRUE, TRUE),)
_Step = Predicate | LeftJoin
_Edge = tuple[tuple[Scalar, Scalar], frozenset[Pipeline]]  # The keys of a pending equality, and its tables.


@dataclass(frozen=True)
class _Candidate:
    """A join that can run now, and the `steps` that it applies."""

    kind: JoinKind
    left: Pipeline
    right: Pipeline
    pairs: Sequence[KeyPair]
    conditions: Sequence[Scalar]
    steps: Sequence[_Step]

    @property
    def is_fallible(self) -> bool:
        keys = [key for pair in self.pairs for key in (pair.left, pair.right)]
        return any(scalar.is_fallible for scalar in (*keys, *self.conditions))

    @property
    def is_many_to_many(self) -> bool:
        return not (
            self.right.is_identified_by([pair.right for pair in self.pairs])
            or self.left.is_identified_by([pair.left for pair in self.pairs])
        )

    def extends_keys(self, other: "_Candidate") -> bool:
        """Return whether this join has all the keys of one side of `other`, and further ones."""
        keys = {key for pair in self.pairs for key in (pair.left, pair.right)}
        sides = {pair.left for pair in other.pairs}, {pair.right for pair in other.pairs}
        return len(self.pairs) > len(other.pairs) and any(side <= keys for side in sides)


def order_joins(view: LogicalView) -> LogicalView:
    """Replace each block by a tree of filters and joins. Raises `ConfigError` if a join has no equality."""
    return rewrite_blocks(view, lambda block: _JoinOrderer(block).build_tree())


class _JoinOrderer:
    """A subtree's pipeline says which variables it has, and what a further join would cost."""

    def __init__(self, block: Block) -> None:
        self._scans = block.scans
        self._steps = list(block.steps)
        self._trees: dict[Pipeline, LogicalNode] = {}
        self._pipelines = list(map(self._add_tree, block.scans))
        self._right_sides = {
            step: self._add_tree(_JoinOrderer(step.right).build_tree())
            for step in block.steps
            if isinstance(step, LeftJoin)
        }

    def build_tree(self) -> LogicalNode:
        while self._steps or len(self._pipelines) > 1:
            if self._apply_early_filter():
                continue
            candidates = [
                c for step in self._steps for c in self._find_candidates(step, allow_fallible=False)
            ]
            if ready := [c for c in candidates if not self._is_premature(c)]:
                self._apply_join(min(self._drop_incomplete_joins(ready), key=self._rank_candidate))
            elif candidates and (join := self._find_awaited_join()):
                self._apply_join(join)
            elif not any(self._apply_fallible_step(step, candidates) for step in list(self._steps)):
                if not (join := self._find_cross_join()):
                    break
                self._apply_join(join)
        if self._steps or len(self._pipelines) > 1:
            raise build_refusal(
                f"a cross join or a join with no equality (the join of {self._find_unjoined_scan().label})",
                f"Unless one side has at most {MAX_CROSS_JOIN_ROW_COUNT:,} rows, join on "
                "left_expression = right_expression, combined with other conditions by AND. "
                "IS NOT DISTINCT FROM and OR are not equalities, and lists, structs, TIMETZ and collated "
                "text cannot be join keys.",
            )
        return self._trees[self._pipelines[0]]

    def _add_tree(self, tree: LogicalNode, pipeline: Pipeline | None = None) -> Pipeline:
        pipeline = pipeline or build_pipeline(tree)
        self._trees[pipeline] = tree
        return pipeline

    def _rank_candidate(self, candidate: _Candidate) -> tuple[bool, int, int, int]:
        cost = rank_join(candidate.left, candidate.right, candidate.pairs, self._is_selective(candidate))
        left = candidate.left
        return (
            not self._allows_match_limit(candidate),
            -left.estimated_row_count,
            self._pipelines.index(left),
            cost,
        )

    def _allows_match_limit(self, join: _Candidate) -> bool:
        """Return whether `join` has the relation that `is_driver` on its left, and may be preferred for that.

        An error in a right key blocks at once, so it may not if a pending filter could exclude that row.
        """
        drivers = (scan for scan in self._scans if isinstance(scan, Derived) and scan.is_driver)
        if not (join.is_many_to_many and any(scan.indicator in join.left.input_indexes for scan in drivers)):
            return False
        conditions = (step.condition for step in self._steps if isinstance(step, Predicate))
        return not any(map(join.right.can_evaluate, conditions)) or not any(
            _can_have_errors(pair.right, join.right) for pair in join.pairs
        )

    def _is_premature(self, join: _Candidate) -> bool:
        """Return whether `join` multiplies rows, and a condition on them needs a table that is not joined."""
        if not join.is_many_to_many:
            return False
        variables = join.left.input_indexes.keys() | join.right.input_indexes.keys()
        return any(
            isinstance(step, Predicate)
            and step.keys is None
            and not variables.isdisjoint(step.condition.variables)
            and not variables.issuperset(step.condition.variables)
            for step in self._steps
        )

    def _find_awaited_join(self) -> _Candidate | None:
        """Return a join to a primary key that a condition on several tables needs, if it can run early.

        It can if only its left key is fallible. A row whose key fails is padded and carries its error, so a
        step that was written to exclude it still does.
        """
        conditions = [s.condition for s in self._steps if isinstance(s, Predicate) and s.keys is None]
        for step in self._steps:
            join = min(
                self._find_candidates(step, allow_fallible=True), key=self._rank_candidate, default=None
            )
            if join is None:
                continue
            keys, variables = [pair.right for pair in join.pairs], join.right.input_indexes.keys()
            is_awaited = any(
                variables & {*c.variables} and not join.right.can_evaluate(c) for c in conditions
            )
            is_safe = not any(scalar.is_fallible for scalar in (*keys, *join.conditions))
            if is_awaited and is_safe and join.right.is_identified_by(keys):
                return join
        return None

    def _drop_incomplete_joins(self, joins: Sequence[_Candidate]) -> list[_Candidate]:
        """Drop the many-to-many `joins` that gain keys by waiting, as one on `tenant_id` alone does.

        Such a join is on a cycle. It waits for another join on a cycle if only itself would gain a primary
        key, or else if the other is written first and has more keys. It never waits for one that may have
        more matches than itself.
        """
        edges = self._list_edges()
        links = {ends for _, ends in edges}
        is_tree = sum(len(ends) - 1 for ends in links) < len(frozenset().union(*links))
        if is_tree or not any(join.is_many_to_many for join in joins):
            return list(joins)
        gains_primary_key: dict[int, bool] = {}
        for index, join in enumerate(joins):
            if right_keys := _list_later_keys(edges, join.right, join.left):
                left_keys = _list_later_keys(edges, join.left, join.right)
                gains_primary_key[index] = join.is_many_to_many and (
                    join.left.is_identified_by([*left_keys, *(pair.left for pair in join.pairs)])
                    or join.right.is_identified_by([*right_keys, *(pair.right for pair in join.pairs)])
                )

        def must_wait(index: int, other: int) -> bool:
            if joins[other].is_many_to_many and not joins[other].extends_keys(joins[index]):
                return False
            if gains_primary_key[index] != gains_primary_key[other]:
                return gains_primary_key[index]
            has_fewer_keys = len(joins[index].pairs) < len(joins[other].pairs)
            return other < index and has_fewer_keys and joins[index].is_many_to_many

        waiting = {index for index, other in permutations(gains_primary_key, 2) if must_wait(index, other)}
        return [join for index, join in enumerate(joins) if index not in waiting]

    def _list_edges(self) -> list[_Edge]:
        pipelines = [*self._pipelines, *(p for step, p in self._right_sides.items() if step in self._steps)]
        holders = {variable: pipeline for pipeline in pipelines for variable in pipeline.input_indexes}
        return [
            (item.keys, frozenset(holders[v] for v in item.condition.variables if v in holders))
            for item in Block((), tuple(self._steps)).list_predicates()
            if item.keys
        ]

    def _is_selective(self, join: _Candidate) -> bool:
        """Return whether a condition on the right side's columns removes left rows during or after `join`."""
        variables = join.left.input_indexes.keys() | join.right.input_indexes.keys()
        return (join.kind == "inner" and bool(join.right.filters)) or any(
            isinstance(step, Predicate)
            and step not in join.steps
            and variables.issuperset(step.condition.variables)
            for step in self._steps
        )

    def _apply_early_filter(self) -> bool:
        """Apply one filter that is infallible, or that is the next step of a single table's subquery."""
        for step in self._steps:
            if isinstance(step, Predicate) and self._is_safe_filter(step) and self._apply_filter(step):
                return True
        return False

    def _is_safe_filter(self, predicate: Predicate) -> bool:
        if not predicate.condition.is_fallible:
            return True
        index = self._steps.index(predicate)
        return len(predicate.scope) == 1 and not any(
            isinstance(step, Predicate)
            and step.scope == predicate.scope
            and (other_index < index or not step.condition.is_fallible)
            for other_index, step in enumerate(self._steps)
        )

    def _apply_filter(self, predicate: Predicate) -> bool:
        for index, pipeline in enumerate(self._pipelines):
            if pipeline.can_evaluate(predicate.condition):
                tree = Filter(self._trees[pipeline], predicate.condition)
                self._pipelines[index] = self._add_tree(tree, pipeline.add_filter(predicate.condition))
                self._steps.remove(predicate)
                return True
        return False

    def _apply_fallible_step(self, step: _Step, premature: Sequence[_Candidate]) -> bool:
        """Apply `step`, or one of the infallible joins `premature` that has the same two sides."""
        if isinstance(step, Predicate) and self._apply_filter(step):
            return True
        candidates = list(self._find_candidates(step, allow_fallible=True))
        sides = {(candidate.left, candidate.right) for candidate in candidates}
        candidates = [c for c in premature if (c.left, c.right) in sides] or candidates
        if candidates:
            self._apply_join(min(candidates, key=self._rank_candidate))
        return bool(candidates)

    def _apply_join(self, join: _Candidate) -> None:
        arguments = tuple(join.pairs), tuple(join.conditions), tuple(self._find_pruning_pairs(join))
        joined = join_pipelines(join.kind, join.left, join.right, *arguments)
        self._add_tree(
            EquiJoin(join.kind, self._trees[join.left], self._trees[join.right], *arguments), joined
        )
        self._pipelines = [joined if p is join.left else p for p in self._pipelines if p is not join.right]
        self._steps = [step for step in self._steps if step not in join.steps]

    def _find_candidates(self, step: _Step, allow_fallible: bool) -> Iterator[_Candidate]:
        if isinstance(step, LeftJoin):
            candidates = self._find_left_joins(step)
        else:
            candidates = self._find_inner_joins(step)
        return (c for c in candidates if allow_fallible or not c.is_fallible)

    def _find_pruning_pairs(self, join: _Candidate) -> Iterator[KeyPair]:
        first = next(iter(join.steps), None)
        steps = first.predicates if isinstance(first, LeftJoin) else self._steps
        predicates = [step for step in steps if isinstance(step, Predicate)]
        for predicate in predicates if join.is_many_to_many else ():
            pair = _orient_keys(predicate, join.left, join.right)
            if not pair or pair.left.may_fail_often or pair.right.may_fail_often:
                continue
            if all(item.condition != pair.condition for item in join.pairs):
                guards = [item for item in predicates if item is predicate or can_precompute(item.condition)]
                yield _guard_keys(pair, predicate, guards, join.left, join.right)

    def _find_inner_joins(self, predicate: Predicate) -> Iterator[_Candidate]:
        """Yield the join on `predicate` and on all infallible equalities, with each side as the driver."""
        sides = [p for key in predicate.keys or () for p in self._pipelines if p.can_evaluate(key)]
        if len(sides) != 2 or sides[0] is sides[1]:
            return
        for left, right in (sides, sides[::-1]):
            pairs = {
                step: pair
                for step in self._steps
                if isinstance(step, Predicate)
                and (pair := _orient_keys(step, left, right))
                and (step is predicate or not (pair.left.is_fallible or pair.right.is_fallible))
            }
            yield _Candidate("inner", left, right, list(pairs.values()), [], list(pairs))

    def _find_cross_join(self) -> _Candidate | None:
        """Return a join on a constant key that has a small side. One that a condition needs comes first."""
        joins = [
            join
            for step in self._steps
            if isinstance(step, LeftJoin)
            for join in self._find_left_joins(step, allow_cross_join=True)
        ]
        products = [
            _Candidate("inner", left, right, _CONSTANT_PAIRS, [], [])
            for left, right in permutations(self._pipelines, 2)
            if left.estimated_row_count >= right.estimated_row_count
        ]
        joins += sorted(products, key=lambda c: (not self._is_selective(c), c.right.estimated_row_count))
        sizes = ((join, min(join.left.estimated_row_count, join.right.estimated_row_count)) for join in joins)
        return next((join for join, size in sizes if size <= MAX_CROSS_JOIN_ROW_COUNT), None)

    def _find_left_joins(self, join: LeftJoin, allow_cross_join: bool = False) -> Iterator[_Candidate]:
        right, predicates = self._right_sides[join], join.predicates
        variables = {v for predicate in predicates for v in predicate.condition.variables}
        variables.update(join.left_variables)
        for left in self._pipelines:
            if variables - right.input_indexes.keys() <= left.input_indexes.keys():
                pairs, conditions = _split_left_join_predicates(predicates, left, right)
                if pairs or allow_cross_join:
                    yield _Candidate("left", left, right, pairs or _CONSTANT_PAIRS, conditions, [join])

    def _find_unjoined_scan(self) -> Scan | Derived:
        scans = [s for step in self._steps if isinstance(step, LeftJoin) for s in step.right.scans]
        if len(self._pipelines) > 1:
            scans = [s for s in self._scans if s.indicator not in self._pipelines[0].input_indexes]
        return scans[0]


def _can_have_errors(key: Scalar, side: Pipeline) -> bool:
    return key.is_fallible or any(
        not isinstance(relation, Scan) or variable.name in relation.table.fallible_columns
        for variable in key.variables
        for relation in [side.inputs[side.input_indexes[variable]]]
    )


def _list_later_keys(edges: Sequence[_Edge], side: Pipeline, other: Pipeline) -> list[Scalar]:
    """Return the keys of `side` in its equalities with the tables that `other` could join first."""
    reached = {other}
    while added := [ends for _, ends in edges if side not in ends and ends & reached and ends - reached]:
        reached.update(*added)
    later = (keys for keys, ends in edges if side in ends and ends & (reached - {other}))
    return [key for keys in later for key in keys if side.can_evaluate(key)]


def _orient_keys(predicate: Predicate, left: Pipeline, right: Pipeline) -> KeyPair | None:
    if predicate.keys is not None:
        for left_key, right_key in (predicate.keys, predicate.keys[::-1]):
            if left.can_evaluate(left_key) and right.can_evaluate(right_key):
                return KeyPair(left_key, right_key, predicate.condition)
    return None


def _split_left_join_predicates(
    predicates: Sequence[Predicate], left: Pipeline, right: Pipeline
) -> tuple[list[KeyPair], list[Scalar]]:
    """Return the keys of a left join and its other conditions.

    A fallible equality is a key only if there is no infallible one. Each of its sides is then evaluated
    only where the conditions on that side alone are true, as in `a.kind = 'id' AND a.ref::INTEGER = b.id`.
    """
    pairs = {p: pair for p in predicates if (pair := _orient_keys(p, left, right))}
    infallible = {
        p: pair for p, pair in pairs.items() if not (pair.left.is_fallible or pair.right.is_fallible)
    }
    if pairs and not infallible:
        predicate, pair = next(iter(pairs.items()))
        pairs = {predicate: _guard_keys(pair, predicate, predicates, left, right)}
    else:
        pairs = infallible
    return list(pairs.values()), [p.condition for p in predicates if p not in pairs]


def _guard_keys(
    pair: KeyPair, predicate: Predicate, predicates: Sequence[Predicate], left: Pipeline, right: Pipeline
) -> KeyPair:
    """Return the keys of `predicate`, each NULL unless its side passes the `predicates` that protect it."""
    index = predicates.index(predicate)
    guards = [p.condition for i, p in enumerate(predicates) if i < index or not p.condition.is_fallible]

    def guard_key(key: Scalar, side: Pipeline) -> Scalar:
        guard = conjoin_scalars([condition for condition in guards if side.can_evaluate(condition)])
        return guard_scalar(guard, key) if key.is_fallible else key

    return replace(pair, left=guard_key(pair.left, left), right=guard_key(pair.right, right))
