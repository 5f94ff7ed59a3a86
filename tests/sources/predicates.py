"""DuckDB's evaluation of a predicate, as the reference for what a connector must return."""

import duckdb
import msgspec
import pyarrow as pa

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


def assert_predicates_keep_passing_rows(table, rows, column, read_rows, further_constants=()):
    """Compare `column` with each of its values. `read_rows(filtered_table)` must omit only rows that fail."""

    def get_keys(part):
        return {tuple(row.values()) for row in part.select(table.primary_key).to_pylist()}

    texts = rows[column].drop_null().unique().cast(pa.string()).to_pylist()
    comparisons = list_comparisons(column, [*texts, *further_constants])
    if pa.types.is_integer(rows[column].type):
        remainders = ["0", "1", "-1"][: 2 + pa.types.is_signed_integer(rows[column].type)]
        comparisons += [
            msgspec.structs.replace(item, modulus=3) for item in list_comparisons(column, remainders)
        ]
    omitted_count = 0
    for comparison in comparisons:
        filtered = with_predicate(table, comparison)
        found = read_rows(filtered)
        assert get_keys(select_passing_rows(filtered, rows)) <= get_keys(found), comparison
        omitted_count += rows.num_rows - found.num_rows
    assert omitted_count >= len(comparisons)
