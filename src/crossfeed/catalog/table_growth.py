"""Detects the builds whose tables are much larger than when they were planned."""

from collections.abc import Mapping

from msgspec.structs import replace

from crossfeed.storage.records import ViewDefinition, ViewSnapshot

_GROWTH_RATIO = 2
_MIN_ROW_COUNT = 50_000


def measure_row_counts(views: ViewSnapshot) -> dict[str, int]:
    """Return, by table label, the row count of the table's largest mirror. It is a lower bound."""
    row_counts: dict[str, int] = {}
    for definition in views.catalog.definitions:
        record = views.records.get(definition.build)
        for mirror in definition.plan.mirrors:
            if record and (size := record.mirror_sizes.get(mirror.name)):
                row_counts[mirror.table.label] = max(size.row_count, row_counts.get(mirror.table.label, 0))
    return row_counts


def find_outgrown_builds(views: ViewSnapshot) -> set[int]:
    row_counts = measure_row_counts(views)
    return {
        definition.build
        for definition in views.catalog.definitions
        if views.is_published(definition.build)
        for mirror in definition.plan.mirrors
        if row_counts.get(mirror.table.label, 0)
        >= max(_GROWTH_RATIO * definition.get_estimate(mirror).row_count, _MIN_ROW_COUNT)
    }


def update_estimates(definition: ViewDefinition, row_counts: Mapping[str, int]) -> ViewDefinition:
    estimates = {}
    for mirror in definition.plan.mirrors:
        estimate = definition.get_estimate(mirror)
        row_count = max(estimate.row_count, row_counts.get(mirror.table.label, 0))
        estimates[mirror.name] = replace(estimate, row_count=row_count)
    return replace(definition, estimates=estimates)
