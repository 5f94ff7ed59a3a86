"""Detection of DDL that changes the text of `regclass` and the other types that store an object's OID.

Which objects a column refers to is known only from a scan. So the names of all objects of that kind are
summarized in a digest, and renaming or dropping any of them counts. New objects have higher OIDs, and do not.
"""

from collections.abc import Mapping

import msgspec

from crossfeed.sources.postgres.client.connection import Connection
from crossfeed.sources.postgres.values.types import FIRST_USER_OID, CatalogType, iterate_members

_USER_OBJECT = f"oid >= {FIRST_USER_OID}"
_IS_TEMPORARY = "::regnamespace::text ~ '^pg_(toast_)?temp_'"
_OBJECTS = {
    "regclass": f"pg_class WHERE {_USER_OBJECT} AND relpersistence <> 't' "
    "AND relnamespace <> 'pg_toast'::regnamespace",
    "regcollation": f"pg_collation WHERE {_USER_OBJECT} AND NOT collnamespace{_IS_TEMPORARY}",
    "regconfig": f"pg_ts_config WHERE NOT cfgnamespace{_IS_TEMPORARY}",
    "regdictionary": f"pg_ts_dict WHERE NOT dictnamespace{_IS_TEMPORARY}",
    "regnamespace": f"pg_namespace WHERE NOT oid{_IS_TEMPORARY}",
    "regoper": f"pg_operator WHERE {_USER_OBJECT} AND NOT oprnamespace{_IS_TEMPORARY}",
    "regoperator": f"pg_operator WHERE {_USER_OBJECT} AND NOT oprnamespace{_IS_TEMPORARY}",
    "regproc": f"pg_proc WHERE {_USER_OBJECT} AND NOT pronamespace{_IS_TEMPORARY}",
    "regprocedure": f"pg_proc WHERE {_USER_OBJECT} AND NOT pronamespace{_IS_TEMPORARY}",
    "regrole": "pg_roles",
    "regtype": f"pg_type WHERE {_USER_OBJECT} AND NOT typnamespace{_IS_TEMPORARY}",
}
_NAMES_QUERY = """
SELECT coalesce(max(oid), 0), md5(coalesce(string_agg(name, ',' ORDER BY oid), '')),
    md5(coalesce(string_agg(name, ',' ORDER BY oid) FILTER (WHERE oid <= %s), ''))
FROM (SELECT oid::int8, oid || ' ' || oid::{type_name} FROM {objects}) AS objects(oid, name)
"""
# Most names include that of a schema. Only a superuser can read pg_authid, but its writers keep their locks.
_MODIFYING_XIDS_QUERY = (
    "SELECT xmax::text::int8 FROM pg_namespace UNION SELECT xmax::text::int8 FROM {objects}"
)
_ROLE_XIDS_QUERY = """
WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
SELECT transactionid::text::int8 FROM locks WHERE locktype = 'transactionid' AND virtualtransaction IN (
    SELECT virtualtransaction FROM locks WHERE relation = 'pg_authid'::regclass AND mode = 'RowExclusiveLock')
"""


class ObjectNames(msgspec.Struct, frozen=True):
    """The `digest` of the names of all objects of one kind, whose highest OID is `max_oid`."""

    max_oid: int
    digest: str


def find_name_types(type_oid: int, types: Mapping[int, CatalogType]) -> set[str]:
    """Return the OID alias types whose names are part of the text of the type `type_oid`."""
    names = {item.name for item in iterate_members(type_oid, types) if item.oid < FIRST_USER_OID}
    return {"regrole" if name == "aclitem" else name for name in names} & _OBJECTS.keys()


def fetch_modifying_xids(connection: Connection, type_name: str) -> list[int]:
    """Return 32-bit xids that include each open transaction which has modified an object of `type_name`."""
    is_role = type_name == "regrole"
    statement = _ROLE_XIDS_QUERY if is_role else _MODIFYING_XIDS_QUERY.format(objects=_OBJECTS[type_name])
    return [xid for (xid,) in connection.query(statement)]


def fetch_object_names(
    connection: Connection, type_name: str, previous: ObjectNames | None
) -> tuple[ObjectNames, bool]:
    """Return the names for `type_name`, and whether an object in `previous` has lost its name."""
    [(max_oid, digest, common_digest)] = connection.query(
        _NAMES_QUERY.format(type_name=type_name, objects=_OBJECTS[type_name]),
        [previous.max_oid if previous else 0],
    )
    return ObjectNames(max_oid, digest), previous is not None and common_digest != previous.digest
