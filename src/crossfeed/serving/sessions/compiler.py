"""Decides where a session's query runs, and builds its DuckDB SQL.

In PostgreSQL's dialect, DuckDB never gets the client's text. The private PostgreSQL analyzes it, and runs it
if it reads no view. Otherwise `planning.typed_planner` plans the analyzed tree. In DuckDB's dialect, only the
catalog queries of drivers and tools go to PostgreSQL, and `access` checks all others.
"""

import re
from collections.abc import Callable, Hashable, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from typing import NamedTuple

import duckdb

from crossfeed.model.names import fold_case
from crossfeed.model.schema import Column
from crossfeed.serving.admission import Cancellation
from crossfeed.serving.context import ReaderContext
from crossfeed.serving.definitions.saved_queries import list_saved_relations
from crossfeed.serving.errors import SqlError, SqlState, translate_query_errors
from crossfeed.serving.planning.path_guards import guard_paths
from crossfeed.serving.planning.plan import Decision, Placement, QueryPlan
from crossfeed.serving.planning.scan_emitter import PlanOptions
from crossfeed.serving.planning.source_types import TypedQuery, apply_source_types
from crossfeed.serving.planning.typed_planner import KeyLookup, TypedPlan, plan_query
from crossfeed.serving.sessions import status
from crossfeed.serving.sql import duckdb_dialect
from crossfeed.serving.sql.access import QueryReferences, check_query
from crossfeed.serving.sql.analysis.conversion import convert_tree
from crossfeed.serving.sql.commands import Query
from crossfeed.serving.sql.emitter.context import Table, TranslationContext
from crossfeed.serving.sql.lexer import join_tokens
from crossfeed.serving.sql.postgres.analyzer import Analysis
from crossfeed.serving.sql.postgres.front_end import FrontEnd
from crossfeed.serving.sql.postgres.relations import MAX_TABLE_COLUMN_COUNT, Relation
from crossfeed.serving.sql.settings import SessionSettings
from crossfeed.serving.sql.shape_cache import QueryShape, ShapeKey
from crossfeed.serving.sql.syntax import VIEW_SCHEMA
from crossfeed.serving.sql.system_catalog import STATUS_SCHEMA
from crossfeed.serving.sql.templates.zoned_calls import has_instants
from crossfeed.serving.sql.values.catalog import Catalog, Volatility
from crossfeed.serving.sql.values.time_zones import ZoneRules, is_utc, load_rules
from crossfeed.serving.store.view_state import SnapshotScope, ViewStates
from crossfeed.serving.wire import pg_types
from crossfeed.serving.wire.pg_types import PgType, ResultColumn
from crossfeed.serving.wire.startup import Login

_DIALECT_HINT = "Queries are in PostgreSQL's dialect. For DuckDB's, SET crossfeed.dialect = 'duckdb'."
_LARGE_QUERY_TOKEN_COUNT = 2000
_MISSING_VIEW_PATTERN = re.compile(rf'relation "(?:{VIEW_SCHEMA}\.)?(.*)" does not exist', re.DOTALL)
_FUNCTION_OID_PATTERN = re.compile(r":funcid\s+(\d{5,})")  # Built-in functions have shorter OIDs.


class Binding(NamedTuple):
    """A shape with the values of its parameters and slots, and its `plan` for `options`.

    With a `key_lookup`, the plan is rarely needed. It then lacks its condition, which `build_plan` adds.
    """

    shape: QueryShape
    parameters: tuple[str | None, ...]
    options: PlanOptions
    plan: QueryPlan
    key_lookup: KeyLookup | None


class DuckDbQuery(NamedTuple):
    """The SQL that DuckDB runs for a query.

    Attributes:
        columns: PostgreSQL's description of the result. None in DuckDB's dialect.
        view_columns: The name of each view, and the columns that the translation assumes.
    """

    sql: str
    references: QueryReferences
    columns: list[ResultColumn] | None = None
    view_columns: Sequence[tuple[str, tuple[Column, ...]]] = ()
    description_sql: str | None = None
    """In DuckDB's dialect, `sql` with NULL for each parameter, if there is one."""
    text_zone: str | None = None
    """The session's time zone, if the text of a result needs PostgreSQL's rules for it."""
    binding: Binding | None = None
    """Set in PostgreSQL's dialect. `sql` then only names the query, and is not run."""


class QueryCompiler:
    """Belongs to one session.

    Args:
        get_views: Returns the views of the pinned snapshot, or else the latest.
        load_published_views: Returns once the gateway has loaded the published views of a scope.
    """

    def __init__(
        self,
        context: ReaderContext,
        login: Login,
        settings: SessionSettings,
        front_end: FrontEnd,
        cancellation: Cancellation,
        get_views: Callable[[], ViewStates],
        load_published_views: Callable[[SnapshotScope], object],
    ) -> None:
        self._context = context
        self._login = login
        self._settings = settings
        self._front_end = front_end
        self._cancellation = cancellation
        self._get_views = get_views
        self._load_published_views = load_published_views
        self._catalog = context.database.system_catalog
        self._parser = context.database.open_parser()

    def analyze_query(self, query: Query) -> Analysis | None:
        """Return PostgreSQL's analysis of `query`, or None if it has DuckDB's meaning."""
        if self._settings.dialect == "postgres":
            return self._analyze_with_views(query)
        if duckdb_dialect.mentions_catalog(query.tokens):
            with suppress(SqlError):
                if not (analysis := self._run_analysis(query)).relations:
                    return analysis
        return None

    def infer_parameter_types(self, query: Query) -> list[PgType]:
        if analysis := self.analyze_query(query):
            return analysis.parameter_types
        oids = query.parameters.type_oids
        if all(oid in pg_types.TYPES_BY_OID for oid in oids):
            return [pg_types.TYPES_BY_OID[oid] for oid in oids]
        with suppress(SqlError):
            return self._run_analysis(query).parameter_types
        written_types = duckdb_dialect.read_parameter_types(query.tokens)
        return [
            pg_types.TYPES_BY_OID.get(oid) or written_types.get(index, pg_types.TEXT)
            for index, oid in enumerate(oids)
        ]

    def compile_query(self, query: Query) -> DuckDbQuery | Analysis:
        """Return the analysis of a query that PostgreSQL must run."""
        if duckdb_query := self._bind_known_shape(query):
            return duckdb_query
        analysis = self.analyze_query(query)
        return analysis if analysis and not analysis.relations else self.build_duckdb_query(query, analysis)

    def build_duckdb_query(self, query: Query, analysis: Analysis | None) -> DuckDbQuery:
        types = analysis.parameter_types if analysis else self.infer_parameter_types(query)
        texts = self._front_end.format_parameters(query.parameters, types)
        with self._hold_slot(query), self._cancellation.allow_interrupt(lambda: None):
            if not analysis:
                return self._check_query(query, texts, types)
            shape = self._build_shape(query, analysis)
            slot_texts = shape.read_slots(query.tokens, self._load_zone_rules()) if shape.slots else ()
            assert slot_texts is not None
            return self._translate_query(shape, texts + slot_texts)

    def _bind_known_shape(self, query: Query) -> DuckDbQuery | None:
        """Like `build_duckdb_query`, without an analysis. Return None unless an earlier one applies."""
        if not (
            self._can_share_shape(query) and (catalog := self._front_end.find_catalog(self._list_relations()))
        ):
            return None
        if not (shape := self._build_shape_key(query, catalog).find_shape()):
            return None
        if (slot_texts := shape.read_slots(query.tokens, self._load_zone_rules())) is None:
            return None
        texts = self._front_end.format_parameters(query.parameters, shape.analysis.parameter_types)
        with self._hold_slot(query), self._cancellation.allow_interrupt(lambda: None):
            return self._translate_query(shape, texts + slot_texts)

    def _can_share_shape(self, query: Query) -> bool:
        return (
            self._context.shortcuts.caches_shapes
            and self._settings.dialect == "postgres"
            and any(token.text.lower() == "where" for token in query.tokens)
            and query.literal_settings in (None, self._settings.get_analysis_values())
        )

    def _build_shape_key(self, query: Query, catalog: Catalog) -> ShapeKey:
        settings = self._settings.get_analysis_values().values()
        scope = (catalog, self._login.user_name, query.parameters.type_oids, *settings)
        return ShapeKey(self._context.translation_cache, scope, query.tokens)

    def _build_shape(self, query: Query, analysis: Analysis) -> QueryShape:
        cache = self._context.translation_cache
        if shape := cache.get(analysis):
            return shape
        _refuse_session_functions(analysis)
        tree = convert_tree(analysis.tree_text, analysis.sql, analysis.catalog)
        # The analysis has another text if a word such as 'today' has been replaced by its value.
        if self._can_share_shape(query) and analysis.sql == join_tokens(query.tokens):
            key = self._build_shape_key(query, analysis.catalog)
            return key.add_shape(analysis, tree, self._load_zone_rules())
        cache.put(analysis, shape := QueryShape(analysis, tree), 2 * len(analysis.tree_text))
        return shape

    def _load_zone_rules(self) -> ZoneRules | None:
        zone = self._settings.get_value("timezone")
        return None if is_utc(zone) else load_rules(zone, self._front_end.fetch_rows)

    def _check_query(self, query: Query, texts: Sequence[str | None], types: Sequence[PgType]) -> DuckDbQuery:
        sql = duckdb_dialect.build_query_text(
            query.tokens, list(map(duckdb_dialect.build_literal, texts, types))
        )
        views = self._get_views()
        references = check_query(self._parser, sql, views, self._catalog, is_client_text=True)
        for name in references.view_names:
            self._check_access(name)
        nulls = [duckdb_dialect.build_literal(None, pg_type) for pg_type in types]
        description_sql = duckdb_dialect.build_query_text(query.tokens, nulls) if nulls else None
        view_columns = tuple(
            (name, table.view.columns if (table := views[name].table) else ())
            for name in sorted(references.view_names)
        )
        sql, references.numeric_indexes = self._apply_source_types(sql, view_columns)
        description_sql = description_sql and self._apply_source_types(description_sql, view_columns).sql
        if references.has_computed_path or references.needs_size_guard:
            names_outputs = not references.column_names
            try:
                sql, description_sql = (
                    guard_paths(sql, names_outputs),
                    description_sql and guard_paths(description_sql, names_outputs),
                )
            except duckdb.SerializationException:  # DuckDB formats no tree of more than 256 levels.
                if references.has_computed_path:
                    raise SqlError(SqlState.STATEMENT_TOO_COMPLEX, "the query is nested too deeply") from None
        return DuckDbQuery(sql, references, view_columns=view_columns, description_sql=description_sql)

    def _apply_source_types(
        self, sql: str, view_columns: tuple[tuple[str, tuple[Column, ...]], ...]
    ) -> TypedQuery:
        cache, key = self._context.translation_cache, (TypedQuery, sql, view_columns)
        if query := cache.get(key):
            return query
        tables: dict[tuple[str, ...], Sequence[Column]] = {
            (STATUS_SCHEMA, name): columns for name, columns in self._catalog.status_columns.items()
        }
        for name, columns in filter(all, view_columns):  # A view that is not loaded yet has no columns.
            tables[name.lower(),] = tables[VIEW_SCHEMA, name.lower()] = columns
        try:
            query = apply_source_types(sql, tables)
        except SqlError as error:
            if error.state == SqlState.FEATURE_NOT_SUPPORTED:
                self._raise_unknown_name(sql)
            raise
        cache.put(key, query, len(sql) + len(query.sql))
        return query

    def _raise_unknown_name(self, sql: str) -> None:
        """Raise DuckDB's own error for a misspelled name. Its other errors may be due to stored text."""
        try:
            with translate_query_errors(), self._context.database.open_query_cursor() as cursor:
                cursor.sql(sql)
        except SqlError as error:
            if error.state.startswith("427"):
                raise

    def close(self) -> None:
        self._parser.close()

    def _hold_slot(self, query: Query) -> AbstractContextManager[None]:
        is_large = len(query.tokens) > _LARGE_QUERY_TOKEN_COUNT
        return self._context.translation_queue.hold_slot(self._cancellation) if is_large else nullcontext()

    def _run_analysis(self, query: Query) -> Analysis:
        relations = self._list_relations()
        with self._hold_slot(query):
            sql, type_oids = join_tokens(query.tokens), query.parameters.type_oids
            return self._front_end.analyze_query(relations, sql, type_oids, query.literal_settings)

    def _list_relations(self) -> list[Relation]:
        relations = [Relation(STATUS_SCHEMA, *table) for table in self._catalog.status_columns.items()]
        # Views that are newer than a pinned snapshot stay declared, so that their OIDs do not change.
        columns = {
            name: state.table.view.columns
            for views in (self._context.database.get_latest_views(), self._get_views())
            for name, state in views.items()
            if state.table and self._login.can_read(name)
        }
        saved = list_saved_relations(self._context.definitions, self._login.view_names)
        relations += [item for item in saved if item.name not in columns]
        return relations + [Relation(VIEW_SCHEMA, name, columns[name]) for name in sorted(columns)]

    def _analyze_with_views(self, query: Query) -> Analysis:
        """Analyze `query`, and give the reason why a view is not declared."""
        loaded_names = set()
        while True:
            try:
                return self._run_analysis(query)
            except SqlError as error:
                if error.state in (SqlState.SYNTAX_ERROR, SqlState.UNDEFINED_FUNCTION):
                    error.hint = f"{error.hint or ''} {_DIALECT_HINT}".lstrip()
                if not (match := _MISSING_VIEW_PATTERN.fullmatch(error.message)) or match[1] in loaded_names:
                    raise
                name, views = match[1], self._get_views()
                if name not in views:
                    similar = [
                        other for other in views if fold_case(other) == name and self._login.can_read(other)
                    ]
                    hint = (
                        f'write "{similar[0]}", with the quotes'
                        if similar
                        else "crossfeed.views lists the views"
                    )
                    error.hint = error.hint or hint
                    raise
            self._check_access(name)
            self._load_published_views(SnapshotScope(frozenset([name])))
            if state := status.select_readable(self._get_views(), self._login).get(name):
                status.check_view_published(state)
                if state.table and len(state.table.view.columns) > MAX_TABLE_COLUMN_COUNT:
                    message = f"view {name} has more than the {MAX_TABLE_COLUMN_COUNT:,} columns of a table"
                    raise SqlError(SqlState.TOO_MANY_COLUMNS, message, "SET crossfeed.dialect = 'duckdb'")
            loaded_names.add(name)

    def _check_access(self, view_name: str) -> None:
        if not self._login.can_read(view_name):
            raise SqlError(SqlState.INSUFFICIENT_PRIVILEGE, f"permission denied for view {view_name}")

    def build_plan(
        self, query: DuckDbQuery, placement: Placement, declined: frozenset[Decision]
    ) -> QueryPlan:
        """With a `query` in PostgreSQL's dialect, this is a `PlanBuilder`."""
        assert query.binding
        shape, parameters, options, plan, key_lookup = query.binding
        if (placement, declined) == (options.placement, options.declined) and not key_lookup:
            return plan
        context = self._build_context(shape, parameters)
        return self._get_typed_plan(
            shape, context, options._replace(placement=placement, declined=declined)
        ).bind_conditions(context)[0]

    def _translate_query(self, shape: QueryShape, parameters: tuple[str | None, ...]) -> DuckDbQuery:
        """A shape is specific to its user, settings and views, so it is a sufficient cache key."""
        cache, analysis, nodes = self._context.translation_cache, shape.analysis, self._context.query_nodes
        # The query node of an only shard runs most plans whole.
        placement: Placement = "several shards" if nodes and not nodes.has_one_shard() else "local"
        options = PlanOptions(placement, pushes_down=self._context.shortcuts.pushes_down)
        if cached_query := cache.get((shape, parameters, options)):
            return cached_query
        if cached_query := cache.get((KeyLookup, shape, options)):
            return cached_query._replace(binding=cached_query.binding._replace(parameters=parameters))
        context = self._build_context(shape, parameters)
        typed_plan = self._get_typed_plan(shape, context, options)
        is_reusable = typed_plan.volatility is Volatility.IMMUTABLE and not typed_plan.parameter_indexes
        has_program = is_reusable and self._context.shortcuts.reuses_key_programs and not nodes
        key: Hashable
        if key_lookup := typed_plan.key_lookup if has_program else None:
            plan, volatility, key = typed_plan.plan, typed_plan.volatility, (KeyLookup, shape, options)
        else:
            (plan, volatility), key = typed_plan.bind_conditions(context), (shape, parameters, options)
        references = list_references(analysis)
        # The result cache's key has the bound plan.
        references.is_deterministic &= volatility < Volatility.VOLATILE and not key_lookup
        view_columns = [
            (name, columns) for schema, name, columns in analysis.relations.values() if schema == VIEW_SCHEMA
        ]
        sql, binding = (
            "\0".join([analysis.sql, *filter(None, parameters)]),
            Binding(shape, parameters, options, plan, key_lookup),
        )
        query = DuckDbQuery(sql, references, analysis.columns, view_columns, binding=binding)
        if any(map(has_instants, shape.query.root.types)) and context.has_other_rules(context.time_zone):
            query = query._replace(text_zone=context.time_zone)
        if volatility is Volatility.IMMUTABLE:
            cache.put(key, query, 4 * len(sql) + len(plan.sql) + len(analysis.tree_text))
        return query

    def _build_context(self, shape: QueryShape, parameters: tuple[str | None, ...]) -> TranslationContext:
        relations = shape.analysis.relations
        return TranslationContext(
            {oid: Table(relation.sql_name, relation.columns) for oid, relation in relations.items()},
            self._front_end.fetch_rows,
            self._settings.get_analysis_values(),
            self._front_end.begin_transaction(),
            parameters,
        )

    def _get_typed_plan(
        self, shape: QueryShape, context: TranslationContext, options: PlanOptions
    ) -> TypedPlan:
        cache, analysis, key = self._context.translation_cache, shape.analysis, (shape, options)

        def build_key(indexes: Sequence[int]) -> Hashable:
            return key, tuple((index, context.parameters[index]) for index in indexes)

        # The first plan of a shape shows which parameters its plans depend on.
        if plan := cache.get(build_key(cache.get(key) or ())):
            return plan
        view_names = {
            oid: item.name for oid, item in analysis.relations.items() if item.schema == VIEW_SCHEMA
        }
        plan = plan_query(shape.query, context, view_names, options)
        if plan.volatility is Volatility.IMMUTABLE:
            byte_count = 2 * (len(analysis.tree_text) + len(plan.plan.sql))
            byte_count += sum(len(context.parameters[index] or "") for index in plan.parameter_indexes)
            cache.put(key, plan.parameter_indexes, 0, replaces=True)
            cache.put(build_key(plan.parameter_indexes), plan, byte_count)
        return plan


def list_references(analysis: Analysis) -> QueryReferences:
    relations = analysis.relations.values()
    status_names = {relation.name for relation in relations if relation.schema == STATUS_SCHEMA}
    return QueryReferences(
        view_names={relation.name for relation in relations if relation.schema == VIEW_SCHEMA},
        reads_status=bool(status_names),
        reads_egress="egress" in status_names,
        is_deterministic=not status_names,
    )


def _refuse_session_functions(analysis: Analysis) -> None:
    for oid in set(_FUNCTION_OID_PATTERN.findall(analysis.tree_text)):
        if (name := analysis.catalog.get_function(int(oid)).name) in ("set_config", "wait_for"):
            raise SqlError(SqlState.FEATURE_NOT_SUPPORTED, f"{name} must be a statement of its own")
