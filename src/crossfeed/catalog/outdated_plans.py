"""Recognizes the stored plans that an earlier release may have planned or maintained wrongly.

Such a build runs until a new one, which copies its mirrors, replaces it. Raise `PLANNER_VERSION` with each
release that changes what a plan for some SQL means, and add the test for that kind of plan here.
"""

import math
import re
from collections.abc import Mapping

from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.engine.relations.layout import build_layouts, get_lineage_name
from crossfeed.model.operations import Aggregate, TopRows, UnionAll, Window
from crossfeed.model.plan import Plan
from crossfeed.model.types import covers_source_type
from crossfeed.planner.dimensions import find_range_inputs
from crossfeed.planner.references import list_views
from crossfeed.planner.source_types.bare_casts import BARE_TYPE_PATTERN
from crossfeed.storage.records import ViewDefinition

PLANNER_VERSION = 4
# A stored plan has `FLOAT` for `real` too. A column's type follows an apostrophe, so it does not match.
_BARE_CAST_PATTERN = re.compile(r'[ (.]"?(float\b|(numeric|decimal|dec)\b(?!"?\())', re.IGNORECASE)
# Such a string was rounded to the scale of a `DECIMAL` beside it.
_FRACTION_LITERAL_PATTERN = re.compile(r"'\s*[-+]?\d*(\.\d|[eE]-\d)")
_NESTING_PATTERN = re.compile(r'\[]|list_value|list_pack|array_value|struct_|\brow"?\(')
_FILTER_PATTERN = re.compile(r"\bfilter\b", re.IGNORECASE)
# These aggregates ignored their FILTER if their argument was constant.
_UNFILTERED_PATTERN = re.compile(
    r"\b(any_value|median|mad|quantile\w*|percentile_\w+|stddev\w*|variance|(co)?var_\w+|corr)\b",
    re.IGNORECASE,
)
_REWRITTEN_PATTERN = re.compile(r"""\b(numeric_input|translate|rtrim)"?\(|'\s*[-+]?(\d*\.\d|\d+[eE]-\d)""")
_MAX_ID_FACTOR = 1 << 16  # Each nested union multiplied the row ids by its number of inputs.


def has_outdated_plan(definition: ViewDefinition) -> bool:
    plan = definition.plan
    if _has_unprobed_partition_key(plan):  # The planner no longer gives such a plan, so no version is needed.
        return True
    if definition.planner_version < 4 and (_may_have_missed_labels(plan) or _has_refused_call(repr(plan))):
        return True
    if definition.planner_version < 3 and _may_have_ignored_collate(repr(plan)):
        return True
    return definition.planner_version < 2 and (
        _may_have_lost_digits(repr(plan))
        or _may_lack_padding(plan)
        or (definition.planner_version < 1 and _has_version_0_fault(plan))
    )


def has_misplanned_sql(definition: ViewDefinition, view_sql: Mapping[str, str]) -> bool:
    """Like `has_outdated_plan`, for the faults that a plan does not show without the SQL of its view."""
    if definition.planner_version >= 4:
        return False
    plan, texts = definition.plan, [view_sql[name] for name in list_views(definition.name, view_sql)]
    has_ties = any(isinstance(item, TopRows | Window) and item.has_tie_breaker for item in plan.stages)
    if has_ties and len(texts) > 1:  # The reader's own columns broke the ties of the view that it reads.
        return True
    return any(_FILTER_PATTERN.search(sql) and _UNFILTERED_PATTERN.search(sql) for sql in texts)


def has_outdated_expressions(definition: ViewDefinition, current_plan: Plan) -> bool:
    """Like `has_outdated_plan`, for the faults that only the `current_plan` for the same SQL shows."""
    if definition.planner_version >= 4:
        return False
    plan = definition.plan
    types = {column.name: column.source_type for column in plan.columns}
    has_other_types = any(
        not covers_source_type(types.get(item.name, item.source_type), item.source_type)
        for item in current_plan.columns
    )
    return has_other_types or _collect_rewritten_sql(plan) != _collect_rewritten_sql(current_plan)


def _collect_rewritten_sql(plan: Plan) -> set[str]:
    """Return the expressions that may parse a number, fold case or strip padding, without their arguments."""
    expressions = [
        part
        for stage in plan.join_stages
        for item in (
            stage.filter,
            *(j.condition for j in stage.joins),
            *(o.expression for o in stage.outputs),
        )
        for part in (item.list_conjuncts() if item else ())
    ]
    return {item.format_sql(lambda _: "") for item in expressions if _REWRITTEN_PATTERN.search(item.sql)}


def _has_refused_call(plan_text: str) -> bool:
    """A qualified `age` of one argument read the date, and a bare type in `from_json` lost digits."""
    has_structure = re.search("from_json|json_transform", plan_text) and BARE_TYPE_PATTERN.search(plan_text)
    return bool(has_structure or re.search(r'\."?age"?\(', plan_text, re.IGNORECASE))


def _may_have_missed_labels(plan: Plan) -> bool:
    """After `ADD VALUE`, an output could keep the old labels, and PostgreSQL's dialect gave a NULL rank."""
    mirrored = {column.source_type for mirror in plan.mirrors for column in mirror.table.columns}
    enums = {item for item in mirrored if item and item.kind == "enum"}
    if not (enums and plan.stages):
        return False
    outputs = (column.source_type for column in plan.columns)
    has_old_labels = any(item and item.kind == "enum" and item not in enums for item in outputs)
    return has_old_labels or "list_position(" in repr(plan)


def _has_unprobed_partition_key(plan: Plan) -> bool:
    """An error in a partition key that only a join's condition tested was missed by the other workers."""
    keys = {stage.name: stage.partition_by for stage in plan.join_stages if stage.placement == "join"}
    return any(
        join.condition and not set(join.right_columns).issuperset(keys.get(name, ()))
        for stage in plan.join_stages
        for name, join in zip(stage.inputs[1:], stage.joins, strict=True)
    )


def _may_have_ignored_collate(plan_text: str) -> bool:
    """`COLLATE "C"` on an operand without a source type did not override the other one's collation."""
    return "_sort_key(" in plan_text and "COLLATE" in plan_text


def _may_have_lost_digits(plan_text: str) -> bool:
    return bool(
        _BARE_CAST_PATTERN.search(plan_text)
        or ("JSON" in plan_text and "AS DECIMAL(18, 3)" in plan_text)  # A bare cast of JSON was stored so.
        or ("DECIMAL" in plan_text and _FRACTION_LITERAL_PATTERN.search(plan_text))
    )


def _may_lack_padding(plan: Plan) -> bool:
    columns = (column for mirror in plan.mirrors for column in mirror.table.columns)
    return any(item.source_type and item.source_type.kind == "char" for item in columns)


def _has_version_0_fault(plan: Plan) -> bool:
    columns = [column for mirror in plan.mirrors for column in mirror.table.columns]
    return (
        bool(re.search("json|->", repr(plan), re.IGNORECASE))  # Conversions changed numbers, also of text.
        or math.prod(len(item.inputs) for item in plan.stages if isinstance(item, UnionAll)) > _MAX_ID_FACTOR
        or bool(plan.binding and re.search(r"TRY\(|DECIMAL\(38", repr(plan)))  # Failures went unnoticed.
        or any(isinstance(item, TopRows) for item in plan.stages)  # Row ids broke ties.
        or any(isinstance(item, Aggregate) for item in plan.stages)  # Names in HAVING, and outer columns.
        or any(join.condition for stage in plan.join_stages for join in stage.joins)  # Repeated rows.
        or _may_have_misrouted_deletes(plan)
        # The elements of a computed list and the fields of a struct lost their source type.
        or (any(item.source_type for item in columns) and bool(_NESTING_PATTERN.search(repr(plan))))
        or bool(plan.binding and max(find_range_inputs(plan), default=0) >= plan.binding.fact_input_count)
    )


def _may_have_misrouted_deletes(plan: Plan) -> bool:
    """A row whose left join had an unknown match was deleted from another partition than its own."""
    layouts = build_layouts(plan)
    return any(
        stage.partition_by
        and get_lineage_name(stage.name) not in layouts
        and any(
            join.kind == "left" and layouts[name].error_names and not layouts[name].table
            for name, join in zip(stage.inputs[1:], stage.joins, strict=True)
        )
        for stage in plan.join_stages
        if stage is not plan.view
    )


def lacks_error_columns(definition: ViewDefinition, sources: SourceCatalog) -> bool:
    """Return whether a value that does not fit would stop the source, instead of becoming a cell error."""
    for mirror in definition.plan.mirrors:
        description = sources.describe_table(mirror.table.source, definition.table_references[mirror.name])
        if mirror.table.add_error_columns(description.fallible_columns) != mirror.table:
            return True
    return False
