"""The coordinator's decisions on CREATE and DROP statements.

A statement is a change and not a whole set of definitions, and only the catalog's owner applies it, to the
catalog that it is about to replace. So neither another statement nor an apply can lose it.
"""

import asyncio
import dataclasses
from collections.abc import Callable, Collection, Sequence

from msgspec.structs import replace

from crossfeed.catalog.digests import find_sql_digest
from crossfeed.catalog.reconciliation import plan_build, reconcile_catalog
from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.catalog.star_expansion import may_have_star
from crossfeed.cluster.transport.messages import ViewsChanged
from crossfeed.config.definitions import select_file_views
from crossfeed.config.pipeline import Config
from crossfeed.config.sql_views import (
    CreateView,
    DropViews,
    StatementError,
    ViewStatement,
    add_sql_views,
    apply_statement,
    list_inputs,
)
from crossfeed.model.errors import CrossfeedError, TransientError
from crossfeed.planner.references import list_views
from crossfeed.storage.records import Catalog, ViewSnapshot

_REFUSED_STATE, _UNAVAILABLE_STATE, _BLOCKED_STATE = "42P17", "57P03", "55000"
_SendOutcomes = Callable[[Sequence[ViewsChanged]], None]


def decide_statements(
    config: Config, pipeline_id: str, stored: ViewSnapshot, statements: Sequence[ViewStatement]
) -> tuple[Catalog, list[ViewsChanged]]:
    """Return the catalog after those of `statements` that are accepted, and the outcome of each.

    They are planned together if possible, so that the new views share their backfills. A DROP is planned
    alone, because together with a CREATE of the same name it would be an edit, which serves the old rows.
    """
    try:
        if len(statements) == 1 or all(isinstance(statement, CreateView) for statement in statements):
            catalog = _plan_statements(config, pipeline_id, stored, statements)
            return catalog, [
                _describe_outcome(stored.catalog, catalog, statement) for statement in statements
            ]
    except CrossfeedError as error:
        if len(statements) == 1:
            state = _UNAVAILABLE_STATE if isinstance(error, TransientError) else _REFUSED_STATE
            state = error.state if isinstance(error, StatementError) else state
            return stored.catalog, [ViewsChanged(error=(state, error.message, error.hint))]
    outcomes = []
    for statement in statements:
        catalog, [outcome] = decide_statements(config, pipeline_id, stored, [statement])
        stored = dataclasses.replace(stored, catalog=catalog)
        outcomes.append(outcome)
    return stored.catalog, outcomes


def _plan_statements(
    config: Config, pipeline_id: str, stored: ViewSnapshot, statements: Sequence[ViewStatement]
) -> Catalog:
    if (applied := stored.catalog.applied) is None:
        raise TransientError("the pipeline's first file has not been applied yet")
    views = applied.sql_views
    for statement in statements:
        previous, views = views, apply_statement(views, select_file_views(config), statement)
        if isinstance(statement, DropViews):
            _check_file_readers(add_sql_views(config, previous), previous.keys() - views.keys())
        elif views != previous and not statement.view.is_materialized:
            inputs = (views[name] for name in list_inputs(views, [statement.name]) if name in views)
            if not statement.view.columns and any(item.reads_source for item in inputs):
                # No gateway can run this query, so only the planner can check it.
                trial = add_sql_views(config, views, [statement.name])
                plan_build(trial, statement.name, 0, SourceCatalog(trial, pipeline_id))
    created = (item for item in statements if isinstance(item, CreateView) and not item.skips_existing)
    star_names = [item.name for item in created if item.view.is_materialized and may_have_star(item.view.sql)]
    catalog = stored.catalog
    if star_names or add_sql_views(config, views).views != add_sql_views(config, applied.sql_views).views:
        catalog = reconcile_catalog(config, pipeline_id, stored, sql_views=views, redefined_views=star_names)
    return replace(catalog, applied=replace(applied, sql_views=views))


def _check_file_readers(config: Config, dropped_names: Collection[str]) -> None:
    """Raise if a view of the file reads one of `dropped_names`, since not even CASCADE may drop it."""
    for name in (item for item in select_file_views(config) if find_sql_digest(config, item)):
        if read_names := sorted(set(list_views(name, config.view_sql)).intersection(dropped_names)):
            message = f"cannot drop {', '.join(read_names)}, which {name} in the configuration file reads"
            raise StatementError(_REFUSED_STATE, message, "edit the file, and run `crossfeed apply`")


def _describe_outcome(previous: Catalog, catalog: Catalog, statement: ViewStatement) -> ViewsChanged:
    if isinstance(statement, DropViews):
        dropped_builds = catalog.last_dropped_builds.items() - previous.last_dropped_builds.items()
        return ViewsChanged(dropped_builds=dict(dropped_builds))
    if cause := catalog.collect_unbuilt_views().get(statement.name):
        hint = "It stays defined, and is published once the cause is gone."
        return ViewsChanged(
            error=(_BLOCKED_STATE, f'view "{statement.name}" cannot be published: {cause}', hint)
        )
    builds = (item.build for item in catalog.list_active_builds() if item.name == statement.name)
    return ViewsChanged(max(builds, default=None))


class StatementQueue:
    """The statements that wait for the catalog's owner. Runs in the coordinator's event loop.

    A statement can be withdrawn until it is claimed, which is after it has been planned. A lost connection
    withdraws it too.
    """

    def __init__(self) -> None:
        self.is_filled = asyncio.Event()
        self._pending: dict[str, tuple[ViewStatement, asyncio.Future[ViewsChanged]]] = {}

    async def submit_statement(self, statement_id: str, statement: ViewStatement) -> ViewsChanged:
        outcome = asyncio.get_running_loop().create_future()
        self._pending[statement_id] = (statement, outcome)
        self.is_filled.set()
        return await outcome

    def withdraw_statement(self, statement_id: str) -> None:
        if (entry := self._pending.get(statement_id)) and not entry[1].done():
            entry[1].set_result(ViewsChanged(is_withdrawn=True))

    def list_statements(self) -> dict[str, ViewStatement]:
        """Return the pending statements by id, oldest first."""
        self._pending = {key: entry for key, entry in self._pending.items() if not entry[1].done()}
        self.is_filled.clear()
        return {key: statement for key, (statement, _) in self._pending.items()}

    def claim_statements(self, statement_ids: Collection[str]) -> _SendOutcomes | None:
        """Return the function that sends their outcomes. If one is withdrawn, the others stay pending."""

        def send_outcomes(outcomes: Sequence[ViewsChanged]) -> None:
            for future, outcome in zip(futures, outcomes, strict=True):
                if not future.done():
                    future.set_result(outcome)

        if any(self._pending[key][1].done() for key in statement_ids):
            self.is_filled.set()
            return None
        futures = [self._pending.pop(key)[1] for key in statement_ids]
        return send_outcomes
