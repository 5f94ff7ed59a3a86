"""The effect of each replicated command on the table copies.

The stream carries only commands that succeeded. So a condition (NX, XX, IFEQ, FNX) held, and a key that a
command for one type wrote either had that type or did not exist. Scripts arrive as their effects, and expiry
and eviction as deletes.

A handler computes the new value where it can, and otherwise marks the key unknown. A command without a
handler marks every argument that matches a key pattern. If such a command declares no key arguments, or is
an unknown module's, it may have changed any key, so every table is scanned again.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from typing import Any

from crossfeed.sources.valkey.packed_values import pack_fields, unpack_fields
from crossfeed.sources.valkey.slot_imports import ImportedRanges, is_import_end, update_imports
from crossfeed.sources.valkey.stream import Command
from crossfeed.sources.valkey.table_copy import UNKNOWN, TableCopy, Value

Handler = Callable[[Command], None]

# These change no hash or string. They are listed because their arguments often include names of other keys.
_IGNORED_COMMANDS = b"""
    PING REPLCONF PUBLISH SPUBLISH SCRIPT FUNCTION
    LPUSH RPUSH LPUSHX RPUSHX LPOP RPOP LINSERT LSET LREM LTRIM LMOVE RPOPLPUSH SADD SREM SPOP SMOVE
    ZADD ZINCRBY ZREM ZPOPMIN ZPOPMAX ZREMRANGEBYSCORE ZREMRANGEBYRANK ZREMRANGEBYLEX GEOADD
    XADD XDEL XTRIM XACK XCLAIM XGROUP XSETID
"""


class Interpreter:
    """Applies commands to `tables`, which hold keys of `database`.

    Attributes:
        selected_database: The stream's current database. While it is None, every write marks its keys.
        is_in_transaction: Whether the last command is between MULTI and EXEC.
        imports: The slots that a cluster node is importing atomically.
        arrived_keys: The tables' keys that MIGRATE has brought. The caller clears it.
        has_ended_import: Whether an atomic import has ended. The caller clears it.
    """

    def __init__(
        self,
        tables: Sequence[TableCopy],
        database: int,
        selected_database: int | None,
        declares_keys: Callable[[bytes], bool],
    ) -> None:
        self.selected_database = selected_database
        self.is_in_transaction = False
        self.imports: ImportedRanges = {}
        self.arrived_keys: set[bytes] = set()
        self.has_ended_import = False
        self._tables = tables
        self._hash_tables = [table for table in tables if table.layout.is_hash]
        self._string_tables = [table for table in tables if not table.layout.is_hash]
        self._database = database
        self._declares_keys = declares_keys
        handlers: dict[bytes, Handler] = {
            _IGNORED_COMMANDS: _ignore_command,
            b"SELECT": self._select_database,
            b"MULTI EXEC": self._track_transaction,
            b"FLUSHDB FLUSHALL": self._flush_database,
            b"CLUSTER": self._track_import,
            b"SWAPDB": self._swap_databases,
            b"EVAL EVALSHA FCALL": self._scan_tables,
            b"DEL UNLINK": lambda command: self._delete_keys(command[1:]),
            b"SINTERSTORE SUNIONSTORE SDIFFSTORE ZINTERSTORE ZUNIONSTORE ZDIFFSTORE ZRANGESTORE": (
                lambda command: self._delete_keys(command[1:2])
            ),
            b"RENAME RENAMENX": self._rename_key,
            b"COPY": self._copy_key,
            b"MOVE": self._move_key,
            b"RESTORE-ASKING": self._import_key,
            b"PEXPIREAT PERSIST HPEXPIREAT HPERSIST": self._change_expiry,
            b"SET SETNX": lambda command: self._set_strings(command[1:3]),
            b"MSET MSETNX": lambda command: self._set_strings(command[1:]),
            b"MSETEX": lambda command: self._set_strings(command[2 : 2 + 2 * int(command[1])]),
            b"INCR DECR INCRBY DECRBY": self._increment_string,
            b"APPEND": self._append_string,
            b"SETRANGE": self._set_string_range,
            b"HSET HMSET HSETNX": self._set_fields,
            b"HSETEX": lambda command: self._set_fields(command[:2] + _get_field_arguments(command, 2)),
            b"HDEL": lambda command: self._delete_fields(command[1], command[2:]),
            b"HGETDEL": lambda command: self._delete_fields(command[1], _get_field_arguments(command, 1)),
            b"HINCRBY": self._increment_field,
        }
        self._handlers = {name: handler for names, handler in handlers.items() for name in names.split()}

    def apply(self, commands: Iterable[Command]) -> None:
        get_handler = self._handlers.get
        for command in commands:
            handler = get_handler(command[0]) or self._find_handler(command[0])
            (handler if self.selected_database is not None else self._weaken_handler(handler))(command)

    def may_change(self, command: Command, keys: Set[bytes]) -> bool:
        """Return false only if `command` changes none of `keys`."""
        keyless_handlers = (self._flush_database, self._swap_databases, self._scan_tables, self._track_import)
        return not keys.isdisjoint(command) or self._find_handler(command[0]) in keyless_handlers

    def _find_handler(self, name: bytes) -> Handler:
        name = name.upper()
        if name not in self._handlers:
            self._handlers[name] = self._mark_arguments if self._declares_keys(name) else self._scan_tables
        return self._handlers[name]

    def _weaken_handler(self, handler: Handler) -> Handler:
        """Return a handler that is right in whichever database the command ran."""
        if handler in (
            _ignore_command,
            self._select_database,
            self._track_transaction,
            self._swap_databases,
            self._track_import,
            self._import_key,
            self._change_expiry,
        ):
            return handler
        is_keyless = handler in (self._flush_database, self._scan_tables)
        return self._scan_tables if is_keyless else self._mark_arguments

    def _match_tables(self, tables: Sequence[TableCopy], key: bytes) -> Iterator[TableCopy]:
        """Return those `tables` that `key` of the selected database belongs to."""
        if self.selected_database == self._database:
            for table in tables:
                if table.match(key):
                    yield table

    def _mark_arguments(self, command: Command) -> None:
        # The selected database is not checked, because the command may write to another.
        for table in self._tables:
            table.unknown_keys.update(filter(table.match, command[1:]))

    def _scan_tables(self, command: Command) -> None:
        for table in self._tables:
            table.start_scan()

    def _select_database(self, command: Command) -> None:
        self.selected_database = int(command[1])

    def _track_transaction(self, command: Command) -> None:
        self.is_in_transaction = command[0].upper() == b"MULTI"

    def _track_import(self, command: Command) -> None:
        if command[1].upper() == b"SETSLOT":  # The stream has any deletes that follow from it.
            return
        is_migration_step = command[1:2] == [b"SYNCSLOTS"] and len(command) > 2
        if is_migration_step:
            self.imports = update_imports(self.imports, command)
        self.has_ended_import |= is_import_end(command)
        if is_import_end(command) or not is_migration_step:  # Until now, reads did not see the slots' keys.
            self._scan_tables(command)

    def _import_key(self, command: Command) -> None:
        """Without REPLACE the key did not exist. A copy that has it has missed an unlogged flush."""
        key, replaces = command[1], b"REPLACE" in map(bytes.upper, command[4:])
        if not replaces and any(isinstance(t.get(key), bytes) for t in self._match_tables(self._tables, key)):
            self._scan_tables(command)
        if any(table.match(key) for table in self._tables):
            self.arrived_keys.add(key)
        self._mark_arguments(command)

    def _flush_database(self, command: Command) -> None:
        if self.selected_database == self._database or command[0].upper() == b"FLUSHALL":
            for table in self._tables:
                table.clear()

    def _swap_databases(self, command: Command) -> None:
        if self._database in (int(command[1]), int(command[2])):
            self._scan_tables(command)

    def _delete_keys(self, keys: Sequence[bytes]) -> None:
        for key in keys:
            for table in self._match_tables(self._tables, key):
                table.set(key, None)

    def _rename_key(self, command: Command) -> None:
        self._transfer_value(command[1], command[2], self.selected_database, deletes_source=True)

    def _move_key(self, command: Command) -> None:
        self._transfer_value(command[1], command[1], int(command[2]), deletes_source=True)

    def _copy_key(self, command: Command) -> None:
        databases = [int(option) for option in command[3:] if option.isdigit()]
        database = databases[-1] if databases else self.selected_database
        self._transfer_value(command[1], command[2], database, deletes_source=False)

    def _transfer_value(
        self, source: bytes, target: bytes, database: int | None, *, deletes_source: bool
    ) -> None:
        for table in self._tables:
            value: Value = UNKNOWN
            if self.selected_database == self._database and table.match(source):
                # COPY omits hash fields that have expired but are not yet deleted, and no HDEL reports that.
                if deletes_source or not table.layout.is_hash:
                    value = table.get(source)
                if deletes_source:
                    table.set(source, None)
            if database == self._database and table.match(target):
                table.set(target, value)

    def _change_expiry(self, command: Command) -> None:
        key = command[1]
        for table in self._tables if self.selected_database in (None, self._database) else ():
            if not table.may_hide_expired or not table.match(key):
                continue
            # A known field is not read again: a Redis replica ignores an HPERSIST after the field's deadline.
            indexes = [table.field_indexes[name] for name in command[3:] if name in table.field_indexes]
            if table.get(key) is UNKNOWN or any(_load_fields(table, key)[index] is None for index in indexes):
                table.set(key, UNKNOWN)

    def _set_strings(self, keys_and_values: Sequence[bytes]) -> None:
        for index in range(0, len(keys_and_values), 2):
            key = keys_and_values[index]
            for table in self._match_tables(self._tables, key):
                table.set(key, None if table.layout.is_hash else keys_and_values[index + 1])

    def _update_string(self, key: bytes, compute_value: Callable[[bytes], Value]) -> None:
        for table in self._match_tables(self._string_tables, key):
            value = table.get(key)
            table.set(key, UNKNOWN if value is UNKNOWN else compute_value(value or b""))

    def _increment_string(self, command: Command) -> None:
        amount = int(command[2]) if len(command) > 2 else 1
        sign = -1 if command[0].upper().startswith(b"DECR") else 1
        self._update_string(command[1], lambda value: _add_integer(value, sign * amount))

    def _append_string(self, command: Command) -> None:
        self._update_string(command[1], lambda value: value + command[2])

    def _set_string_range(self, command: Command) -> None:
        start, part = int(command[2]), command[3]
        self._update_string(
            command[1], lambda value: value[:start].ljust(start, b"\0") + part + value[start + len(part) :]
        )

    def _set_fields(self, command: Command) -> None:
        key = command[1]
        for table in self._match_tables(self._hash_tables, key):
            if command[2::2] == table.field_names:
                table.set(key, pack_fields(command[3::2]))
                continue
            fields = _load_fields(table, key)
            for index in range(2, len(command), 2):
                if (field_index := table.field_indexes.get(command[index])) is not None:
                    fields[field_index] = command[index + 1]
            _store_fields(table, key, fields)

    def _increment_field(self, command: Command) -> None:
        _, key, name, amount = command
        for table in self._match_tables(self._hash_tables, key):
            fields = _load_fields(table, key)
            if (index := table.field_indexes.get(name)) is not None:
                value = fields[index]
                is_unknown = value is UNKNOWN or (value is None and table.may_hide_expired)
                fields[index] = UNKNOWN if is_unknown else _add_integer(value, int(amount))
            _store_fields(table, key, fields)

    def _delete_fields(self, key: bytes, names: Sequence[bytes]) -> None:
        for table in self._match_tables(self._hash_tables, key):
            fields = _load_fields(table, key)
            for name in names:
                if (index := table.field_indexes.get(name)) is not None:
                    fields[index] = None
            if fields.count(None) == len(fields):
                # The hash still exists only if it has a field that is not captured.
                table.set(key, UNKNOWN)
            else:
                _store_fields(table, key, fields)


def _ignore_command(command: Command) -> None:
    pass


def _load_fields(table: TableCopy, key: bytes) -> list[Any]:
    value = table.get(key)
    return unpack_fields(value) if isinstance(value, bytes) else [value] * len(table.field_indexes)


def _store_fields(table: TableCopy, key: bytes, fields: list[Any]) -> None:
    table.set(key, UNKNOWN if UNKNOWN in fields else pack_fields(fields))


def _add_integer(value: bytes | None, amount: int) -> Value:
    try:
        return b"%d" % (int(value or 0) + amount)
    except ValueError:
        return UNKNOWN


def _get_field_arguments(command: Command, arguments_per_field: int) -> list[bytes]:
    """Return the arguments that `FIELDS count` introduces."""
    index = next(index for index in range(2, len(command)) if command[index].upper() == b"FIELDS")
    return command[index + 2 : index + 2 + arguments_per_field * int(command[index + 1])]
