"""The aggregation pipeline that filters and projects change events in the server.

Every output event has the resume token `_id` and the cluster time `t`. A row event also has the table's
index `c`, the document's `_id` as `k`, and some of these; with none, it is a delete:

- `d`: the whole document's needed fields. If there is a `u` too, its values take precedence.
- `u`: for each assigned or removed `PathNode`, its index in `CollectionLayout.nodes` and its new value.
- `x`: the event does not determine the new values.

In a sharded cluster, `m` is the commit time of a cross-shard transaction, `s` has the shard key's fields
before the event, and `n` has them after an event that assigns one. `a` marks an event other than an insert
whose `s` is empty, which `direct_writes` must check.

Any other event has its description in `e`, and so has a row event whose shard key cannot be determined.

An update is a list of disjoint paths that it assigns, removes or truncates. A column's value therefore
changes only if the list has its path or an ancestor, which gives the new value, or a descendant. A value
with descendants fits only a JSON column, so only those need `x`. The exception is a field whose name
contains a dot: its path reads like a nested one, `disambiguatedPaths` reports it, and it also gives `x`.

A post-image gives the value of a JSON column whose descendants change. If a pipeline update moves a field,
the post-image can have that field twice: at its old index with the old value, and at its new index with the
new one. A path selects the first, so such an event also has `u`. In a JSON value, `raw_bson` keeps the last.
"""

from collections.abc import Sequence
from typing import Any

from bson.binary import UUID_SUBTYPE, Binary

from crossfeed.sources.mongodb.filters import Filter, build_filter
from crossfeed.sources.mongodb.layout import CollectionLayout, PathNode, ShardKey
from crossfeed.sources.mongodb.raw_bson import is_array_index, list_prefixes

Expression = Any

UNKNOWN_SHARD_KEY_OPERATION = "unknownShardKey"

_UPDATED = "$updateDescription.updatedFields"
_REMOVED = "$updateDescription.removedFields"
_TRUNCATED = "$updateDescription.truncatedArrays"
_DISAMBIGUATED = "$updateDescription.disambiguatedPaths"
_IGNORED_OPERATIONS = ["createIndexes", "dropIndexes", "modify"]


def build_pipeline(layouts: Sequence[CollectionLayout], database_name: str) -> list[dict[str, Any]]:
    """Return the stages that follow `$changeStream`."""
    names = [layout.table.name for layout in layouts]
    is_captured = [
        {"ns.coll": {"$in": names}, "operationType": {"$nin": _IGNORED_OPERATIONS}},
        {"operationType": "rename", "to.db": database_name, "to.coll": {"$in": names}},
    ]
    header = {"_id": "$_id", "t": "$clusterTime"}
    if layouts[0].shard_key:
        header["m"] = "$commitTimestamp"
    description = {
        "operation": "$operationType",
        "namespace": "$ns",
        "target": "$to",
        "uuid": "$collectionUUID",
        "view_on": "$operationDescription.viewOn",
        "capped": "$operationDescription.capped",
        "timeseries": "$operationDescription.timeseries",
    }
    branches = [
        {
            "case": {"$eq": ["$ns.coll", {"$literal": layout.table.name}]},
            "then": _build_table_event(layout, header, index),
        }
        for index, layout in enumerate(layouts)
    ]
    is_row_event = {"$in": ["$operationType", ["update", "insert", "delete", "replace"]]}
    event = {"$cond": [is_row_event, {"$switch": {"branches": branches}}, header | {"e": description}]}
    has_effect = [{"u": {"$ne": {}}}, *({name: {"$exists": True}} for name in "dna")]
    matches = [{"$or": is_captured}, *filter(None, map(_match_needed_inserts, layouts))]
    return [{"$match": {"$and": matches}}, {"$replaceWith": event}, {"$match": {"$or": has_effect}}]


def _match_needed_inserts(layout: CollectionLayout) -> Filter:
    """Drop inserts that fail the predicate. No other event shows that its document failed it before."""
    passes = build_filter(layout.table.predicate, layout.query_fields, False, "fullDocument.")
    is_other = [{"operationType": {"$ne": "insert"}}, {"ns.coll": {"$ne": layout.table.name}}]
    return passes and {"$or": [*is_other, passes]}


def _build_table_event(layout: CollectionLayout, header: dict[str, Any], table_index: int) -> Expression:
    row_header = header | {"c": table_index, "k": "$documentKey._id"}
    if layout.shard_key is None:
        return _build_row_event(layout, row_header)
    if layout.shard_key_paths:
        row_header |= _build_shard_keys(layout.shard_key_paths)
    unknown = header | {"e": {"operation": UNKNOWN_SHARD_KEY_OPERATION, "namespace": "$ns"}}
    return {"$cond": [_is_shard_key_unknown(layout.shard_key), unknown, _build_row_event(layout, row_header)]}


def _build_shard_keys(paths: Sequence[str]) -> dict[str, Expression]:
    old, updated, replaced, is_named = {}, {}, {}, []
    for index, path in enumerate(paths):
        value: Expression = {"$getField": {"field": path, "input": "$documentKey"}}
        old[str(index)] = value
        for prefix in list_prefixes(path):
            assigned = {"$getField": {"field": prefix, "input": _UPDATED}}
            is_assigned = {"$ne": [{"$type": assigned}, "missing"]}
            is_removed = {"$in": [prefix, _REMOVED]}
            new_value = {"$let": {"vars": {"value": assigned}, "in": f"$$value{path.removeprefix(prefix)}"}}
            value = {"$cond": [{"$or": [is_assigned, is_removed]}, new_value, value]}
            is_named += [is_assigned, is_removed]
        updated[str(index)], replaced[str(index)] = value, f"$fullDocument.{path}"
    branches = [
        {"case": _is_operation("update"), "then": {"$cond": [{"$or": is_named}, updated, "$$REMOVE"]}},
        {"case": _is_operation("replace"), "then": replaced},
    ]
    is_ambiguous = {"$and": [{"$not": _is_operation("insert")}, *map(_is_missing, old.values())]}
    return {
        "s": old,
        "n": {"$switch": {"branches": branches, "default": "$$REMOVE"}},
        "a": {"$cond": [is_ambiguous, True, "$$REMOVE"]},
    }


def _is_shard_key_unknown(shard_key: ShardKey) -> Expression:
    """Detect an event from another shard key than `shard_key`, and a write that does not give the key."""
    names = {"$map": {"input": {"$objectToArray": "$documentKey"}, "in": "$$this.k"}}
    conditions: list[Expression] = [
        {"$not": {"$setIsSubset": [names, ["_id", *shard_key.document_key_paths]]}}
    ]
    if shard_key.collection_uuid:
        conditions.append({"$ne": ["$collectionUUID", Binary(shard_key.collection_uuid, UUID_SUBTYPE)]})
    if shard_key.paths:
        prefixes = [prefix for path in shard_key.paths for prefix in list_prefixes(path)]
        is_undetermined = {"$or": [_has_dotted_name(prefixes), _changes_descendant(shard_key.paths)]}
        conditions.append({"$cond": [_is_operation("update"), is_undetermined, False]})
        is_direct_insert = [
            _is_operation("insert"),
            *(_is_missing({"$getField": {"field": p, "input": "$documentKey"}}) for p in shard_key.paths),
            {"$not": {"$and": [_is_missing(f"$fullDocument.{path}") for path in shard_key.paths]}},
        ]
        conditions.append({"$and": is_direct_insert})
    return {"$or": conditions}


def _build_row_event(layout: CollectionLayout, header: dict[str, Any]) -> Expression:
    complete = header | {"d": _select_children("$fullDocument", layout.root)}
    assignments = {str(index): _build_assignment(node) for index, node in enumerate(layout.nodes)}
    undetermined, assigned = header | {"x": True}, header | {"u": assignments}
    from_post_image = {"$cond": [_is_document("$fullDocument"), complete | assigned, undetermined]}
    update_branches = [
        {"case": _has_dotted_name([node.path for node in layout.nodes]), "then": undetermined},
        {"case": _changes_descendant(layout.json_paths), "then": from_post_image},
    ]
    update = {"$switch": {"branches": update_branches, "default": assigned}}
    branches = [
        {"case": _is_operation("update"), "then": update},
        {"case": _is_operation("delete"), "then": header},
    ]
    return {"$switch": {"branches": branches, "default": complete}}


def _build_assignment(node: PathNode) -> Expression:
    """Return the node's new value: null if the update removes it, missing if it does not name it."""
    is_removed: Expression = {"$in": [node.path, _REMOVED]}
    parent_path, _, name = node.path.rpartition(".")
    if parent_path and is_array_index(name):
        is_cut = [{"$eq": ["$$this.field", parent_path]}, {"$lte": ["$$this.newSize", float(name)]}]
        is_removed = {"$or": [is_removed, _build_any(_TRUNCATED, {"$and": is_cut})]}
    value = {"$getField": {"field": node.path, "input": _UPDATED}}
    return {"$cond": [is_removed, None, _select_needed(value, node)]}


def _has_dotted_name(paths: Sequence[str]) -> Expression:
    """Detect an update that only seems to name one of `paths`."""
    conditions = [
        {"$in": ["$$this.k", list(paths)]},
        {"$ne": [{"$size": "$$this.v"}, {"$size": {"$split": ["$$this.k", "."]}}]},
    ]
    return _build_any({"$objectToArray": {"$ifNull": [_DISAMBIGUATED, {}]}}, {"$and": conditions})


def _changes_descendant(paths: Sequence[str]) -> Expression:
    """Detect an update below one of `paths`."""
    if not paths:
        return False
    changed_paths = [
        {"$map": {"input": {"$objectToArray": _UPDATED}, "in": "$$this.k"}},
        _REMOVED,
        {"$map": {"input": _TRUNCATED, "in": {"$concat": ["$$this.field", "."]}}},
    ]
    is_below = [{"$eq": [{"$indexOfBytes": ["$$this", f"{path}."]}, 0]} for path in paths]
    return _build_any({"$concatArrays": changed_paths}, {"$or": is_below})


def _select_needed(value: Expression, node: PathNode) -> Expression:
    """Return `value`, the value of `node`, without the embedded fields that no column reads."""
    if node.columns:
        return value
    selection = {"$cond": [_is_document("$$value"), _select_children("$$value", node), "$$value"]}
    return {"$let": {"vars": {"value": value}, "in": selection}}


def _select_children(document: str, node: PathNode) -> Expression:
    return {name: _select_needed(f"{document}.{name}", child) for name, child in node.children.items()}


def _is_operation(name: str) -> Expression:
    return {"$eq": ["$operationType", name]}


def _is_missing(value: Expression) -> Expression:
    return {"$eq": [{"$type": value}, "missing"]}


def _is_document(value: Expression) -> Expression:
    return {"$eq": [{"$type": value}, "object"]}


def _build_any(array: Expression, condition: Expression) -> Expression:
    return {"$anyElementTrue": [{"$map": {"input": array, "in": condition}}]}
