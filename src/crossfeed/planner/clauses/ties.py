"""Breaks the ties of window functions by the rows' values, so that the plan and `Query.syntax` agree.

The last sort key is a hash of all columns in scope that can be computed from those that the view reads. Rows
that still tie differ in nothing that the view reads. Any other column would have to be mirrored for this.
That view is the one whose SQL has the window, so all of its readers, which inline it, get the same rows.
The hash has 63 bits, which leaves `TIE_BREAKER_ERROR_BIT` to the engine.
"""

from collections.abc import Sequence

from crossfeed.model.operations import has_unique_key
from crossfeed.model.types import get_carried_type
from crossfeed.planner.clauses.state import Bound, QueryState
from crossfeed.planner.logical import Applied, Block, Derived, Scan
from crossfeed.planner.scalar import Scalar, Variable, compose_scalar
from crossfeed.planner.syntax import build_column_reference

TIE_BREAKER_FIELD = "has_tie_breaker"
"""True in a window of `Query.syntax` whose last sort key is the hash. DuckDB ignores the field."""


def bind_tie_breaker(
    state: QueryState, keys: Sequence[Scalar], group_keys: Sequence[Bound] | None
) -> Bound | None:
    """Return the key to sort by after `keys`, if one is needed. `group_keys` are those of a `GROUP BY`."""
    if is_identified_by(state.block, keys):
        return None
    rewriter = state.rewriter
    rewriter.has_order_dependence = True
    if rewriter.find_read_columns is None:
        return None
    read_columns = rewriter.find_read_columns()
    columns = [
        Bound(column.value, build_column_reference(*column.path))
        for column in state.scope.columns
        if isinstance(column.value, Scalar) and column.value.variables
    ]
    columns = [
        _substitute_digest(state, item)
        for item in (columns if group_keys is None else group_keys)
        if read_columns is None or rewriter.collect_source_columns(item.value) <= read_columns
    ]
    # A group's key cannot fail, and its syntax may have an aggregate, which `TRY` does not accept.
    texts = (
        f"{'TRY' if item.value.is_fallible and group_keys is None else ''}(CAST(${number} AS VARCHAR))"
        for number, item in enumerate(columns, 1)
    )
    return state.bind_template(f"hash([{', '.join(texts)}]) >> 1", *columns) if columns else None


def create_digests(state: QueryState) -> dict[Variable, Scalar]:
    """Return a variable for the digest of each column that may be long. It stands for it in the hash."""
    digests, variables = {}, state.block.variables
    for value in (column.value for column in state.scope.columns if isinstance(column.value, Scalar)):
        is_long = get_carried_type(value.type) in ("VARCHAR", "BLOB")
        is_local = variables >= set(value.variables) > set()
        if is_long and is_local and state.rewriter.digests.get(value) not in variables:
            variable = state.rewriter.digests[value] = Variable("digest", "VARCHAR")
            digests[variable] = compose_scalar("VARCHAR", "TRY(md5(CAST(", value, " AS VARCHAR)))")
    return digests


def _substitute_digest(state: QueryState, column: Bound) -> Bound:
    variable = state.rewriter.digests.get(column.value)
    if variable is None or variable not in state.block.variables:
        return column
    return Bound(
        Scalar.from_variable(variable), state.build_syntax("md5(CAST($1 AS VARCHAR))", column.syntax)
    )


def is_identified_by(block: Block, keys: Sequence[Scalar]) -> bool:
    """Return whether no two rows of `block` have equal `keys`."""
    variables = {key.variable for key in keys}
    return all(
        (scan.table.shard_count == 1 if isinstance(scan, Scan) else _has_unique_key(scan))
        and variables >= set(scan.primary_key) > set()
        and all(variable.type not in ("FLOAT", "DOUBLE") for variable in scan.primary_key)
        for scan in block.list_all_scans()
    )


def _has_unique_key(relation: Derived) -> bool:
    return isinstance(relation, Applied) and has_unique_key(relation.operation)
