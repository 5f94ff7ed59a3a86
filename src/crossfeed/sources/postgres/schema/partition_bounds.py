"""The primary keys that a partition can hold, as a predicate.

PostgreSQL requires a partitioned table's unique indexes to include its partition key. So a key alone
determines its partition, and a mirror needs no partition identifier in its rows.
"""

import itertools
import re
from collections.abc import Collection, Sequence

from crossfeed.model.predicates import Comparison, Operator, Predicate
from crossfeed.sources.postgres.client.names import TABLE_OID_COLUMN
from crossfeed.sources.postgres.schema.catalog import Catalog, CatalogRelation
from crossfeed.sources.postgres.values.predicates import CONSTANT_PATTERNS
from crossfeed.sources.postgres.values.types import INTEGER_FORMATS, TEXT_OID, VARCHAR_OID, find_base_type

_ORDERED_FORMATS = (*INTEGER_FORMATS, "bool", "date", "timestamp", "uuid")
_UNBOUNDED = ("MINVALUE", "MAXVALUE")
_LITERAL = re.compile(r"'(?:[^']|'')*'|(?:(?<=\()|(?<=, ))[^',)]+")


class _UnsupportedBoundError(Exception):
    """Only the server can evaluate a bound."""


def build_key_predicate(
    catalog: Catalog, table_name: str, oid: int, recent_oids: Collection[int]
) -> Predicate | None:
    """Return the predicate that accepts exactly the keys of the partition `oid`, or None if it is unknown.

    `recent_oids` are partitions whose addition the log has not passed. Before it, their keys may have
    belonged to a default partition.
    """
    table, predicate = catalog.tables[table_name], list[tuple[Comparison, ...]]()
    if not table.key:
        return None
    if table.children:
        return ((Comparison(TABLE_OID_COLUMN, "IN", (str(oid),)),),)
    path = table.list_path_to_root(oid)
    if path[-1].oid != table.root.oid:
        return None
    for relation, parent in itertools.pairwise(path):
        is_default = relation.bound == "DEFAULT"
        siblings = (item for item in table.relations if item.parent_oid == parent.oid)
        for item in siblings if is_default else [relation]:
            if item.oid in recent_oids:
                return None
            try:
                if item.bound != "DEFAULT":
                    predicate += _convert_bound(catalog, table_name, parent, item.bound, is_default)
            except _UnsupportedBoundError:
                return None
    return tuple(predicate) if all(predicate) else None


def _convert_bound(
    catalog: Catalog, table_name: str, parent: CatalogRelation, bound: str, is_negated: bool
) -> Predicate:
    names, literals = parent.partition_key, _LITERAL.findall(bound)
    is_list = bound.startswith("FOR VALUES IN")
    is_in_key = names and set(names) <= set(catalog.tables[table_name].key)
    if not is_in_key or not (is_list or bound.startswith("FOR VALUES FROM")):
        raise _UnsupportedBoundError

    def parse_literal(name: str, literal: str) -> str:
        column = catalog.tables[table_name].columns[name]
        value = literal[1:-1].replace("''", "'") if literal.startswith("'") else literal
        base_type = find_base_type(column.type_oid, catalog.types)
        wire_format = catalog.resolve_column_type(column).wire_format
        if wire_format in _ORDERED_FORMATS and re.fullmatch(CONSTANT_PATTERNS[wire_format], value, re.ASCII):
            return value
        is_text = base_type.oid in (TEXT_OID, VARCHAR_OID) or base_type.kind == "e"
        # The meaning of a backslash depends on standard_conforming_strings.
        if is_list and is_text and not column.collation and "\\" not in value:
            return value
        raise _UnsupportedBoundError

    if is_list:
        values = tuple(parse_literal(names[0], literal) for literal in literals if literal != "NULL")
        if not values:
            raise _UnsupportedBoundError
        return ((Comparison(names[0], "NOT IN" if is_negated else "IN", values),),)

    def compare_key(limit: Sequence[str], is_below: bool) -> Predicate:
        """Return `key < limit` or `key >= limit`, in lexicographic order."""
        pairs = [
            (n, (parse_literal(n, item),))
            for n, item in zip(names, limit, strict=True)
            if item not in _UNBOUNDED
        ]
        strict: Operator = "<" if is_below else ">"
        inclusive: Operator = "<=" if is_below else ">="
        inequalities = tuple(Comparison(name, strict, value) for name, value in pairs)
        clauses = tuple(
            (*inequalities[:index], Comparison(name, inclusive, value))
            for index, (name, value) in enumerate(pairs)
        )
        return clauses if is_below == ("MAXVALUE" in limit) else (*clauses[:-1], inequalities)

    lower = compare_key(literals[: len(names)], is_below=is_negated)
    upper = compare_key(literals[len(names) :], is_below=not is_negated)
    return tuple(left + right for left in lower for right in upper) if is_negated else lower + upper
