"""What two readings of the catalog show about the DDL between them. These functions send no query."""

from collections.abc import Iterator

from crossfeed.sources.postgres.schema.catalog import (
    Catalog,
    CatalogColumn,
    CatalogRelation,
    CatalogTable,
)
from crossfeed.sources.postgres.values.types import find_enum_type


def may_have_reverted_change(old: CatalogTable, new: CatalogTable) -> bool:
    """Return whether the table may have had another name, or a child before ANALYZE reset its flag."""
    is_replaced = new.root.kind == "r" and old.root.xmin not in (0, new.root.xmin)
    return is_replaced or old.name_xmins not in ((), new.name_xmins)


def is_childless_with_new_file(old: CatalogTable, new: CatalogTable) -> bool:
    """Return whether the change looks like TRUNCATE of a table without children."""
    has_subclass = old.root.has_subclass or new.root.has_subclass
    return old.name_xmins == new.name_xmins and old.root.file_node != new.root.file_node and not has_subclass


def find_kept_oids(old: CatalogTable, new: CatalogTable) -> set[int]:
    """Return the relations that have been linked to the root without interruption."""
    old_links = {relation.oid: relation.link_xmin for relation in old.relations}
    linked = [relation for relation in new.relations if old_links.get(relation.oid) == relation.link_xmin]
    kept_oids = {new.root.oid}
    while children := {relation.oid for relation in linked if relation.parent_oid in kept_oids} - kept_oids:
        kept_oids |= children
    return kept_oids


def list_rewritten_relations(old: CatalogTable, new: CatalogTable) -> list[CatalogRelation]:
    previous = {relation.oid: relation for relation in old.relations}
    kept_oids = find_kept_oids(old, new)
    return [
        item
        for item in new.relations
        if item.oid in kept_oids and _may_be_rewritten(previous[item.oid], item)
    ]


def find_table_gaps(old: CatalogTable, new: CatalogTable, column_names: list[str]) -> Iterator[str]:
    """Yield a description of each change that may have affected the columns, but not their decoding."""
    for name in column_names if list_rewritten_relations(old, new) else ():
        if _may_be_retyped(old.columns[name], new.columns[name]):
            yield f"column {name!r} was altered and the table rewritten, as by ALTER COLUMN TYPE ... USING"
    previous = {relation.oid: old.get_key_index_oids(relation) for relation in (old.root, *old.children)}
    kept = (relation for relation in (new.root, *new.children) if relation.oid in previous)
    if old.key and any(
        previous[relation.oid].isdisjoint(new.get_key_index_oids(relation)) for relation in kept
    ):
        yield "its key was dropped and created again, so it may have had duplicates"


def list_redefinitions(old: Catalog, new: Catalog, table_name: str, column_names: list[str]) -> Iterator[str]:
    """Describe each change to how a table is decoded or published. Only the first is meaningful."""
    old_table, new_table = old.tables[table_name], new.tables.get(table_name)
    if new_table is None or new_table.root.oid != old_table.root.oid:
        yield "it was dropped or renamed" + (", and another table has its name" if new_table else "")
        return
    if (
        not new_table.membership
        or old.get_filter(table_name).first_oid != new.get_filter(table_name).first_oid
    ):
        yield "it was removed from its publication"
    if new_table.children and not old_table.children:
        yield f"{new_table.children[0].name} now inherits from it"
    if old_table.children and not new_table.children:
        yield "its last inheritance child has left it"
    old_memberships = {child.oid: child.membership.oid for child in old_table.children if child.membership}
    for child in new_table.children:
        if not new_table.can_identify_rows(child):
            yield f"its child {child.name} lacks its key"
        if child.oid in old_memberships and old_memberships[child.oid] != (
            child.membership and child.membership.oid
        ):
            yield f"its child {child.name} was removed from its publication"
    for relation in new_table.filtered_descendants:
        kind = "child" if new_table.children else "partition"
        yield f"its {kind} {relation.name} is published with a row filter or a column list"
    for relation in new_table.leaves:
        if relation.kind != "r" or relation.persistence != "p":
            yield f"{relation.name} is unlogged or foreign"
        if not (old_table.key or new_table.can_identify_rows(relation)):
            yield f"the replica identity of {relation.name} is not FULL"
    for name in column_names:
        old_column, column = old_table.columns[name], new_table.columns.get(name)
        if column is None or column.number != old_column.number:
            yield f"column {name!r} was dropped or renamed" + (
                ", and another column has its name" if column else ""
            )
        elif new.resolve_column_type(column) != old.resolve_column_type(old_column):
            yield f"column {name!r} changed from {old_column.type_name} to {column.type_name}"
        elif leaves := new_table.list_generating_leaves(name):
            yield f"column {name!r} is generated in {leaves[0].name}"
        elif old_enum := find_enum_type(old_column.type_oid, old.types):
            new_enum = find_enum_type(column.type_oid, new.types)
            for oid, xmin in old_enum.enum_xmins.items():
                if new_enum is None or new_enum.enum_xmins.get(oid) != xmin:
                    yield f"enum value {old_enum.enum_labels[oid]!r} of column {name!r} was renamed"
    if set(new_table.key) != set(old_table.key):
        yield f"its key changed from ({', '.join(old_table.key)}) to ({', '.join(new_table.key)})"
    for relation in new_table.leaves:
        if not relation.is_publishable:
            yield f"the replica identity of {relation.name} has changed, so publishing would fail its updates"


def _may_be_rewritten(old: CatalogRelation, new: CatalogRelation) -> bool:
    """ALTER TABLE's rewrite replaces the TOAST table. VACUUM FULL, CLUSTER and TRUNCATE keep its OID."""
    return old.file_node != new.file_node and not (old.toast_oid and old.toast_oid == new.toast_oid)


def _may_be_retyped(old: CatalogColumn, new: CatalogColumn) -> bool:
    """ALTER COLUMN TYPE updates the column's row, even for the same type, and recreates its default."""
    return old.xmin != new.xmin and not (old.default_oid and old.default_oid == new.default_oid)
