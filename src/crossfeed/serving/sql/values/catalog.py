"""The types, functions and operators that an analyzed query names by OID."""

from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass
from enum import IntEnum

from crossfeed.serving.wire.pg_types import TYPES_BY_OID, PgType

RunQuery = Callable[[str], Sequence[Sequence[str | None]]]
"""Runs one statement in PostgreSQL and returns its rows in text format. Raises `SqlError`."""


class Volatility(IntEnum):
    """As in PostgreSQL. A stable result may depend on the session and on the transaction's start time."""

    IMMUTABLE = 0
    STABLE = 1
    VOLATILE = 2


@dataclass(frozen=True)
class EnumType(PgType):
    labels: tuple[str, ...] = ()


@dataclass(frozen=True)
class CompositeType(PgType):
    fields: tuple[tuple[str, PgType], ...] = ()


@dataclass(frozen=True, eq=False)
class Function:
    """A row of `pg_proc`.

    Attributes:
        signature: The name and the declared argument types' `typname`, such as `round(numeric,int4)`.
        qualified_name: How SQL calls the function, with quotes where needed.
        defaults: The index, the type and the SQL of each argument that has a default.
        output_types: The types of the OUT parameters.
    """

    name: str
    schema: str
    signature: str
    qualified_name: str
    volatility: Volatility
    is_strict: bool
    returns_set: bool
    defaults: tuple[tuple[int, PgType, str], ...] = ()
    output_types: tuple[PgType, ...] = ()


@dataclass(frozen=True, eq=False)
class Operator:
    name: str
    function: Function


class Catalog:
    """Caches catalog rows of one PostgreSQL database. Threads may share it if they may share `run_query`."""

    def __init__(self, run_query: RunQuery) -> None:
        self._run_query = run_query
        self._types = dict(TYPES_BY_OID)
        self._functions: dict[int, Function] = {}
        self._operators: dict[int, Operator] = {}
        self._oids: dict[str, int] = {}
        self.folded_constants: dict[Hashable, str] = {}

    def get_type(self, oid: int) -> PgType:
        if oid not in self._types:
            self._types.setdefault(oid, self._read_type(oid))
        return self._types[oid]

    def get_function(self, oid: int) -> Function:
        if oid not in self._functions:
            [row] = self._read_rows(f"""
                SELECT proname, nspname,
                    (SELECT string_agg(typname, ',' ORDER BY position)
                     FROM unnest(proargtypes) WITH ORDINALITY a(oid, position) JOIN pg_type USING (oid)),
                    format('%I.%I', nspname, proname), provolatile, proisstrict, proretset
                FROM pg_proc p JOIN pg_namespace n ON n.oid = pronamespace WHERE p.oid = {oid}
            """)
            name, schema, arguments, qualified_name, volatility, is_strict, returns_set = row
            parameters = self._read_parameters(oid)
            function = Function(
                name,
                schema,
                f"{name}({arguments})",
                qualified_name,
                Volatility("isv".index(volatility)),
                is_strict == "t",
                returns_set == "t",
                tuple((index, pg_type, sql) for index, (pg_type, _, sql) in enumerate(parameters) if sql),
                tuple(pg_type for pg_type, mode, _ in parameters if mode in ("o", "b", "t")),
            )
            self._functions.setdefault(oid, function)
        return self._functions[oid]

    def get_operator(self, oid: int) -> Operator:
        if oid not in self._operators:
            [(name, code)] = self._read_rows(
                f"SELECT oprname, oprcode::oid FROM pg_operator WHERE oid = {oid}"
            )
            self._operators.setdefault(oid, Operator(name, self.get_function(int(code))))
        return self._operators[oid]

    def get_equality_operator(self, comparison_oid: int) -> Operator:
        """Return `=` for the argument types of the operator `comparison_oid`."""
        return self.get_operator(
            self._find_oid(f"""
            SELECT e.oid FROM pg_operator e JOIN pg_operator o USING (oprleft, oprright)
            WHERE e.oprname = '=' AND o.oid = {comparison_oid}
        """)
        )

    def find_cast_function(self, source: PgType, target: PgType) -> Function | None:
        oid = self._find_oid(
            f"SELECT castfunc FROM pg_cast WHERE castsource = {source.oid} AND casttarget = {target.oid}"
        )
        return self.get_function(oid) if oid else None

    def find_array_type(self, element: PgType) -> PgType | None:
        oid = self._find_oid(f"SELECT typarray FROM pg_type WHERE oid = {element.oid}")
        return self.get_type(oid) if oid else None

    def _find_oid(self, sql: str) -> int:
        """Return the OID that `sql` selects, or 0."""
        if sql not in self._oids:
            self._oids[sql] = next((int(oid) for (oid,) in self._read_rows(sql)), 0)
        return self._oids[sql]

    def _read_parameters(self, function_oid: int) -> list[tuple[PgType, str, str]]:
        """Return the type, the mode and the default of each parameter."""
        rows = self._read_rows(f"""
            SELECT a.type_oid, proargmodes[number], pg_get_function_arg_default(oid, number::int)
            FROM pg_proc, unnest(coalesce(proallargtypes, proargtypes)) WITH ORDINALITY a(type_oid, number)
            WHERE oid = {function_oid} ORDER BY number
        """)
        return [(self.get_type(int(type_oid)), mode, default) for type_oid, mode, default in rows]

    def _read_type(self, oid: int) -> PgType:
        [(name, sql_name, length, category, element_oid)] = self._read_rows(f"""
            SELECT typname, format_type(oid, -1), typlen, typcategory,
                (SELECT e.oid FROM pg_type e WHERE e.typarray = t.oid)
            FROM pg_type t WHERE oid = {oid}
        """)
        if category == "E":
            rows = self._read_rows(
                f"SELECT enumlabel FROM pg_enum WHERE enumtypid = {oid} ORDER BY enumsortorder"
            )
            labels = tuple(label for (label,) in rows)
            return EnumType(oid, name, sql_name, int(length), category, "VARCHAR", labels=labels)
        if category == "C":
            rows = self._read_rows(f"""
                SELECT attname, atttypid FROM pg_attribute JOIN pg_type t ON typrelid = attrelid
                WHERE t.oid = {oid} AND attnum > 0 AND NOT attisdropped ORDER BY attnum
            """)
            fields = tuple((field_name, self.get_type(int(type_oid))) for field_name, type_oid in rows)
            return CompositeType(oid, name, sql_name, int(length), category, "VARCHAR", fields=fields)
        element = self.get_type(int(element_oid)) if element_oid else None
        duckdb_type = f"{element.duckdb_type}[]" if element else "VARCHAR"
        return PgType(oid, name, sql_name, int(length), category, duckdb_type, element)

    def _read_rows(self, sql: str) -> list[list[str]]:
        return [[value or "" for value in row] for row in self._run_query(sql)]
