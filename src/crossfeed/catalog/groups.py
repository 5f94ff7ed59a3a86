"""Puts new builds into their groups, and gives them shared mirrors.

A view imports all of its mirrors if they are full and must stay so. Otherwise it keeps them, since a partial
mirror has only the rows of one view. It then shares only the group's steps and commits.

A relation's name is never used again in its group, because its pieces outlive it until a compaction. For the
same reason, a new build shares relations only with builds that are in the stored catalog.
"""

import itertools
from collections.abc import Collection, Iterator, Mapping, Sequence

from msgspec.structs import replace

from crossfeed.catalog.corrected_tables import merge_min_scan_builds
from crossfeed.catalog.damaged_builds import is_frozen_as_damaged
from crossfeed.catalog.digests import compute_table_digests
from crossfeed.catalog.origins import add_origin_builds
from crossfeed.catalog.outdated_plans import PLANNER_VERSION
from crossfeed.config.pipeline import Config
from crossfeed.model.plan import Mirror, Plan
from crossfeed.planner.cost_model import can_shrink_mirrors
from crossfeed.planner.groups import extend_group, list_filled_stages
from crossfeed.storage.records import ViewDefinition, ViewSnapshot


def can_import_mirrors(config: Config, definition: ViewDefinition) -> bool:
    return all(
        definition.get_estimate(mirror).path == "mirror"
        and not can_shrink_mirrors(config.sources[mirror.table.source])
        for mirror in definition.plan.mirrors
    )


def is_in_configured_group(config: Config, definition: ViewDefinition) -> bool:
    view = config.views[definition.name]
    if definition.is_default_group:
        has_same_name = not (view.group or view.align)
    else:
        has_same_name = definition.group_name == (view.group or "")
    return has_same_name and (not definition.imports or can_import_mirrors(config, definition))


def assign_groups(
    config: Config,
    added: Sequence[ViewDefinition],
    existing: Collection[ViewDefinition],
    stored: ViewSnapshot,
    next_build: int,
    default_names: Mapping[str, str],
) -> tuple[list[ViewDefinition], int]:
    """Return the views in `added` with the shared mirrors that they add, and the next unused number."""
    numbers, builds = itertools.count(next_build), list[ViewDefinition]()
    views_by_group: dict[str, list[ViewDefinition]] = {}
    for view in added:
        name = config.views[view.name].group or default_names.get(view.name, "")
        views_by_group.setdefault("" if view.is_isolated else name, []).append(view)
    builds += views_by_group.pop("", [])
    damaged_groups = {item.group for item in existing if is_frozen_as_damaged(item)}
    for name, views in views_by_group.items():
        members = [item for item in existing if item.group_name == name and item.group not in damaged_groups]
        group = members[0].group if members else next(numbers)
        views = [
            replace(view, shared_group=group, group_name=name, is_default_group=view.name in default_names)
            for view in views
        ]
        builds += [_rename_own_relations(view) for view in views if not can_import_mirrors(config, view)]
        importers = [view for view in views if can_import_mirrors(config, view)]
        members = _select_accepted_members(importers, members)
        for build in _import_mirrors(config, importers, members, numbers) if importers else ():
            builds.append(_choose_origins(config, build, builds, existing, stored))
    return builds, next(numbers)


def _select_accepted_members(
    views: Sequence[ViewDefinition], members: Sequence[ViewDefinition]
) -> list[ViewDefinition]:
    """Omit the shared mirrors that are older than a correction of one of `views`, and their importers."""
    rejected = {
        item.build
        for item in members
        for mirror in (item.plan.mirrors if item.is_shared_mirror else ())
        if not all(view.accepts_scan_build(mirror.table.label, item.get_scan_build(mirror)) for view in views)
    }
    return [item for item in members if rejected.isdisjoint(item.mirror_sets)]


def _choose_origins(
    config: Config,
    build: ViewDefinition,
    added: Sequence[ViewDefinition],
    existing: Collection[ViewDefinition],
    stored: ViewSnapshot,
) -> ViewDefinition:
    """A shared mirror is copied as it would be for one of its readers, which precede it in `added`."""
    if not build.is_shared_mirror:
        return build
    readers = [item for item in added if build.build in item.imports.values()]
    reader_names = [item.name for item in readers]
    damaged_names = [item.name for item in existing if is_frozen_as_damaged(item)]
    special_names = [
        name for name in (*stored.catalog.reloaded_views, *damaged_names) if name in reader_names
    ]
    minimums = merge_min_scan_builds(item.min_scan_builds for item in readers)
    reader = replace(build, name=(special_names or reader_names)[0], min_scan_builds=minimums)
    return replace(add_origin_builds(config, reader, existing, stored), name=build.name)


def _get_name_suffix(view: ViewDefinition) -> str:
    return f"_b{view.build}"


def _rename_own_relations(view: ViewDefinition) -> ViewDefinition:
    [plan] = extend_group([], [view.plan], _get_name_suffix(view))
    return _replace_plan(view, plan)


def _replace_plan(view: ViewDefinition, plan: Plan) -> ViewDefinition:
    """`plan` has the view's mirrors in their order, under other names."""
    names = {old.name: new.name for old, new in zip(view.plan.mirrors, plan.mirrors, strict=True)}
    return replace(
        view,
        plan=plan,
        table_references={names[name]: item for name, item in view.table_references.items()},
        origin_builds={names[name]: item for name, item in view.origin_builds.items()},
        estimates={names[name]: item for name, item in view.estimates.items()},
    )


def _substitute_mirrors(plan: Plan, mirrors: Mapping[str, Mirror]) -> Plan:
    return replace(plan, mirrors=tuple(mirrors.get(item.name, item) for item in plan.mirrors))


def _import_mirrors(
    config: Config, views: Sequence[ViewDefinition], members: Sequence[ViewDefinition], numbers: Iterator[int]
) -> list[ViewDefinition]:
    """Return `views` as readers of shared mirrors, and then the new ones among those, in their load order."""
    running = [item for item in members if (item.imports or item.is_shared_mirror) and not item.is_frozen]
    # The stages of an earlier planner may equal the new ones only as text.
    running = [item for item in running if item.planner_version == PLANNER_VERSION or item.is_shared_mirror]
    full_plans = [
        replace(v.plan, mirrors=tuple(replace(m, predicate=(), semijoin=None) for m in v.plan.mirrors))
        for v in views
    ]
    shared = [item for item in running if item.is_shared_mirror]
    stored_mirrors = {item.plan.mirrors[0].name: item.plan.mirrors[0] for item in shared}
    captured_mirrors = {mirror.name: mirror for item in shared for mirror in item.list_read_mirrors()}
    running_plans = [_substitute_mirrors(item.plan, captured_mirrors) for item in running]
    plans = extend_group(running_plans, full_plans, _get_name_suffix(views[0]))
    plans = [_substitute_mirrors(plan, stored_mirrors) for plan in plans]
    old_names = {part.name for item in running for part in (*item.plan.mirrors, *item.plan.stages)}
    fill_builds = {name: build for item in running for name, build in item.fill_builds.items()}
    mirror_builds = {item.plan.mirrors[0].name: item.build for item in shared}
    renamed = list(map(_replace_plan, views, plans))
    new_mirrors = {
        m.name: (view, m) for view in renamed for m in view.plan.mirrors if m.name not in old_names
    }
    driver_names = {plan.mirrors[-1].name for plan in plans}

    def rank_for_load(name: str) -> tuple[bool, int]:
        """A table that drives a join is loaded after those joined to it, so no row is padded first."""
        view, mirror = new_mirrors[name]
        return name in driver_names, view.get_estimate(mirror).row_count

    mirrors = [
        _define_shared_mirror(config, *new_mirrors[name], next(numbers))
        for name in sorted(new_mirrors, key=rank_for_load)
    ]
    mirror_builds |= {item.plan.mirrors[0].name: item.build for item in mirrors}
    importers = []
    for view, original in zip(renamed, views, strict=True):
        plan = view.plan
        fill_builds = dict.fromkeys(list_filled_stages(plan, old_names), view.build) | fill_builds
        importers.append(
            replace(
                view,
                table_digests=compute_table_digests(config, plan),
                origin_builds={},
                imports={mirror.name: mirror_builds[mirror.name] for mirror in plan.mirrors},
                read_columns={
                    new.name: tuple(old.table.value_names)
                    for old, new in zip(original.plan.mirrors, plan.mirrors, strict=True)
                },
                fill_builds={s.name: fill_builds[s.name] for s in plan.stages if s.name in fill_builds},
                reused_names=frozenset(old_names & {part.name for part in (*plan.mirrors, *plan.stages)}),
            )
        )
    return importers + mirrors


def _define_shared_mirror(
    config: Config, reader: ViewDefinition, mirror: Mirror, build: int
) -> ViewDefinition:
    plan = Plan((mirror,), ())
    return ViewDefinition(
        f"{reader.group_name} ({mirror.table.label})",
        build,
        "",
        compute_table_digests(config, plan),
        plan,
        {mirror.name: reader.table_references[mirror.name]},
        estimates={mirror.name: reader.get_estimate(mirror)},
        planner_version=PLANNER_VERSION,
        shared_group=reader.shared_group,
        group_name=reader.group_name,
    )
