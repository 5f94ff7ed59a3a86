"""Gives the relations of a view the names that they have in its group.

A group is a sequence of plans in which equal names mean the same relation. So each view keeps a complete plan
of its own, and a relation exists for as long as any plan has it.
"""

from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from crossfeed.model.operations import Operation
from crossfeed.model.plan import Mirror, Plan, Stage
from crossfeed.planner.emit import make_unique_name
from crossfeed.planner.shared_stages import SharedStages, list_widenable_stages, widen_stages


def extend_group(running: Sequence[Plan], added: Sequence[Plan], name_suffix: str = "") -> list[Plan]:
    """Return `added` with the names that they have beside `running`, whose relations stay as they are.

    Stages that differ only in their columns are shared. So are full mirrors, and the `added` plans get one
    for each table whose columns no running mirror has. New names contain `name_suffix`. A plan in `running`
    may have no stages.
    """
    old_mirrors = [mirror for plan in running for mirror in plan.mirrors]
    mirrors: list[Mirror] = []
    for mirror in (mirror for plan in added for mirror in plan.mirrors):
        if _find_mirror(old_mirrors, mirror) or not _can_share_rows(mirror, mirror):
            continue
        if other := next((item for item in mirrors if _can_share_rows(item, mirror)), None):
            columns = tuple(dict.fromkeys([*other.table.columns, *mirror.table.columns]))
            mirrors[mirrors.index(other)] = replace(other, table=replace(other.table, columns=columns))
        else:
            used_names = [item.name for item in (*old_mirrors, *mirrors)]
            mirrors.append(replace(mirror, name=make_unique_name(mirror.name + name_suffix, used_names)))
    old_names = {stage.name for plan in running for stage in plan.stages}
    while True:  # Stages that become equal may let those which read them be widened in turn.
        group = list(running)
        for plan in added:
            group.append(_rename_relations(plan, mirrors + old_mirrors, group, bool(running), name_suffix))
        if (widened := widen_stages(added, group[len(running) :], old_names)) == list(added):
            return group[len(running) :]
        added = widened


def create_group(plans: Sequence[Plan]) -> list[Plan]:
    return extend_group([], plans)


def add_to_group(plan: Plan, group: Sequence[Plan]) -> Plan:
    return extend_group(group, [plan])[0]


def list_filled_stages(plan: Plan, old_names: Collection[str]) -> list[str]:
    """Return the stages that need a `Fill` when `plan` joins a group with the relations `old_names`."""
    return [s.name for s in plan.join_stages if s.name not in old_names and s.inputs[0] in old_names]


def _find_mirror(mirrors: Iterable[Mirror], needed: Mirror) -> Mirror | None:
    columns = set(needed.table.columns)
    return next((m for m in mirrors if _can_share_rows(m, needed) and columns <= {*m.table.columns}), None)


def _can_share_rows(first: Mirror, second: Mirror) -> bool:
    """A partial mirror has one view's rows, and a keyless table's rows are identified by their columns."""

    def strip_columns(mirror: Mirror) -> Mirror:
        return replace(mirror, name="", table=replace(mirror.table, columns=()))

    is_full = bool(first.table.primary_key) and not (first.predicate or first.semijoin)
    types = {column.name: column for column in first.table.columns}
    has_same_types = all(types.get(column.name, column) == column for column in second.table.columns)
    return is_full and has_same_types and strip_columns(first) == strip_columns(second)


def _rename_relations(
    plan: Plan, mirrors: Sequence[Mirror], group: Sequence[Plan], is_running: bool, name_suffix: str
) -> Plan:
    shared_stages, widenable = SharedStages(group), list_widenable_stages(plan)
    used_names = {item.name for item in mirrors}
    used_names.update(item.name for other in group for item in (*other.mirrors, *other.stages))
    names: dict[str, str] = {}

    def reserve_name(name: str) -> str:
        used_names.add(unique_name := make_unique_name(name + name_suffix, used_names))
        return unique_name

    def rename_inputs(stage: Stage | Operation) -> Stage | Operation:
        return replace(stage, name="", inputs=tuple(names[name] for name in stage.inputs))

    own_mirrors = [
        _find_mirror(mirrors, item) or replace(item, name=reserve_name(item.name)) for item in plan.mirrors
    ]
    private_names: set[str] = {plan.view.name}
    while True:
        names = {old.name: new.name for old, new in zip(plan.mirrors, own_mirrors, strict=True)}
        new_stages, found = [], {}
        for stage in plan.stages:
            is_private = stage.name in private_names
            if not is_private and (
                shared := shared_stages.find_stage(rename_inputs(stage), stage in widenable)
            ):
                found[stage.name], names[stage.name] = shared, shared.name
            else:
                names[stage.name] = ""
                new_stages.append(stage)
        if not is_running or private_names >= (inputs := set(_list_operation_inputs(new_stages))):
            break
        private_names |= inputs
    names |= {stage.name: reserve_name(stage.name) for stage in new_stages}
    return replace(
        plan,
        mirrors=tuple(
            replace(
                item,
                semijoin=item.semijoin and replace(item.semijoin, relation=names[item.semijoin.relation]),
            )
            for item in own_mirrors
        ),
        stages=tuple(found.get(s.name) or replace(rename_inputs(s), name=names[s.name]) for s in plan.stages),
    )


def _list_operation_inputs(stages: Iterable[Stage | Operation]) -> list[str]:
    """Only a `Stage` can be filled from a relation that has rows, so a new operation needs new inputs."""
    return [name for stage in stages if not isinstance(stage, Stage) for name in stage.inputs]
