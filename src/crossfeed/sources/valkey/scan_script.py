"""The read-only script that reads one page of a scan, and the format of its reply.

RESP frames every key and value with about 10 bytes, and a client parses each separately. The script instead
groups a page's keys by value, drops the pattern's prefix, and joins the rest into a few strings.
"""

import math
from dataclasses import dataclass
from itertools import chain, repeat
from typing import Any

import msgspec

from crossfeed.sources.reads import limit_chunk_row_count
from crossfeed.sources.valkey.connection import Request
from crossfeed.sources.valkey.packed_values import pack_fields
from crossfeed.sources.valkey.table_copy import Value
from crossfeed.sources.valkey.table_layout import TableLayout

# The script blocks the server for 3 to 5 microseconds per key, and copies each value several times.
_MAX_PAGE_KEY_COUNT = 1000
_MAX_PAGE_FIELD_COUNT = 2000
_MAX_PAGE_VALUE_BYTES = 256 << 10

_SCRIPT = """
local cursor, glob, key_count, key_type, suffix_pattern = unpack(ARGV, 1, 5)
local suffix_start, remaining_bytes = tonumber(ARGV[6]), tonumber(ARGV[7])
local field_count, is_hash = #ARGV - 7, key_type == 'hash'
local call, match, type, unpack, ARGV = redis.pcall, string.match, type, unpack, ARGV

-- Returns a separator byte and the strings joined by it, or the array if they contain every candidate.
local function join_strings(strings)
  local text = table.concat(strings)
  for code = 0, #strings > 0 and 3 or -1 do
    local separator = string.char(code)
    if not string.find(text, separator, 1, true) then return separator .. table.concat(strings, separator) end
  end
  return strings
end

-- Returns a string that identifies the captured values, and those as an array in which a missing field is
-- false. A single value stands for itself, since an array costs a microsecond. Returns nil after an error.
local function read_row(key)
  if field_count == 1 or not is_hash then
    local value
    if is_hash then value = call('HGET', key, ARGV[8]) else value = call('MGET', key)[1] end
    if type(value) == 'string' then return value end
  end
  if not is_hash then return nil end
  local row = field_count > 0 and call('HMGET', key, unpack(ARGV, 8)) or {}
  local length = row[1] and 1 or call('HLEN', key)
  if not row.err and type(length) == 'number' and length > 0 then return cmsgpack.pack(row), row end
end

local page = redis.call('SCAN', cursor, 'MATCH', glob, 'COUNT', key_count, 'TYPE', key_type)
local keys, groups, values, null_indexes, unread_keys = page[2], {}, {}, {}, {}
local groups_by_value, groups_by_row = {}, {}
for key_index = 1, #keys do
  local key, identity, row = keys[key_index], nil, nil
  local suffix = match(key, suffix_pattern, suffix_start)
  if suffix and remaining_bytes > 0 then identity, row = read_row(key) end
  if identity then
    remaining_bytes = remaining_bytes - #identity
    local groups_by_identity = row and groups_by_row or groups_by_value
    local group = groups_by_identity[identity]
    if group then
      group[#group + 1] = suffix
    else
      group, row = {suffix}, row or {identity}
      groups_by_identity[identity], groups[#groups + 1] = group, group
      for index = 1, #row do
        if not row[index] then null_indexes[#null_indexes + 1] = #values end
        values[#values + 1] = row[index] or ''
      end
    end
  elseif suffix then
    unread_keys[#unread_keys + 1] = key
  end
end
local suffixes, group_sizes, row_count = {}, {}, 0
for group_index, group in ipairs(groups) do
  for index = 1, #group do suffixes[row_count + index] = group[index] end
  group_sizes[group_index], row_count = #group, row_count + #group
end
local indexes = cmsgpack.pack({group_sizes, null_indexes})
return {page[1], join_strings(suffixes), join_strings(values), indexes, unread_keys}
"""


@dataclass(frozen=True)
class ScanPage:
    """The table's keys among those of one SCAN call.

    Attributes:
        next_cursor: None after the last page.
        unread_keys: Keys to read with plain commands, because the page was full or a command failed.
    """

    next_cursor: bytes | None
    values: dict[bytes, Value]
    unread_keys: list[bytes]

    def split_unread_keys(self) -> list[list[bytes]]:
        """Return groups whose replies are of bounded size, judging by the values that were read."""
        sizes = [len(value) for value in self.values.values() if isinstance(value, bytes)]
        key_count = limit_chunk_row_count(len(self.unread_keys), sum(sizes) / max(len(sizes), 1))
        return [
            self.unread_keys[start : start + key_count]
            for start in range(0, len(self.unread_keys), key_count)
        ]


def build_scan_request(layout: TableLayout, cursor: bytes) -> Request:
    pattern, key_type = layout.pattern, "hash" if layout.is_hash else "string"
    key_count = min(_MAX_PAGE_KEY_COUNT, math.ceil(_MAX_PAGE_FIELD_COUNT / max(len(layout.fields), 1)))
    scan_arguments = (cursor, pattern.glob, key_count, key_type)
    read_arguments = (pattern.lua_suffix_pattern, len(pattern.prefix) + 1, _MAX_PAGE_VALUE_BYTES)
    return ("EVAL_RO", _SCRIPT, 0, *scan_arguments, *read_arguments, *layout.fields)


def decode_scan_reply(layout: TableLayout, reply: list[Any]) -> ScanPage:
    cursor, joined_suffixes, joined_values, indexes, unread_keys = reply
    group_sizes, null_indexes = msgspec.msgpack.decode(indexes)
    group_values: list[Any] = _split_strings(joined_values)
    for index in null_indexes:
        group_values[index] = None
    if layout.is_hash:
        count = len(layout.fields)
        columns = [group_values[index::count] for index in range(count)]
        group_values = list(
            map(pack_fields, zip(*columns, strict=True) if count else [()] * len(group_sizes))
        )
    pattern = layout.pattern
    keys = _split_strings(joined_suffixes, pattern.prefix)
    values = dict(zip(keys, chain.from_iterable(map(repeat, group_values, group_sizes)), strict=True))
    if len(pattern.column_names) > 1:
        values = {key: value for key, value in values.items() if pattern.match(key)}
    return ScanPage(None if cursor == b"0" else cursor, values, list(filter(pattern.match, unread_keys)))


def _split_strings(joined: bytes | list[bytes], prefix: bytes = b"") -> list[bytes]:
    """Invert the script's `join_strings`, and prepend `prefix` to each string."""
    strings = joined if isinstance(joined, list) else joined[1:].split(joined[:1])
    return [prefix + string for string in strings] if prefix else strings
