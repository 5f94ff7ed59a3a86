"""Finds the builds whose `*` stands for other columns now.

A build inlines the views that it reads, with the columns that their tables have when it is planned. Under
`DISTINCT`, for example, a further column changes the rows too. So a view and its readers take up a new
column together.
"""

import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress

from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.model.errors import CrossfeedError
from crossfeed.model.plan import Mirror
from crossfeed.storage.records import ViewDefinition

_STAR_PATTERN = re.compile(r"\*|\bcolumns\b|(^|\()\s*from\b", re.IGNORECASE)  # A false match costs a plan.


def may_have_star(sql: str) -> bool:
    return bool(_STAR_PATTERN.search(sql))


def list_read_columns(mirrors: Iterable[Mirror]) -> set[tuple[str, str]]:
    return {(item.table.label, column.name) for item in mirrors for column in item.table.value_columns}


def reads_new_column(successor: ViewDefinition, build: ViewDefinition) -> bool:
    return not list_read_columns(successor.list_read_mirrors()) <= list_read_columns(
        build.list_read_mirrors()
    )


def find_expanded_builds(
    names: Iterable[str],
    current: Sequence[ViewDefinition],
    view_sql: Mapping[str, str],
    sources: SourceCatalog,
    plan_build: Callable[[str], ViewDefinition],
) -> set[int]:
    """Check the `current` builds of the views in `names`, and the inputs and readers of each that differs.

    A build whose source is unreachable stays.
    """

    def is_expanded(build: ViewDefinition) -> bool:
        has_star = any(may_have_star(view_sql[name]) for name in list_inlined_views(build))
        with suppress(CrossfeedError):
            return (
                has_star
                and _has_wider_table(build, sources)
                and reads_new_column(plan_build(build.name), build)
            )
        return False

    expanded, pending, unchecked = set(), set(names), list(current)
    while checked := [item for item in unchecked if item.name in pending]:
        unchecked = [item for item in unchecked if item.name not in pending]
        for build in filter(is_expanded, checked):
            expanded.add(build.build)
            pending |= list_inlined_views(build) | list_readers(build.name, current)
    return expanded


def list_narrower_builds(builds: Sequence[ViewDefinition]) -> frozenset[int]:
    """Return those of `builds`, oldest first, whose view's newest build has the same SQL and a new column."""
    newest = {item.name: item for item in builds}
    pairs = ((item, newest[item.name]) for item in builds if item is not newest[item.name])
    return frozenset(
        old.build for old, new in pairs if old.sql_digest == new.sql_digest and reads_new_column(new, old)
    )


def list_inlined_views(build: ViewDefinition) -> set[str]:
    return {build.name, *(build.input_digests or ())}


def list_readers(name: str, builds: Iterable[ViewDefinition]) -> set[str]:
    return {item.name for item in builds if name in (item.input_digests or ())}


def _has_wider_table(build: ViewDefinition, sources: SourceCatalog) -> bool:
    return any(
        not set(build.planned_columns.get(mirror.table.label, ())).issuperset(description.schema.value_names)
        for mirror in build.plan.mirrors
        for description in [sources.describe_table(mirror.table.source, build.table_references[mirror.name])]
    )
