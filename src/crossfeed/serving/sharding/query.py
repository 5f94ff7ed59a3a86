"""One query of a gateway that holds no rows."""

import time
from contextlib import ExitStack
from dataclasses import dataclass, field
from typing import Any

import duckdb

from crossfeed.cluster.messages import RunFragment
from crossfeed.model.schema import Column
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.sharding import syntax
from crossfeed.serving.sharding.normalization import build_split_error
from crossfeed.serving.sharding.splitter import Fragment, QuerySplitter, get_gathered_name
from crossfeed.serving.sharding.spool import ByteBudget, Spool
from crossfeed.serving.sharding.templates import run_template
from crossfeed.serving.sql.access import QueryReferences
from crossfeed.serving.store.view_writer import ViewStates


@dataclass
class ShardedQuery:
    """Gathers fragments into tables of `cursor`, which can be read until `close`.

    Splitting is mostly Python, so it holds an admission slot: otherwise new queries would take the
    interpreter from those that are about to finish. The slot is released while the query nodes work.

    Attributes:
        views: The states in the transaction's snapshot.
        is_dry_run: Fragments run on the gateway's own empty tables.
        explanations: A line of EXPLAIN for each fragment.
    """

    context: ReaderContext
    cursor: duckdb.DuckDBPyConnection
    views: ViewStates
    time_zone: str
    cancellation: Cancellation
    is_dry_run: bool
    explanations: list[str] = field(default_factory=list)
    _spools: list[Spool] = field(default_factory=list)
    _slot: ExitStack = field(default_factory=ExitStack)

    def __post_init__(self) -> None:
        self._budget = ByteBudget(self.context.config.max_gathered_bytes)

    def split_query(self, references: QueryReferences, expected_types: list[Any]) -> str:
        """Run the query's fragments, and return the SQL that computes its result from theirs."""
        view_columns = {
            name: table.layout.columns for name in references.view_names if (table := self.views[name].table)
        }
        functions = self.context.database.system_catalog.functions
        try:
            self._acquire_slot(is_continuation=False)
            root = syntax.decode_query(references.tree_text)
            template = run_template(root, view_columns, functions, self)
            if template is None:
                sql = QuerySplitter(root, view_columns, functions, self).split_query()
                self._check_types(sql, expected_types)
                return sql
            if not template.is_verified:
                self._check_types(template.gateway_sql, expected_types)
                template.is_verified = True
            return template.gateway_sql
        except RecursionError:
            raise build_split_error() from None
        finally:
            self._slot.close()

    def gather_fragment(self, fragment: Fragment) -> str:
        table_name, summary = get_gathered_name(len(self.explanations)), ""
        if self.is_dry_run:
            self.cursor.register(table_name, self.cursor.sql(fragment.sql).to_arrow_table())
        else:
            started_at = time.monotonic()
            self.cursor.register(table_name, self._gather_rows(fragment))
            summary = f" ({time.monotonic() - started_at:.3f} s)"
        self.explanations.append(f"{table_name}, from every shard{summary}: {fragment.sql}")
        return table_name

    def bind_query(self, sql: str) -> list[Column] | None:
        self.cancellation.raise_if_canceled()
        try:
            relation = self.cursor.sql(sql)
            return [Column(*pair) for pair in zip(relation.columns, map(str, relation.types), strict=True)]
        except (duckdb.BinderException, duckdb.CatalogException, duckdb.ParserException):
            return None

    def fetch_rows(self, sql: str) -> list[tuple[Any, ...]]:
        return self.cursor.execute(sql).fetchall()

    def close(self) -> None:
        for spool in self._spools:
            spool.close()

    def _check_types(self, sql: str, expected_types: list[Any]) -> None:
        if self.cursor.sql(sql).types != expected_types:
            raise build_split_error()

    def _acquire_slot(self, is_continuation: bool) -> None:
        queue = self.context.database.query_queue
        self._slot.enter_context(queue.hold_slot(self.cancellation, is_continuation))

    def _gather_rows(self, fragment: Fragment) -> Spool:
        query_nodes, snapshot_id = self.context.query_nodes, self.views[fragment.view_name].status.snapshot_id
        assert query_nodes is not None and snapshot_id is not None
        spool = Spool(self.context.database.cache_directory, self._budget)
        self._spools.append(spool)
        request = RunFragment(fragment.view_name, snapshot_id, fragment.sql, self.time_zone)
        self._slot.close()
        self.cancellation.wait_for_coroutine(query_nodes.gather_rows(request, spool), self.context.loop)
        self._acquire_slot(is_continuation=True)
        return spool
