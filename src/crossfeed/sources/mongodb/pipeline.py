"""The aggregation pipeline that filters and projects change events in the server.

Every output event has the resume token `_id` and the cluster time `t`. A row event also has the table's
index `c`, the document's `_id` as `k`, and at most one of these; with none, it is a delete:

- `d`: the whole document's needed fields.
- `u`: for each assigned or removed `PathNode`, its index in `CollectionLayout.nodes` and its new value.
- `x`: the event does not determine the new values.

Any other event has its description in `e`.

An update is a list of disjoint paths that it assigns, removes or truncates. A column's value therefore
changes only if the list has its path or an ancestor, which gives the new value, or a descendant. A value
with descendants fits only a JSON column, so only those need `x`. The exception is a field whose name
contains a dot: its path reads like a nested one, `disambiguatedPaths` reports it, and it also gives `x`.
"""

from collections.abc import Sequence
from typing import Any

from crossfeed.sources.mongodb.layout import CollectionLayout, PathNode
from crossfeed.sources.mongodb.raw_bson import is_array_index

Expression = Any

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
    description = {
        "operation": "$operationType",
        "namespace": "$ns",
        "target": "$to",
        "uuid": "$collectionUUID",
        "view_on": "$operationDescription.viewOn",
        "timeseries": "$operationDescription.timeseries",
    }
    branches = [
        {
            "case": {"$eq": ["$ns.coll", {"$literal": layout.table.name}]},
            "then": _build_row_event(layout, header | {"c": index, "k": "$documentKey._id"}),
        }
        for index, layout in enumerate(layouts)
    ]
    is_row_event = {"$in": ["$operationType", ["update", "insert", "delete", "replace"]]}
    event = {"$cond": [is_row_event, {"$switch": {"branches": branches}}, header | {"e": description}]}
    return [{"$match": {"$or": is_captured}}, {"$replaceWith": event}, {"$match": {"u": {"$ne": {}}}}]


def _build_row_event(layout: CollectionLayout, header: dict[str, Any]) -> Expression:
    complete = header | {"d": _select_children("$fullDocument", layout.root)}
    assignments = {str(index): _build_assignment(node) for index, node in enumerate(layout.nodes)}
    undetermined = {"$cond": [_is_document("$fullDocument"), complete, header | {"x": True}]}
    update = {"$cond": [_is_undetermined(layout), undetermined, header | {"u": assignments}]}
    branches = [
        {"case": {"$eq": ["$operationType", "update"]}, "then": update},
        {"case": {"$eq": ["$operationType", "delete"]}, "then": header},
    ]
    return {"$switch": {"branches": branches, "default": complete}}


def _build_assignment(node: PathNode) -> Expression:
    """Return the node's new value: null if the update removes it, missing if it does not name it."""
    is_removed: Expression = {"$in": [node.path, _REMOVED]}
    parent_path, _, name = node.path.rpartition(".")
    if is_array_index(name):
        is_cut = [{"$eq": ["$$this.field", parent_path]}, {"$lte": ["$$this.newSize", float(name)]}]
        is_removed = {"$or": [is_removed, _build_any(_TRUNCATED, {"$and": is_cut})]}
    value = {"$getField": {"field": node.path, "input": _UPDATED}}
    return {"$cond": [is_removed, None, _select_needed(value, node)]}


def _is_undetermined(layout: CollectionLayout) -> Expression:
    has_dotted_name = [
        {"$in": ["$$this.k", [node.path for node in layout.nodes]]},
        {"$ne": [{"$size": "$$this.v"}, {"$size": {"$split": ["$$this.k", "."]}}]},
    ]
    conditions = [
        _build_any({"$objectToArray": {"$ifNull": [_DISAMBIGUATED, {}]}}, {"$and": has_dotted_name})
    ]
    if layout.json_paths:
        changed_paths = [
            {"$map": {"input": {"$objectToArray": _UPDATED}, "in": "$$this.k"}},
            _REMOVED,
            {"$map": {"input": _TRUNCATED, "in": {"$concat": ["$$this.field", "."]}}},
        ]
        is_below = [{"$eq": [{"$indexOfBytes": ["$$this", f"{path}."]}, 0]} for path in layout.json_paths]
        conditions.append(_build_any({"$concatArrays": changed_paths}, {"$or": is_below}))
    return {"$or": conditions}


def _select_needed(value: Expression, node: PathNode) -> Expression:
    """Return `value`, the value of `node`, without the embedded fields that no column reads."""
    if node.columns:
        return value
    selection = {"$cond": [_is_document("$$value"), _select_children("$$value", node), "$$value"]}
    return {"$let": {"vars": {"value": value}, "in": selection}}


def _select_children(document: str, node: PathNode) -> Expression:
    return {name: _select_needed(f"{document}.{name}", child) for name, child in node.children.items()}


def _is_document(value: Expression) -> Expression:
    return {"$eq": [{"$type": value}, "object"]}


def _build_any(array: Expression, condition: Expression) -> Expression:
    return {"$anyElementTrue": [{"$map": {"input": array, "in": condition}}]}
