"""Replicates the writer's objects to a node's reader processes. It does no I/O.

A *root* is a named value, such as a view's state. It is pickled, except for the `SharedObject`s and arrays in
it. Each of those has a *key*, is sent once, and has one *replica* in each reader. So an update costs only
what is new in it, and identity means the same in all processes. Large buffers are sent as ranges of the
shared heap.

Invariant: every reader has a replica of each object that a root refers to. An object that no root refers to
is *retired*. The writer keeps it until each reader has freed its replica or has ended, so memory is never
reused under a reader, however long that is paused. Shared objects must not form a cycle.
"""

import io
import itertools
import pickle
import threading
import weakref
from collections import deque
from collections.abc import Callable, Hashable, Iterable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, ClassVar, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from crossfeed.serving.shared_memory import (
    MIN_SHARED_BYTES,
    MemoryRange,
    SharedMapping,
    get_shared_heap,
    share_buffer,
)

ResultT = TypeVar("ResultT")
FunctionT = TypeVar("FunctionT", bound=Callable[..., Any])

SHORT_CALLS: set[Callable[..., Any]] = set()


class SharedObject:
    """An object that keeps its identity in readers. A change of it must be followed by `republish`."""

    def __getstate__(self) -> Any:
        """Another thread may add a cached property while the attributes are being pickled."""
        return vars(self).copy()


class UsageCounter(SharedObject):
    """Readers count uses in their replicas, and periodically add them to the original."""

    def take_usage(self) -> Any:
        """Return the uses since the last call, as a false value if there were none."""
        raise NotImplementedError

    def add_usage(self, usage: Any) -> None:
        raise NotImplementedError


_SHARED_TYPES = (SharedObject, np.ndarray, pa.Array)
_Definition = bytes | tuple[int, int]
"""A pickled object, or the offset and size of a range of the shared heap."""
_WriterCall = Callable[[int, Callable[..., Any], tuple[Any, ...]], Any]


class Update(NamedTuple):
    """`definitions` has the new and the changed objects by key. A root of None is removed."""

    definitions: dict[int, _Definition]
    roots: dict[Hashable, bytes | None]

    def add_later_update(self, update: "Update") -> None:
        """Applying the result decodes only what the later roots refer to."""
        self.definitions.update(update.definitions)
        self.roots.update(update.roots)


@dataclass(slots=True)
class _Entry:
    value: Any
    definition: _Definition
    child_keys: list[int]
    reader_mask: int
    reference_count: int = 0


@dataclass
class Subscription:
    """A set of readers is a mask with one bit for each. `mask` is 0 once the reader has ended."""

    mask: int


class _Pickler(pickle.Pickler):
    def __init__(self, file: io.BytesIO, find_key: Callable[[Any], int | None]) -> None:
        super().__init__(file, 5)
        self.persistent_id = find_key  # type: ignore[method-assign]


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: bytes, load_key: Callable[[int], Any]) -> None:
        super().__init__(io.BytesIO(data))
        self.persistent_load = load_key  # type: ignore[method-assign]


class Publisher:
    """The writer's side. Thread-safe.

    `send_update` gets a mask of readers, and must deliver the updates in the order of its calls.
    """

    active: ClassVar["Publisher | None"] = None

    def __init__(self, send_update: Callable[[int, Update], None]) -> None:
        self._send_update = send_update
        self._lock = threading.Lock()
        self._reader_mask = 0
        self._new_keys = itertools.count()
        self._entries: dict[int, _Entry] = {}
        self._keys_by_id: dict[int, int] = {}  # Of the objects that are not retired.
        self._roots: dict[Hashable, tuple[bytes, list[int]]] = {}

    def add_reader(self, index: int, send_state: Callable[[Update], None]) -> Subscription:
        """`send_state` gets the reader's first update, in order with the calls of `send_update`."""
        with self._lock:
            self._reader_mask |= 1 << index
            definitions = {}
            for key, entry in self._entries.items():
                if entry.reference_count:
                    entry.reader_mask |= 1 << index
                    definitions[key] = entry.definition
            send_state(Update(definitions, {name: data for name, (data, _) in self._roots.items()}))
        return Subscription(1 << index)

    def remove_reader(self, reader: Subscription) -> None:
        """The reader's process must have ended."""
        with self._lock:
            self._reader_mask &= ~reader.mask
            ended, reader.mask, keys = Subscription(reader.mask), 0, list(self._entries)
        self.release_keys(ended, keys)

    def set_roots(self, values: Mapping[Any, Any]) -> None:
        """Readers see all of the changes at once. A value of None removes its root."""
        with self._lock:
            update, old_keys = Update({}, dict.fromkeys(values)), []
            for name, value in values.items():
                old_keys += self._roots.pop(name, (b"", []))[1]
                if value is not None:
                    self._roots[name] = self._encode_value(value, update, self._reader_mask)
                    update.roots[name] = self._roots[name][0]
            self._send_update(self._reader_mask, update)
            self._remove_references(old_keys)

    def send_value(
        self, reader: Subscription, value: Any, send_update: Callable[[Update], ResultT]
    ) -> ResultT:
        """Give one reader `value`, as the root None of an update for `Subscriber.load_value`."""
        with self._lock:
            update = Update({}, {})
            update.roots[None], keys = self._encode_value(value, update, reader.mask)
            result = send_update(update)
            self._remove_references(keys)
            return result

    def republish(self, value: SharedObject) -> None:
        with self._lock:
            if (key := self._keys_by_id.get(id(value))) is not None:
                entry, update = self._entries[key], Update({}, {})
                old_keys = entry.child_keys
                entry.definition, entry.child_keys = self._encode_value(
                    value, update, self._reader_mask, value
                )
                update.definitions[key] = entry.definition
                self._send_update(self._reader_mask, update)
                self._remove_references(old_keys)

    def get_original(self, key: int) -> Any:
        """Return the object of a key that some reader has not released."""
        return self._entries[key].value

    def release_keys(self, reader: Subscription, keys: Iterable[int]) -> None:
        freed_entries = []  # Their destructors run after the lock is released.
        with self._lock:
            for key in keys:
                if entry := self._entries.get(key):
                    entry.reader_mask &= ~reader.mask
                    if not (entry.reader_mask or entry.reference_count):
                        freed_entries.append(self._entries.pop(key))

    def _encode_value(
        self, value: Any, update: Update, reader_mask: int, defined: Any = None
    ) -> tuple[bytes, list[int]]:
        """Return the pickle and the keys in it, which each get a reference. `defined` is pickled in full."""
        keys: list[int] = []

        def find_key(item: Any) -> int | None:
            if (key := self._keys_by_id.get(id(item))) is None or item is defined:
                if type(item) is pickle.PickleBuffer and item.raw().nbytes >= MIN_SHARED_BYTES:
                    data = share_buffer(item)
                    offset = get_shared_heap().find_offset(data)
                    assert offset is not None
                    entry = _Entry(data, (offset, len(data)), [], reader_mask)
                elif isinstance(item, _SHARED_TYPES) and item is not defined:
                    entry = _Entry(item, *self._encode_value(item, update, reader_mask, item), reader_mask)
                else:
                    return None
                self._keys_by_id[id(entry.value)] = key = next(self._new_keys)
                self._entries[key], update.definitions[key] = entry, entry.definition
            self._entries[key].reference_count += 1
            keys.append(key)
            return key

        _Pickler(file := io.BytesIO(), find_key).dump(value)
        return file.getvalue(), keys

    def _remove_references(self, keys: list[int]) -> None:
        for key in keys:
            entry = self._entries[key]
            entry.reference_count -= 1
            if not entry.reference_count:
                del self._keys_by_id[id(entry.value)]
                self._remove_references(entry.child_keys)
                if not entry.reader_mask:
                    del self._entries[key]


class _Replica(weakref.ref[Any]):
    """`children` stay alive for as long as the replica, whether or not it refers to them."""

    __slots__ = ("children", "key", "value_id")
    children: list[Any]
    key: int
    value_id: int


class Subscriber:
    """A reader's side. One thread applies the updates.

    `call_writer` blocks, and returns `function(original, *arguments)` for a key, a function and arguments.
    `notify_writer` only starts that call.
    """

    active: ClassVar["Subscriber | None"] = None

    def __init__(
        self, heap: SharedMapping, call_writer: _WriterCall, notify_writer: _WriterCall | None = None
    ) -> None:
        self.call_writer, self.notify_writer = call_writer, notify_writer or call_writer
        self._heap = heap
        self._replicas: dict[int, _Replica] = {}
        self._counters: dict[int, _Replica] = {}
        self._keys_by_id: dict[int, int] = {}
        self._root_children: dict[Hashable, list[Any]] = {}
        self._released_keys: deque[int] = deque()

    def apply_update(self, update: Update) -> dict[Hashable, Any]:
        """Return the roots that have changed."""
        old_children = []  # A root of merged updates may refer to what another object has dropped.
        for key in [key for key in update.definitions if key in self._replicas]:
            replica, definition = self._replicas[key], update.definitions[key]
            assert isinstance(definition, bytes)
            changed, children = self._decode_value(definition, update)
            vars(replica()).update(vars(changed))
            old_children.append(replica.children)
            replica.children = children
        decoded = {
            name: self._decode_value(data, update) if data else (None, [])
            for name, data in update.roots.items()
        }
        for name, (value, children) in decoded.items():
            self._root_children[name] = children
            if value is None:
                del self._root_children[name]
        self._released_keys += [key for key in update.definitions if key not in self._replicas]
        return {name: value for name, (value, _) in decoded.items()}

    def load_value(self, update: Update) -> Any:
        return self._decode_value(update.roots[None] or b"", update)[0]

    def find_key(self, value: SharedObject) -> int | None:
        return self._keys_by_id.get(id(value))

    def take_released_keys(self) -> list[int]:
        return [self._released_keys.popleft() for _ in range(len(self._released_keys))]

    def take_usages(self) -> dict[int, Any]:
        """The result must reach the writer before the next result of `take_released_keys`."""
        counters = ((key, replica()) for key, replica in self._counters.copy().items())
        return {key: usage for key, counter in counters if counter and (usage := counter.take_usage())}

    def _decode_value(self, data: bytes, update: Update) -> tuple[Any, list[Any]]:
        children = []

        def load_key(key: int) -> Any:
            value = replica() if (replica := self._replicas.get(key)) else self._create_replica(key, update)
            children.append(value)
            return np.asarray(value) if type(value) is MemoryRange else value

        return _Unpickler(data, load_key).load(), children

    def _create_replica(self, key: int, update: Update) -> Any:
        if isinstance(definition := update.definitions[key], bytes):
            value, children = self._decode_value(definition, update)
        else:
            value, children = MemoryRange(self._heap.address + definition[0], definition[1]), []
        self._replicas[key] = replica = _Replica(value, self._release_replica)
        replica.key, replica.value_id, replica.children = key, id(value), children
        self._keys_by_id[id(value)] = key
        if isinstance(value, UsageCounter):
            self._counters[key] = replica
        return value

    def _release_replica(self, replica: _Replica) -> None:
        del self._replicas[replica.key], self._keys_by_id[replica.value_id]
        self._counters.pop(replica.key, None)
        self._released_keys.append(replica.key)


def republish(value: SharedObject) -> None:
    """Send the current attributes of `value` to the readers that have it."""
    if Publisher.active:
        Publisher.active.republish(value)


def mark_short_call(function: FunctionT) -> FunctionT:
    """Let the writer run `function` in its event loop. A thread's handovers of the GIL would cost more."""
    SHORT_CALLS.add(function)
    return function


def call_owner(value: SharedObject, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
    """Return `function(value, *arguments)`. For a replica, a writer's thread calls it on the original."""
    if (subscriber := Subscriber.active) and (key := subscriber.find_key(value)) is not None:
        return subscriber.call_writer(key, function, arguments)
    return function(value, *arguments)


def notify_owner(value: SharedObject, function: Callable[..., None], *arguments: Any) -> None:
    """Like `call_owner`, but a replica's process does not wait for the call, and learns of no error."""
    if (subscriber := Subscriber.active) and (key := subscriber.find_key(value)) is not None:
        subscriber.notify_writer(key, function, arguments)
    else:
        function(value, *arguments)


def wait_for_owner(value: SharedObject, function: Callable[..., Future[ResultT]], *arguments: Any) -> ResultT:
    """Like `call_owner`, and return the result of the future. No thread of the writer waits for it."""
    result: Any = call_owner(value, function, *arguments)
    return result.result() if isinstance(result, Future) else result
