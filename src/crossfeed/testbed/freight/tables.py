"""The four freight tables: their sizes, value distributions and mixes of changes.

A row is an integer key plus one 32-bit *code* per generated value. The load generator keeps and changes
only codes; `render_rows` turns them into the columns that the stores and the commit record hold.
"""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from crossfeed.model.errors import ConfigError

NULL_CODE = -1
LARGE_CUSTOMER_ID = 0
LARGE_CUSTOMER_SHARE = 0.3
MAX_INITIAL_ROW_COUNT = 2_000_000_000  # Leaves room for inserts below the limit of a 32-bit code.
TIER_NAMES = ("basic", "silver", "gold", "platinum")

_NULL_KEY_SHARE = 0.002
_UNMATCHED_KEY_FACTOR = 1.05  # Foreign keys reach past the last row of the table that they refer to.
ORDER_STATUSES = ("new", "paid", "ready", "packed", "shipped", "returned", "delivered")
_SHIPMENT_STATUSES = ("held", "moved", "loaded", "arrived")
_CITIES = ("São Paulo", "Zürich", "東京", "L'Aquila", *(f"City {index}" for index in range(496)))
_FIRST_ORDER_MICROSECONDS = 1_700_000_000_000_000
_ORDER_INTERVAL_MICROSECONDS = 100_003
_KEY_MULTIPLIER, _KEY_MASK = 2_654_435_761, 2**32 - 1  # An odd multiplier permutes the 32-bit integers.
_MAX_CODE = 2**31 - 1
_HEX_DIGITS = np.frombuffer(b"0123456789abcdef", np.uint8)

Operation = Literal["insert", "update", "delete", "change_key", "move"]


@dataclass(frozen=True)
class FreightSize:
    """Initial row counts. The defaults suit tests.

    Attributes:
        max_tiers: Limits the number of customers, which is otherwise a tenth of `orders`.
        large_customer_share: The share of orders that belong to the customer whose tier change fans out.
        history_days: The period over which the initial orders were created. By default there are 10 a second.
        has_shuffled_keys: Whether order ids are in a pseudorandom order, and not in the order of time.
    """

    orders: int = 5_000
    shipments: int = 1_500
    max_tiers: int = MAX_INITIAL_ROW_COUNT
    large_customer_share: float = LARGE_CUSTOMER_SHARE
    history_days: float | None = None
    has_shuffled_keys: bool = False

    def __post_init__(self) -> None:
        for name, row_count in (("orders", self.orders), ("shipments", self.shipments)):
            if not 1 <= row_count <= MAX_INITIAL_ROW_COUNT:
                raise ConfigError(f"{name} must be from 1 to {MAX_INITIAL_ROW_COUNT:,}, not {row_count}.")

    @property
    def tiers(self) -> int:
        return max(100, min(self.orders // 10, self.max_tiers))

    @property
    def rates(self) -> int:
        return min(2_000, max(50, self.shipments // 100))

    def get_row_count(self, table_name: str) -> int:
        return getattr(self, table_name)

    def get_order_id(self, index: int) -> int:
        """Return the id of the order that was created after `index` others."""
        return index * _KEY_MULTIPLIER & _KEY_MASK if self.has_shuffled_keys else index

    def get_order_time(self, index: int) -> datetime:
        """Return about when that order was created."""
        return datetime.fromtimestamp((_FIRST_ORDER_MICROSECONDS + index * self._order_interval) / 1e6, UTC)

    def map_orders(self, rows: pa.Table) -> pa.Table:
        """Apply `has_shuffled_keys` and `history_days` to the rendered rows of any table."""
        if self.has_shuffled_keys and (index := rows.schema.get_field_index("order_id")) >= 0:
            order_ids = pc.bit_wise_and(pc.multiply(rows[index], _KEY_MULTIPLIER), _KEY_MASK)
            rows = rows.set_column(index, "order_id", order_ids)
        if self.history_days and (index := rows.schema.get_field_index("created_at")) >= 0:
            ages = rows[index].cast(pa.int64()).to_numpy() - _FIRST_ORDER_MICROSECONDS
            times = _FIRST_ORDER_MICROSECONDS + ages // _ORDER_INTERVAL_MICROSECONDS * self._order_interval
            rows = rows.set_column(index, "created_at", pa.array(times, rows[index].type))
        return rows

    @property
    def _order_interval(self) -> int:
        """The microseconds between two orders."""
        if self.history_days:
            return int(self.history_days * 86_400e6 / self.orders)
        return _ORDER_INTERVAL_MICROSECONDS


@dataclass(frozen=True)
class ChangeKind:
    """One kind of change and its share of a table's changes. An update sets `columns`."""

    operation: Operation
    share: float
    columns: tuple[str, ...] = ()


class FreightTable(ABC):
    """A table's definition.

    Attributes:
        code_names: The column that each code determines.
        has_recency_skew: Whether changes prefer recent rows. Otherwise all rows are equally likely.
    """

    name: str
    source: str
    key_column: str
    code_names: tuple[str, ...]
    change_kinds: tuple[ChangeKind, ...]
    has_recency_skew = False

    @abstractmethod
    def generate_codes(
        self, random: np.random.Generator, size: FreightSize, order_ids: np.ndarray
    ) -> list[np.ndarray]:
        """Return an array per code, with one new row for each of `order_ids`, which shipments refer to."""

    @abstractmethod
    def _render_columns(self, keys: np.ndarray, codes: dict[str, np.ndarray]) -> dict[str, pa.Array]: ...

    def render_rows(self, keys: np.ndarray, codes: np.ndarray) -> pa.Table:
        """Return the rows for `keys` and the matrix `codes`, which has one row per key."""
        columns = dict(zip(self.code_names, np.ascontiguousarray(codes.T, np.int32), strict=True))
        return pa.table(self._render_columns(keys.astype(np.int64), columns))


class Orders(FreightTable):
    name, source, key_column = "orders", "erp", "order_id"
    code_names = (
        *("customer_id", "status", "amount", "currency", "weight_kg", "item_count"),
        *("is_express", "created_at", "due_date", "reference", "note"),
    )
    change_kinds = (
        ChangeKind("insert", 0.28),
        ChangeKind("update", 0.38, ("status", "amount")),
        ChangeKind("update", 0.24, ("status", "due_date", "note")),
        ChangeKind("update", 0.03, ("customer_id",)),
        ChangeKind("delete", 0.05),
        ChangeKind("change_key", 0.015),
        ChangeKind("move", 0.005),
    )
    has_recency_skew = True

    def generate_codes(
        self, random: np.random.Generator, size: FreightSize, order_ids: np.ndarray
    ) -> list[np.ndarray]:
        row_count = len(order_ids)
        customer_ids = 1 + _draw_foreign_keys(random, size.tiers, row_count)
        customer_ids[customer_ids == NULL_CODE + 1] = NULL_CODE
        customer_ids[random.random(row_count) < size.large_customer_share] = LARGE_CUSTOMER_ID
        limits = (len(ORDER_STATUSES), 10**6, 3, 500_000, 200, 2)
        return [
            customer_ids,
            *(random.integers(limit, size=row_count) for limit in limits),
            order_ids,
            *(random.integers(limit, size=row_count) for limit in (1_000, _MAX_CODE, _MAX_CODE)),
        ]

    def _render_columns(self, keys: np.ndarray, codes: dict[str, np.ndarray]) -> dict[str, pa.Array]:
        created_at = (
            _FIRST_ORDER_MICROSECONDS + codes["created_at"].astype(np.int64) * _ORDER_INTERVAL_MICROSECONDS
        )
        return {
            "order_id": pa.array(keys),
            "customer_id": _render_foreign_keys(codes["customer_id"]),
            "status": _render_choices(codes["status"], ORDER_STATUSES),
            "amount": _render_money(codes["amount"]),
            "currency": _render_choices(codes["currency"], ("EUR", "USD", "BRL")),
            "weight_kg": pa.array(codes["weight_kg"] / 100),
            "item_count": pa.array(codes["item_count"]),
            "is_express": pa.array(codes["is_express"] == 1),
            "created_at": pa.array(created_at, pa.timestamp("us", tz="UTC")),
            "due_date": pa.array(codes["due_date"] + 19_700, pa.date32()),
            "reference": _render_labels("PO-", codes["reference"]),
            "note": _render_labels(
                "Deliver on a working day and call the consignee before arrival, gate pass ", codes["note"]
            ),
        }


class Shipments(FreightTable):
    name, source, key_column = "shipments", "tms", "_id"
    code_names = ("order_id", "carrier_id", "city", "status", "scan_count")
    change_kinds = (
        ChangeKind("insert", 0.28),
        ChangeKind("update", 0.20, ("city", "status")),
        ChangeKind("update", 0.37, ("status", "scan_count")),
        ChangeKind("update", 0.06, ("carrier_id",)),
        ChangeKind("update", 0.03, ("order_id",)),
        ChangeKind("delete", 0.05),
        ChangeKind("change_key", 0.005),
        ChangeKind("move", 0.005),
    )
    has_recency_skew = True

    def generate_codes(
        self, random: np.random.Generator, size: FreightSize, order_ids: np.ndarray
    ) -> list[np.ndarray]:
        row_count = len(order_ids)
        return [
            np.where(random.random(row_count) < _NULL_KEY_SHARE, NULL_CODE, order_ids),
            _draw_foreign_keys(random, size.rates, row_count),
            _draw_zipf(random, len(_CITIES), row_count),
            random.integers(len(_SHIPMENT_STATUSES), size=row_count),
            random.integers(1_000, size=row_count),
        ]

    def _render_columns(self, keys: np.ndarray, codes: dict[str, np.ndarray]) -> dict[str, pa.Array]:
        return {
            "_id": _render_object_ids(keys),
            "order_id": _render_foreign_keys(codes["order_id"]),
            "carrier_id": _render_foreign_keys(codes["carrier_id"]),
            "city": _render_choices(codes["city"], _CITIES),
            "status": _render_choices(codes["status"], _SHIPMENT_STATUSES),
            "scan_count": pa.array(codes["scan_count"].astype(np.int64)),
        }


def _build_dimension_change_kinds(used_column: str, unused_column: str) -> tuple[ChangeKind, ...]:
    return (
        ChangeKind("update", 0.70, (used_column,)),
        ChangeKind("update", 0.10, (unused_column,)),
        ChangeKind("insert", 0.08),
        ChangeKind("delete", 0.07),
        ChangeKind("change_key", 0.01),
        ChangeKind("move", 0.04),
    )


class Tiers(FreightTable):
    name, source, key_column = "tiers", "crm", "customer_id"
    code_names = ("tier", "credit_limit")
    change_kinds = _build_dimension_change_kinds("tier", "credit_limit")

    def generate_codes(
        self, random: np.random.Generator, size: FreightSize, order_ids: np.ndarray
    ) -> list[np.ndarray]:
        return [random.integers(limit, size=len(order_ids)) for limit in (len(TIER_NAMES), 10**6)]

    def _render_columns(self, keys: np.ndarray, codes: dict[str, np.ndarray]) -> dict[str, pa.Array]:
        return {
            "customer_id": pa.array(keys),
            "tier": _render_choices(codes["tier"], TIER_NAMES),
            "credit_limit": pa.array(codes["credit_limit"].astype(np.int64)),
        }


class Rates(FreightTable):
    name, source, key_column = "rates", "warehouse", "carrier_id"
    code_names = ("rate", "contract")
    change_kinds = _build_dimension_change_kinds("rate", "contract")

    def generate_codes(
        self, random: np.random.Generator, size: FreightSize, order_ids: np.ndarray
    ) -> list[np.ndarray]:
        return [random.integers(limit, size=len(order_ids)) for limit in (10_000, 10**6)]

    def _render_columns(self, keys: np.ndarray, codes: dict[str, np.ndarray]) -> dict[str, pa.Array]:
        return {
            "carrier_id": pa.array(keys),
            "rate": _render_money(codes["rate"]),
            "contract": _render_labels("C-", codes["contract"]),
        }


ORDERS, SHIPMENTS, TIERS, RATES = Orders(), Shipments(), Tiers(), Rates()
TABLES: dict[str, FreightTable] = {table.name: table for table in (ORDERS, SHIPMENTS, TIERS, RATES)}


def _draw_zipf(random: np.random.Generator, value_count: int, row_count: int) -> np.ndarray:
    """Draw from `range(value_count)`, with probabilities close to Zipf's law with exponent 1."""
    return np.power(value_count + 1.0, random.random(row_count)).astype(np.int64) - 1


def _draw_foreign_keys(random: np.random.Generator, key_count: int, row_count: int) -> np.ndarray:
    keys = _draw_zipf(random, int(key_count * _UNMATCHED_KEY_FACTOR), row_count)
    return np.where(random.random(row_count) < _NULL_KEY_SHARE, NULL_CODE, keys)


def _render_foreign_keys(codes: np.ndarray) -> pa.Array:
    return pa.array(codes.astype(np.int64), mask=codes == NULL_CODE)


def _render_choices(codes: np.ndarray, choices: Sequence[str]) -> pa.Array:
    return pa.array(choices).take(codes)


def _render_labels(prefix: str, codes: np.ndarray) -> pa.Array:
    return pc.binary_join_element_wise(prefix, pa.array(codes).cast(pa.string()), "")


def _render_money(cents: np.ndarray) -> pa.Array:
    return pa.array(cents).cast(pa.decimal128(12, 0)).view(pa.decimal128(12, 2))


def _render_object_ids(keys: np.ndarray) -> pa.Array:
    """Return hexadecimal ObjectIds as one client makes them: seconds, a fixed random part and a counter."""
    digits = np.empty((len(keys), 24), np.uint8)
    digits[:, :8] = _HEX_DIGITS[((1_700_000_000 + keys // 100)[:, None] >> np.arange(28, -4, -4)) & 15]
    digits[:, 8:18] = np.frombuffer(b"5f3a9c07e1", np.uint8)
    digits[:, 18:] = _HEX_DIGITS[(keys[:, None] >> np.arange(20, -4, -4)) & 15]
    return pa.array(digits.view("S24").ravel(), pa.binary()).cast(pa.string())
