"""Which sources of a plan can be held back while their fan-out is staged."""

from typing import NamedTuple

from crossfeed.model.plan import Plan


class DimensionGroup(NamedTuple):
    """Replicated inputs of the view, and their `sources`, on which no other input depends.

    `mirrors` are those of `sources`, and those whose semijoin depends on `sources`.
    """

    relations: tuple[str, ...]
    sources: frozenset[str]
    mirrors: tuple[str, ...]


def find_dimension_groups(plan: Plan) -> list[DimensionGroup]:
    sources = {mirror.name: frozenset([mirror.table.source]) for mirror in plan.mirrors}
    for stage in plan.stages:
        sources[stage.name] = frozenset().union(*(sources[name] for name in stage.inputs))
    *stages, view = plan.stages
    dimensions = {stage.name for stage in stages if not stage.partition_by}
    dimensions -= {name for stage in stages for name in stage.inputs}

    components: list[frozenset[str]] = []
    for name in view.inputs:
        merged = sources[name].union(*(item for item in components if item & sources[name]))
        components = [*(item for item in components if not item & merged), merged]
    groups = []
    for component in components:
        relations = {name for name in view.inputs if sources[name] <= component}
        mirrors = tuple(
            mirror.name
            for mirror in plan.mirrors
            if mirror.table.source in component
            or (mirror.semijoin and sources[mirror.semijoin.relation] & component)
        )
        if relations <= dimensions:
            groups.append(DimensionGroup(tuple(sorted(relations)), component, mirrors))
    return groups
