"""The actions of a Delta commit file that determine its row changes."""

import msgspec


class DeletionVector(msgspec.Struct, frozen=True, rename="camel"):
    """The location of a bitmap of a data file's deleted row indexes."""

    storage_type: str
    path_or_inline_dv: str
    size_in_bytes: int
    offset: int | None = None
    cardinality: int = 0


class DataFile(msgspec.Struct, frozen=True, rename="camel"):
    """An `add`, `remove` or `cdc` action. `path` is a URI, and `partition_values` uses physical names."""

    path: str
    partition_values: dict[str, str | None] | None = None
    deletion_vector: DeletionVector | None = None
    data_change: bool = True


class _Action(msgspec.Struct):
    add: DataFile | None = None
    remove: DataFile | None = None
    cdc: DataFile | None = None


_ACTION_DECODER = msgspec.json.Decoder(_Action)


def parse_changed_files(commit: bytes) -> list[tuple[DataFile, int | None]]:
    """Return the files that hold the commit's row changes, each with the weight of its rows.

    The weight is None for a change data file, whose `_change_type` column gives it per row. As the
    protocol specifies, such files replace the commit's `add` and `remove` actions when there are any.
    """
    actions = _ACTION_DECODER.decode_lines(commit)
    if any(action.cdc for action in actions):
        return [(action.cdc, None) for action in actions if action.cdc]
    return [
        (file, weight)
        for action in actions
        for file, weight in ((action.remove, -1), (action.add, 1))
        if file and file.data_change
    ]
