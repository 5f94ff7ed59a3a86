"""DuckDB's evaluation of a predicate, as the reference for what a connector must return."""

import duckdb
import msgspec

from crossfeed.model.predicates import Comparison


def with_predicate(table, *clauses):
    """Return `table` with a predicate. A clause is a `Comparison` or a tuple of them."""
    predicate = tuple(clause if isinstance(clause, tuple) else (clause,) for clause in clauses)
    return msgspec.structs.replace(table, predicate=predicate)


def select_passing_rows(table, rows):
    types = {column.name: column.type for column in table.columns}
    clauses, parameters = ["true"], []
    for clause in table.predicate:
        conditions = []
        for comparison in clause:
            sql_type = types[comparison.column]
            operand = f'"{comparison.column}"::{sql_type}' + f" % {comparison.modulus}" * bool(
                comparison.modulus
            )
            constants = ", ".join([f"?::{sql_type}"] * len(comparison.values))
            conditions.append(f"{operand} {comparison.operator} {constants and f'({constants})'}")
            parameters += comparison.values
        clauses.append(f"({' OR '.join(conditions)})")
    with duckdb.default_connection().cursor() as cursor:
        cursor.register("input_rows", rows)
        mask = cursor.sql(f"SELECT {' AND '.join(clauses)} FROM input_rows", params=parameters)
        return rows.filter(mask.to_arrow_table()[0])


def list_comparisons(column, texts):
    """Return comparisons of `column` with each of the constants `texts`, by every operator."""
    operators = ["IN", "NOT IN", "<", "<=", ">", ">="]
    return [
        *(Comparison(column, operator) for operator in ("IS NULL", "IS NOT NULL")),
        *(Comparison(column, operator, tuple(texts[:2])) for operator in operators[:2]),
        *(Comparison(column, operator, (text,)) for text in texts for operator in operators),
    ]
