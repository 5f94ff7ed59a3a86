"""Gives each mirror of a plan its predicate, its semijoin and its first access path."""

from collections.abc import Callable, Collection, Mapping

from msgspec.structs import replace

from crossfeed.config.sources import BaseSourceConfig
from crossfeed.model.access import AccessEstimate
from crossfeed.model.plan import Mirror, Plan, Semijoin
from crossfeed.model.schema import HIDDEN_COLUMN_PREFIX
from crossfeed.planner.cost_model import CostModel
from crossfeed.planner.reductions import ReductionFinder
from crossfeed.planner.sandbox import get_empty_sandbox

Estimates = dict[str, AccessEstimate]


def add_reductions(plan: Plan, estimate_table: Callable[[Mirror], AccessEstimate]) -> tuple[Plan, Estimates]:
    """Return `plan` with the predicate and the most selective semijoin of each mirror, and their estimates.

    `estimate_table` returns the row count of a mirror's table, and its profile with the mirror's predicate.
    """
    sandbox = get_empty_sandbox()
    finder = ReductionFinder(plan, sandbox)
    mirrors = {m.name: replace(m, predicate=finder.find_predicate(m)) for m in plan.mirrors}
    candidates = [(m.name, semijoin) for m in plan.mirrors for semijoin in finder.find_semijoins(m)]
    estimates = {name: estimate_table(mirror) for name, mirror in mirrors.items()}
    stage_inputs = {stage.name: stage.inputs for stage in plan.stages}
    inputs = dict(stage_inputs)

    def estimate_semijoin(name: str, semijoin: Semijoin) -> AccessEstimate:
        """Assume that a stage has the rows of its driving table, and that keys are references."""
        driver = semijoin.relation
        while driver not in mirrors:
            driver = inputs[driver][0] if inputs[driver] else name  # Constant rows have no estimate.
        key_count = estimates[driver].count_rows("lookup")
        key = {item for item in mirrors[name].table.primary_key if not item.startswith(HIDDEN_COLUMN_PREFIX)}
        is_unique = bool(key) and key <= set(semijoin.columns)
        total = estimates[name if is_unique else driver].row_count
        sources = {
            m.table.source for m in plan.mirrors if _depends_on(semijoin.relation, m.name, stage_inputs)
        }
        return replace(
            estimates[name],
            key_count=key_count,
            matched_share=min(key_count / total, 1) if total else 1,
            has_external_keys=sources != {mirrors[name].table.source},
        )

    def rank_candidate(candidate: tuple[str, Semijoin]) -> tuple[bool, float]:
        estimate = estimate_semijoin(*candidate)
        saved_count = estimate.count_rows("prefilter") - estimate.count_rows("lookup")
        return not estimate.profile.indexed_columns.isdisjoint(candidate[1].columns), saved_count

    while candidates := [
        (name, semijoin)
        for name, semijoin in candidates
        if not mirrors[name].semijoin and not _depends_on(semijoin.relation, name, inputs)
    ]:
        name, semijoin = max(candidates, key=rank_candidate)
        mirrors[name], inputs[name] = replace(mirrors[name], semijoin=semijoin), (semijoin.relation,)
        estimates[name] = estimate_semijoin(name, semijoin)
    return replace(plan, mirrors=tuple(mirrors.values())), estimates


def choose_first_paths(
    plan: Plan, estimates: Estimates, sources: Mapping[str, BaseSourceConfig], free_tables: Collection[str]
) -> tuple[Plan, Estimates]:
    """Complete the result of `add_reductions`. Other views supply all rows of the labels in `free_tables`."""
    mirrors, chosen = [], {}
    for mirror in plan.mirrors:
        model = CostModel(mirror, estimates[mirror.name], sources[mirror.table.source])
        choice = model.choose_first_path(mirror.table.label in free_tables)
        chosen[mirror.name] = replace(model.estimate, path=choice.path, reason=choice.reason)
        predicate = () if choice.path == "mirror" else mirror.predicate
        mirrors.append(replace(mirror, table=replace(mirror.table, predicate=predicate)))
    return replace(plan, mirrors=tuple(mirrors)), chosen


def sort_mirrors_for_load(plan: Plan, looked_up: Collection[Mirror]) -> list[Mirror]:
    """Return the mirrors in an order in which no row is padded for lack of a table that is loaded later.

    The mirrors in `looked_up` are filled together with those that they depend on, so these are delayed.
    """
    inputs = {stage.name: stage.inputs for stage in plan.stages}
    inputs |= {mirror.name: (mirror.semijoin.relation,) for mirror in looked_up if mirror.semijoin}
    return sorted(
        plan.mirrors,
        key=lambda mirror: max(
            index for index, other in enumerate(plan.mirrors) if _depends_on(other.name, mirror.name, inputs)
        ),
    )


def _depends_on(relation: str, mirror_name: str, inputs: Mapping[str, tuple[str, ...]]) -> bool:
    return relation == mirror_name or any(
        _depends_on(n, mirror_name, inputs) for n in inputs.get(relation, ())
    )
