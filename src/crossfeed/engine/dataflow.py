"""One group's graph of operators, run over one range of partitions.

An operator starts once its inputs have finished, and runs until it finishes or exchanges rows. When none can
go on, the exchanges of all waiting operators travel in one round. No decision here depends on the data, so
all ranges have the same rounds.
"""

from collections import defaultdict
from collections.abc import Collection, Generator, Iterator, Mapping, Sequence
from graphlib import TopologicalSorter
from typing import Any

from crossfeed.engine.distribution.routing import Channel, Delivery, Received, Round, Router
from crossfeed.engine.distribution.shared_hot_keys import HotKeyRules
from crossfeed.engine.expressions import ExpressionEvaluator
from crossfeed.engine.graph import list_operators
from crossfeed.engine.mirrors.change_routing import stage_inputs
from crossfeed.engine.mirrors.partial_mirror import Lookups
from crossfeed.engine.operators.base import ExclusiveRound, Operator, OperatorResult, OperatorRun, RangeState
from crossfeed.engine.operators.join import JoinOperator
from crossfeed.engine.relations.error_causes import sample_cell_errors
from crossfeed.engine.relations.layout import RelationLayout, build_layouts
from crossfeed.engine.relations.relation import Relation
from crossfeed.engine.step import Step, StepContext, StepResult, WriteDelta
from crossfeed.model.changes import Changes
from crossfeed.model.deltas import Delta
from crossfeed.model.errors import DataError
from crossfeed.model.partitions import PartitionRange
from crossfeed.model.plan import Plan
from crossfeed.model.row_errors import NO_ERRORS, ViewErrors, merge_errors

_RESULT_MEMORY_DIVISOR = 16
_PLAIN_STEP = Step(0, has_partial_moves=False, is_exact=True)


class Dataflow:
    """The state of a group's `plans` for `ranges[range_index]`. For use by one thread at a time.

    Steps form versions, whose numbers rise. Any number of versions can be rolled back until their commit.

    Attributes:
        failed_view_names: The views that need the operator which has raised in the last step, if one has.
    """

    def __init__(self, plans: Sequence[Plan], ranges: Sequence[PartitionRange], range_index: int) -> None:
        self.layouts: dict[str, RelationLayout] = {}
        self.relations: dict[str, Relation] = {}
        self.operators: dict[str, Operator] = {}
        self.failed_view_names: tuple[str, ...] = ()
        self._range = ranges[range_index]
        self._router = Router(ranges, range_index)
        self._evaluator = ExpressionEvaluator()
        self._hot_key_rules = HotKeyRules(())
        self._runs: dict[str, OperatorRun] = {}
        self._last_version: int | None = 0  # None while a version is open.
        self.set_plans(plans)

    def set_plans(self, plans: Sequence[Plan]) -> None:
        """Add and remove views after a commit. Relations that stay keep their rows, and new ones are empty.

        The next steps must have a `Fill` for each new stage whose input 0 is not new, and no hot key that
        conflicts with the new `HotKeyRules`.
        """
        self.layouts = {name: layout for plan in plans for name, layout in build_layouts(plan).items()}
        self._mirrors = list({mirror.name: mirror for plan in plans for mirror in plan.mirrors}.values())
        self._read_columns = {plan.view.name: dict(plan.read_columns) for plan in plans}
        view_names = {plan.view.name for plan in plans}
        for name in self.relations.keys() - self.layouts.keys():
            del self.relations[name]
        for name, layout in self.layouts.items():
            if name not in self.relations and name not in view_names:
                self.relations[name] = Relation(layout.schema, layout.error_names)
        rules, previous = HotKeyRules(plans), self.operators
        changed_names = rules.spreadable_names ^ self._hot_key_rules.spreadable_names
        self._hot_key_rules, self.operators, self._operator_names = rules, {}, {}
        for plan in plans:
            arguments = (self.layouts, self.relations, self._router, self._evaluator, rules.spreadable_names)
            constructors = list_operators(RangeState(plan, *arguments))
            self._operator_names[plan.view.name] = list(constructors)
            for name in (name for name in constructors if name not in self.operators):
                is_kept = name in previous and changed_names.isdisjoint(
                    previous[name].list_inputs(_PLAIN_STEP)
                )
                self.operators[name] = previous.pop(name) if is_kept else constructors[name]()
        for operator in previous.values():
            operator.close()
        JoinOperator.plan_searches(o for o in self.operators.values() if isinstance(o, JoinOperator))

    def get_held_range(self, relation_name: str) -> PartitionRange:
        """Return the partitions of a relation that this dataflow holds."""
        return PartitionRange() if self.layouts[relation_name].is_replicated else self._range

    def stage_inputs(
        self, inputs: dict[Channel, Changes], partial_names: Collection[str]
    ) -> Generator[Round, Any, Received]:
        """Exchange the `inputs` of a later step. Unlike all other methods, it may run beside a step."""
        return stage_inputs(self._mirrors, inputs, partial_names, self._router)

    def run_step(
        self,
        step: Step,
        inputs: dict[Channel, Changes],
        write_delta: WriteDelta | None = None,
        staged: Received | None = None,
    ) -> Generator[Round | Lookups, Any, StepResult]:
        """Run one step. A `yield` gives a request and takes its reply.

        `inputs` are the changes that this range has read, by mirror name and shard, and are consumed. Within
        one step, all changes to one key of a shard must be in the inputs of one range. The deltas that this
        range stores go to `write_delta` in parts of bounded size, or else are all in the result.
        The result of `stage_inputs` may replace the `inputs`, in all ranges or in none.
        """
        self._last_version, self.failed_view_names = None, ()
        parts: dict[str, list[Delta]] = defaultdict(list)
        write_delta = write_delta or (
            lambda name, delta: parts[name].append(Delta(delta.deleted, delta.inserted))
        )
        context = StepContext(step, inputs, self._router, write_delta, staged)
        self._evaluator.reset_results(step.memory_limit // _RESULT_MEMORY_DIVISOR)
        results = yield from self._run_operators(context)
        self._evaluator.reset_results(0)
        self._write_owned_deltas(context)
        deltas = {
            name: Delta.from_tables([item.deleted for item in items], [item.inserted for item in items])
            for name, items in parts.items()
        }
        errors = {name: merge_errors(self._iterate_errors(name, results)) for name in self._operator_names}
        for relation in self.relations.values():
            relation.end_step()
        reports = self._hot_key_rules.merge_reports(context.hot_key_reports, step.hot_keys)
        return StepResult(
            deltas, context.next_row_id + 1, context.lookups, reports, errors, context.watermarks
        )

    def apply_delta(self, relation_name: str, delta: Delta) -> None:
        """Apply, in place of steps, what another replica has computed."""
        if self._last_version is not None or self._runs:  # Not once for each relation of a version.
            self._runs = {}
            self._clear_caches()
        self._last_version = None
        self.relations[relation_name].apply_delta(delta)
        self.relations[relation_name].end_step()

    def end_version(self, version: int) -> None:
        """Give the number `version` to the result of the steps since the last call."""
        for relation in self.relations.values():
            relation.end_version(version)
        self._last_version = version

    def commit(self, version: int) -> None:
        """Give up the ability to return to any version before `version`."""
        for relation in self.relations.values():
            relation.commit(version)

    def roll_back(self, version: int) -> None:
        """Return to `version`, also from the middle of a step."""
        for run in self._runs.values():  # An interrupted operator removes its copies of hot keys' rows.
            run.close()
        if self._last_version is None or self._last_version > version:
            for relation in self.relations.values():
                relation.roll_back(version)
            self._clear_caches()
            self._last_version = version

    def _iterate_errors(self, view_name: str, results: Mapping[str, OperatorResult]) -> Iterator[ViewErrors]:
        for name in self._operator_names[view_name]:
            if (errors := results[name].errors) is NO_ERRORS:
                continue
            if errors.cells.count and (columns := self._read_columns[view_name].get(name)) is not None:
                names = [item for item in self.layouts[name].companion_names if item in columns]
                errors = ViewErrors(cells=sample_cell_errors(self.relations[name], self.layouts[name], names))
            yield errors

    def _clear_caches(self) -> None:
        for operator in self.operators.values():
            operator.clear_caches()

    def _run_operators(
        self, context: StepContext
    ) -> Generator[Round | Lookups, Any, dict[str, OperatorResult]]:
        inputs = {name: operator.list_inputs(context.step) for name, operator in self.operators.items()}
        sorter = TopologicalSorter(inputs)
        sorter.prepare()
        results: dict[str, OperatorResult] = {}
        runs = self._runs = {}
        replies: dict[str, Any] = {}
        waiting: dict[str, list[Delivery]] = {}
        while sorter.is_active():
            for name in sorter.get_ready():
                runs[name] = self.operators[name].run_step(context, [results[n].delta for n in inputs[name]])
                replies[name] = None
            if not replies:
                replies = yield from self._exchange_rows(waiting, context.step.is_relayed)
                waiting.clear()
                context.release_memory()
            name = min(replies)
            try:
                request = runs[name].send(replies.pop(name))
                while isinstance(request, ExclusiveRound):
                    received = yield from self._exchange_rows({name: request}, context.step.is_relayed)
                    request = runs[name].send(received[name])
            except StopIteration as stop:
                results[name] = stop.value
                sorter.done(name)
                continue
            except Exception as error:
                self.failed_view_names = tuple(
                    key for key, names in self._operator_names.items() if name in names
                )
                if isinstance(error, DataError):
                    error.output_names = self.failed_view_names
                raise
            if isinstance(request, Lookups):
                replies[name] = yield request
            else:
                waiting[name] = request
        return results

    def _exchange_rows(
        self, deliveries: Mapping[str, list[Delivery]], is_relayed: bool
    ) -> Generator[Round, Any, dict[str, Received]]:
        """Exchange the `deliveries` of each operator, and return what each has received."""
        prefixed = (
            ((f"{operator_name}/{name}", number), rows, owners)
            for operator_name, items in deliveries.items()
            for (name, number), rows, owners in items
        )
        received = yield from self._router.exchange_rows(prefixed, is_relayed)
        replies: dict[str, Received] = {name: defaultdict(list) for name in deliveries}
        for (prefixed_name, number), tables in received.items():
            operator_name, name = prefixed_name.split("/")
            replies[operator_name][name, number] = tables
        return replies

    def _write_owned_deltas(self, context: StepContext) -> None:
        """One range stores all of a replicated relation's delta, so that its readers need one request."""
        is_chosen = context.step.first_row_id % self._router.range_count == self._router.range_index
        for name, relation in self.relations.items():
            if (is_chosen or not self.layouts[name].is_replicated) and (delta := relation.read_delta()):
                for part in delta.split(context.get_batch_row_count([relation])):
                    context.write_delta(name, part)
