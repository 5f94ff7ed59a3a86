"""Moves a left join's conditions on its right side alone into that side, unless they can fail."""

from dataclasses import replace

from crossfeed.planner.logical import Block, LeftJoin, LogicalView, Predicate, rewrite_blocks


def push_down_conditions(view: LogicalView) -> LogicalView:
    return rewrite_blocks(view, _rewrite_block)


def _rewrite_block(block: Block) -> Block:
    steps = (step if isinstance(step, Predicate) else _rewrite_join(step) for step in block.steps)
    return replace(block, steps=tuple(steps))


def _rewrite_join(join: LeftJoin) -> LeftJoin:
    variables = join.right.variables
    pushed = [
        predicate
        for predicate in join.predicates
        if not predicate.condition.is_fallible
        and variables.issuperset(predicate.condition.variables)
        and all(key.variables for key in predicate.keys or ())  # A single group is joined by a constant key.
    ]
    right = _rewrite_block(replace(join.right, steps=(*join.right.steps, *pushed)))
    return replace(
        join, right=right, predicates=tuple(item for item in join.predicates if item not in pushed)
    )
