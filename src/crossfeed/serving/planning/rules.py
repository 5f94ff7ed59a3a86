"""The ordered rules that move work into the scans of views (journal/decisions/serving/typed-plan.md).

Each rule maps a SELECT to an equivalent one, after those inside it. No rule reads the value of a constant or
of a parameter, so the result holds for every query of the same shape. The input tree is not modified.
"""

from collections.abc import Collection, Iterator, Sequence
from dataclasses import replace
from typing import Any, NamedTuple

from crossfeed.serving.planning.plan import Decision
from crossfeed.serving.sql.analysis import tree
from crossfeed.serving.sql.analysis.traversal import (
    build_conjunction,
    copy_tree,
    describe_tree,
    find_input_aliases,
    is_correlated,
    is_row_function,
    list_outer_cte_names,
    list_subqueries,
    split_conjunction,
    walk_tree,
)
from crossfeed.serving.sql.emitter.operations import is_decided_by_keys
from crossfeed.serving.sql.emitter.short_circuits import can_fail
from crossfeed.serving.sql.values.comparison import is_float_array

_MAX_INLINED_NODE_COUNT = 5_000  # Each use copies a subquery's output, so nesting multiplies the copies.
_MAX_MERGED_DEPTH = 8  # Templates repeat their operands, so the SQL can double at each level of calls.
_OR = tree.OperationKind.OR
# By the side of a join: the kinds that never pad its rows with NULLs, and those in which a row of it has no
# effect unless it has a match.
_PRESERVING_KINDS = (("INNER", "LEFT"), ("INNER", "RIGHT"))
_FILTERING_KINDS = (("INNER", "RIGHT"), ("INNER", "LEFT"))


class Leaf(NamedTuple):
    """A source of a SELECT other than a join.

    Attributes:
        is_preserved: No outer join pads it with NULLs.
        join_conditions: Those that a row of it must pass to have any effect.
    """

    source: Any
    is_preserved: bool = True
    join_conditions: tuple[tree.Scalar, ...] = ()


def list_leaves(sources: Sequence[tree.Source]) -> Iterator[Leaf]:
    for source in sources:
        if not isinstance(source, tree.Join):
            yield Leaf(source)
            continue
        for side, child in enumerate((source.left, source.right)):
            for leaf in list_leaves([child]):
                is_filtered = leaf.is_preserved and source.kind in _FILTERING_KINDS[side]
                yield Leaf(
                    leaf.source,
                    leaf.is_preserved and source.kind in _PRESERVING_KINDS[side],
                    (*leaf.join_conditions, *split_conjunction(source.condition if is_filtered else None)),
                )


def is_view(source: object) -> bool:
    return isinstance(source, tree.TableSource) and source.conditions is not None


def get_only_view(select: tree.Select) -> tree.TableSource | None:
    match select.sources:
        case [tree.TableSource() as table] if is_view(table):
            return table
    return None


def split_equality(node: tree.Scalar | None) -> tuple[tree.Scalar, ...]:
    """Return the operands of `node` if it is true exactly where their equality keys are equal."""
    if not (isinstance(node, tree.FunctionCall) and node.operator == "="):
        return ()
    return node.arguments if is_decided_by_keys("=", node.arguments[0].type, node.arguments[-1].type) else ()


def mark_views(root: tree.Query, view_oids: Collection[int]) -> tree.Query:
    """Return `root` with a scan of all rows for each view. This alone is a valid plan."""

    def replace_part(part: Any) -> Any:
        return (
            part._replace(conditions=())
            if isinstance(part, tree.TableSource) and part.oid in view_oids
            else part
        )

    return copy_tree(root, replace_part)


class RuleSet:
    """Rewrites the query `root`, whose views are marked, without the `declined` decisions."""

    def __init__(self, root: tree.Query, declined: Collection[Decision]) -> None:
        self._root = root
        self._declined = declined
        self._ctes = {part.name: part for part in walk_tree(root) if isinstance(part, tree.Cte)}
        self._materializable: dict[str, bool] = {}
        self._rules = (
            _merge_subqueries,
            _group_distinct_rows,
            _copy_key_conditions,
            _factor_conditions,
            self._push_conditions,
        )

    def apply_rules(self) -> tree.Query:
        return copy_tree(self._inline_ctes(), self._rewrite_part)

    def can_evaluate_first(self, part: object) -> bool:
        """Return whether a query or a source has the same rows throughout, as a step of its own."""
        return not is_correlated(part) and all(map(self._can_materialize, list_outer_cte_names(part)))

    def _can_materialize(self, cte_name: str) -> bool:
        if cte_name not in self._materializable:
            cte = self._ctes[cte_name]
            is_excluded = cte.is_recursive or ("materialize", cte_name) in self._declined
            self._materializable[cte_name] = not is_excluded and self.can_evaluate_first(cte.query)
        return self._materializable[cte_name]

    def _rewrite_part(self, part: Any) -> Any:
        for rule in self._rules if isinstance(part, tree.Select) else ():
            part = rule(part)
        return part

    def _inline_ctes(self) -> tree.Query:
        """Make a subquery of each use of a CTE that only filters and projects a view."""
        projections: dict[str, tree.Select] = {}

        def replace_part(part: Any) -> Any:
            if isinstance(part, tree.Cte) and isinstance(part.query, tree.Select):
                query = _merge_subqueries(self._push_conditions(_merge_subqueries(part.query)))
                # PostgreSQL folds the constant outputs of a materialized CTE by themselves, read or not.
                is_barrier = part.is_materialized and not all(map(find_input_aliases, query.outputs))
                table = None if is_barrier else _find_projected_view(query)
                if table and not list_subqueries(table.conditions):
                    projections[part.name] = query
            elif isinstance(part, tree.CteSource) and part.name in projections:
                return tree.QuerySource(
                    part.alias, _rename_view(projections[part.name], f"{part.alias}_rows")
                )
            elif isinstance(part, tree.Select):
                part.ctes = [cte for cte in part.ctes if cte.name not in projections]
            return part

        return copy_tree(self._root, replace_part) if self._ctes else self._root

    def _push_conditions(self, select: tree.Select) -> tree.Select:
        """Move each conjunct of ON and WHERE that reads only one view into that view's scan."""
        sources, conditions = [], split_conjunction(select.condition)
        for source in map(self._push_join_conditions, select.sources):
            source, conditions = self._push_into_source(source, conditions)
            sources.append(source)
        if get_only_view(select) and find_input_aliases(conditions) == set():
            conditions = []
        return replace(select, sources=sources, condition=build_conjunction(conditions))

    def _push_join_conditions(self, source: tree.Source) -> tree.Source:
        if not isinstance(source, tree.Join):
            return source
        sides = [self._push_join_conditions(source.left), self._push_join_conditions(source.right)]
        conditions = split_conjunction(source.condition)
        for index in (index for index in (0, 1) if source.kind in _FILTERING_KINDS[index]):
            sides[index], conditions = self._push_into_source(sides[index], conditions)
        return tree.Join(source.kind, sides[0], sides[1], build_conjunction(conditions))

    def _push_into_source(
        self, source: tree.Source, conditions: list[tree.Scalar]
    ) -> tuple[tree.Source, list[tree.Scalar]]:
        """Also return the remaining conditions. A constant one is in both, since it can guard later ones."""
        if isinstance(source, tree.Join):
            sides = [source.left, source.right]
            for index in (index for index in (0, 1) if source.kind in _PRESERVING_KINDS[index]):
                sides[index], conditions = self._push_into_source(sides[index], conditions)
            return source._replace(left=sides[0], right=sides[1]), conditions
        if not isinstance(source, tree.TableSource) or source.conditions is None:
            return source, conditions
        pushed, remaining = [], []
        for condition in conditions:
            aliases = find_input_aliases(condition, allows_subqueries=True)
            if aliases == {source.alias} and all(map(self._is_evaluable, list_subqueries(condition))):
                pushed.append(condition)
                continue
            remaining.append(condition)
            implied = (
                condition
                if is_row_function(condition, "")
                else _find_implied_condition(condition, source.alias)
            )
            pushed += _copy_nodes([implied] if implied else [])
        clause = build_conjunction(pushed)
        return source._replace(conditions=source.conditions + ((clause,) if clause else ())), remaining

    def _is_evaluable(self, subquery: tree.Subquery) -> bool:
        """Return whether a step can turn `subquery` into a constant, or into a list of keys."""
        if subquery.kind == "SCALAR":
            has_form = not is_float_array(subquery.type)
        else:
            operands = split_equality(subquery.test) if subquery.kind == "ANY" else ()
            has_form = bool(operands) and is_row_function(operands[1], subquery.alias)
        is_declined = ("inline", subquery.alias) in self._declined
        return has_form and not is_declined and self.can_evaluate_first(subquery.query)


def _find_projected_view(query: tree.Query) -> tree.TableSource | None:
    """Return the scan of which `query` is only a projection."""
    if not isinstance(query, tree.Select) or not (table := get_only_view(query)):
        return None
    has_clauses = query.ctes or query.condition or query.group_alias or query.distinct_keys or query.order
    is_plain = not (has_clauses or query.limit or query.offset)
    return table if is_plain and is_row_function(query.outputs, table.alias) else None


def _rename_view(select: tree.Select, alias: str) -> tree.Select:
    """Return a copy in which the only source has `alias`."""
    table = get_only_view(select)
    assert table
    return rename_source(select, table.alias, alias)


def rename_source(root: Any, old_alias: str, alias: str) -> Any:
    def replace_part(part: Any) -> Any:
        if getattr(part, "alias", None) != old_alias:
            return part
        return (
            part._replace(alias=alias) if isinstance(part, tree.TableSource) else replace(part, alias=alias)
        )

    return copy_tree(root, replace_part)


def _merge_subqueries(select: tree.Select) -> tree.Select:
    """Let `select` read a view directly, in place of a subquery that only filters and projects it."""
    merged: dict[str, tree.Select] = {}
    for source, is_preserved, _ in list_leaves(select.sources):
        if not (isinstance(source, tree.QuerySource) and _find_projected_view(source.query)):
            continue
        assert isinstance(source.query, tree.Select)
        indexes = [
            part.index if isinstance(part, tree.ColumnReference) else tree.ROW_NUMBER_INDEX
            for part in walk_tree(select)
            if isinstance(part, tree.ColumnReference | tree.WholeRow) and part.alias == source.alias
        ]
        if source.alias in select.numbered_aliases or tree.ROW_NUMBER_INDEX in indexes:
            continue
        if _is_nested_too_deeply(select.outputs, source.alias, source.query.outputs):
            continue
        outputs = [source.query.outputs[index] for index in indexes]
        # On a row that an outer join pads with NULLs, only a column is known to be NULL.
        is_valid = is_preserved or all(isinstance(output, tree.ColumnReference) for output in outputs)
        if is_valid and sum(1 for output in outputs for _ in walk_tree(output)) <= _MAX_INLINED_NODE_COUNT:
            merged[source.alias] = _rename_view(source.query, source.alias)

    def replace_part(part: Any) -> Any:
        if isinstance(part, tree.ColumnReference) and part.alias in merged:
            return _copy_nodes(merged[part.alias].outputs[part.index])
        return (
            merged[part.alias].sources[0]
            if isinstance(part, tree.QuerySource) and part.alias in merged
            else part
        )

    return copy_tree(select, replace_part) if merged else select


def _is_nested_too_deeply(outputs: Sequence[tree.Scalar], alias: str, columns: Sequence[tree.Scalar]) -> bool:
    """Return whether `columns`, in place of those of the source `alias`, add too many levels to a call."""

    def measure_depth(node: tree.Scalar, is_merged: bool) -> int:
        if is_merged and isinstance(node, tree.ColumnReference) and node.alias == alias:
            return measure_depth(columns[node.index], False)
        if not isinstance(node, tree.Application):
            return 0
        parts = (*node.arguments, node.body) if isinstance(node, tree.Binding) else node.arguments
        return 1 + max((measure_depth(part, is_merged) for part in parts), default=0)

    return any(
        measure_depth(output, True) > max(_MAX_MERGED_DEPTH, measure_depth(output, False))
        for output in outputs
        if isinstance(output, tree.Application)
    )


def _group_distinct_rows(select: tree.Select) -> tree.Select:
    """Turn DISTINCT into GROUP BY, which a scan can compute."""
    keys, values = select.distinct_keys, {*select.outputs, *(key.value for key in select.order)}
    if not keys or select.group_alias or select.window_calls or not values <= set(keys):
        return select
    views = [leaf.source for leaf in list_leaves(select.sources) if is_view(leaf.source)]
    # A row loses its fields in a group's key.
    has_row = any(key.type.name == "record" or key.type.category == "C" for key in keys)
    if has_row or not any(is_row_function(keys, view.alias) for view in views):
        return select
    alias = f"{views[0].alias}_groups"
    columns = {key: tree.ColumnReference(key.type, alias, index) for index, key in enumerate(keys)}
    return replace(
        select,
        group_alias=alias,
        group_keys=keys,
        distinct_keys=(),
        outputs=tuple(columns[output] for output in select.outputs),
        order=tuple(key._replace(value=columns[key.value]) for key in select.order),
    )


def _copy_key_conditions(select: tree.Select) -> tree.Select:
    """Like PostgreSQL, apply the parts of HAVING that read only keys before any aggregate can fail."""
    keys = select.group_keys
    if not (select.having and keys) or select.grouping_sets or find_input_aliases(keys) is None:
        return select

    def replace_part(part: Any) -> Any:
        is_key = isinstance(part, tree.ColumnReference) and part.alias == select.group_alias
        return _copy_nodes(keys[part.index]) if is_key else part

    parts = [part for part in split_conjunction(select.having) if find_input_aliases(part) is not None]
    conditions = [*split_conjunction(select.condition), *copy_tree(parts, replace_part)]
    return replace(select, condition=build_conjunction(conditions))


def _factor_conditions(select: tree.Select) -> tree.Select:
    """Turn `(a AND b) OR (a AND c)` into `a AND (b OR c)`, so that `a` can be a filter or a join's key."""

    def factor_source(source: tree.Source) -> tree.Source:
        if not isinstance(source, tree.Join):
            return source
        left, right = factor_source(source.left), factor_source(source.right)
        return tree.Join(source.kind, left, right, _factor_condition(source.condition))

    return replace(
        select,
        sources=list(map(factor_source, select.sources)),
        condition=_factor_condition(select.condition),
    )


def _factor_condition(condition: tree.Scalar | None) -> tree.Scalar | None:
    factors: list[tree.Scalar] = []
    for conjunct in split_conjunction(condition):
        branches = [split_conjunction(branch) for branch in split_conjunction(conjunct, _OR)]
        if len(branches) == 1:
            factors.append(conjunct)
            continue
        common = {describe_tree(part): part for part in _list_movable_parts(branches[0])}
        for branch in branches[1:]:
            descriptions = set(map(describe_tree, _list_movable_parts(branch))) if common else ()
            common = {key: part for key, part in common.items() if key in descriptions}
        if not common:
            factors.append(conjunct)
            continue
        rests = [
            build_conjunction([part for part in branch if describe_tree(part) not in common])
            for branch in branches
        ]
        factors += common.values()
        factors += split_conjunction(
            build_conjunction(list(filter(None, rests)), _OR) if all(rests) else None
        )
    return build_conjunction(factors)


def _find_implied_condition(condition: tree.Scalar, alias: str) -> tree.Scalar | None:
    """Return `a OR c` for `(a AND b) OR (c AND d)`, if only `a` and `c` read just the source `alias`."""
    branches = [
        build_conjunction(
            [part for part in _list_movable_parts(split_conjunction(branch)) if is_row_function(part, alias)]
        )
        for branch in split_conjunction(condition, _OR)
    ]
    return build_conjunction(list(filter(None, branches)), _OR) if all(branches) else None


def _list_movable_parts(conjuncts: Sequence[tree.Scalar]) -> Iterator[tree.Scalar]:
    """Yield the `conjuncts` that read a column, and that cannot fail without the earlier ones."""
    follows_constant = False
    for part in conjuncts:
        aliases = find_input_aliases(part)
        # In `$1 <> 0 AND a > 100 / $1`, the division is folded only if the first constant is not false.
        if aliases and not can_fail(part) and not (follows_constant and _has_folded_call(part)):
            yield part
        follows_constant |= aliases == set()


def _has_folded_call(node: tree.Scalar) -> bool:
    return any(
        isinstance(part, tree.Application) and find_input_aliases(part) == set() for part in walk_tree(node)
    )


def _copy_nodes(root: Any) -> Any:
    """Each use of an expression gets a copy, since the emitter evaluates a shared node once."""
    return copy_tree(root, lambda part: part)
