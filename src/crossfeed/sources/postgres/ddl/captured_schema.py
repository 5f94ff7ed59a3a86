"""What a session stores about the captured tables' definitions."""

import msgspec

from crossfeed.sources.postgres.ddl.object_names import ObjectNames
from crossfeed.sources.postgres.schema.catalog import Catalog


class CapturedSchema(msgspec.Struct):
    """The last accepted catalog.

    Attributes:
        columns: The captured columns, by table name.
        empty_partitions: OIDs of partitions that were empty, and have had no row in the log since.
        altered_until: By table name, an LSN that follows the last change to a captured column's catalog row.
        added_until: By OID, an LSN that follows the addition of a partition, until a checkpoint passes it.
        object_names: By the name of each OID alias type, such as `regclass`, that a captured column has.
        rename_ranges: Exclusive bounds of the LSNs at which a table may have had another name, or a
            partition or child that no reading showed.
        truncation_ranges: Likewise, where a table with a new file may have had a child.
    """

    catalog: Catalog = Catalog()
    columns: dict[str, list[str]] = {}
    empty_partitions: set[int] = set()
    altered_until: dict[str, int] = {}
    added_until: dict[int, int] = {}
    object_names: dict[str, ObjectNames] = {}
    rename_ranges: list[tuple[int, int]] = []
    truncation_ranges: list[tuple[int, int]] = []
