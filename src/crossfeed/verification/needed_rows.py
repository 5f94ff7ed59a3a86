"""Which of a table's rows a mirror must hold, computed in DuckDB and not by the engine."""

from dataclasses import dataclass

import duckdb
from msgspec.structs import replace

from crossfeed.model.plan import Mirror, Plan
from crossfeed.model.predicates import accept_error_cells, format_predicate, list_predicate_columns
from crossfeed.model.schema import TableSchema
from crossfeed.verification.database import define_columns, insert_rows
from crossfeed.verification.version_copy import VersionCopy


@dataclass(frozen=True)
class NeededRows:
    """`condition` is SQL in which `c{i}` is the column of `table` with index i. It reads `column_names`.

    `predicate_condition` omits the semijoin. A stored row that satisfies it can join later, so it must exist.
    """

    table: TableSchema
    condition: str
    column_names: list[str]
    predicate_condition: str


def define_needed_rows(
    database: duckdb.DuckDBPyConnection, plan: Plan, mirror: Mirror, version: VersionCopy
) -> NeededRows:
    path = version.record.get_access_path(mirror)
    table = replace(mirror.table, predicate=() if path == "mirror" else mirror.predicate)
    names = {column.name: f"c{index}" for index, column in enumerate(table.columns)}
    predicate = accept_error_cells(table.predicate, names)
    condition = predicate_condition = format_predicate(predicate, names.__getitem__)
    column_names = list_predicate_columns(predicate)
    if path == "lookup" and (semijoin := mirror.semijoin):
        columns = plan.get_columns(semijoin.relation)
        other_names = {column.name: f"r{index}" for index, column in enumerate(columns)}
        database.execute(f"CREATE TABLE referrers ({', '.join(define_columns(columns, 'r'))})")
        insert_rows(database, "referrers", version.read_relation_rows(semijoin.relation))
        pairs = zip(semijoin.columns, semijoin.relation_columns, strict=True)
        conditions = [f"{names[own]} = {other_names[other]}" for own, other in pairs]
        conditions.append(format_predicate(semijoin.predicate, other_names.__getitem__))
        alternatives = [f"EXISTS (FROM referrers WHERE {' AND '.join(conditions)})"]
        if key_errors := accept_error_cells(mirror.build_key_error_predicate(), names):
            alternatives.append(format_predicate(key_errors, names.__getitem__))
        condition += f" AND ({' OR '.join(alternatives)})"
        column_names += semijoin.columns
    return NeededRows(table, condition, column_names, predicate_condition)
