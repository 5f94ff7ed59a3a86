"""The `[sources.NAME]` sections."""

import zoneinfo
from typing import Annotated, Any, Literal, Self

import duckdb
from pydantic import AfterValidator, ByteSize, Field, PrivateAttr, model_validator

from crossfeed.config.base import Section
from crossfeed.model.types import normalize_type


def _parse_type(type_text: str) -> str:
    try:
        return normalize_type(type_text)
    except duckdb.Error:
        raise ValueError(f"{type_text!r} is not a DuckDB type, such as BIGINT or VARCHAR") from None


def _check_time_zone(name: str) -> str:
    if name == "localtime" or name not in zoneinfo.available_timezones():
        raise ValueError(f"{name!r} is not an IANA time zone, such as UTC or Asia/Tokyo")
    return name


SqlType = Annotated[str, AfterValidator(_parse_type)]


AccessMode = Literal["auto", "mirror", "lookup", "prefilter"]


class BaseSourceConfig(Section):
    """Settings of every type of source.

    Attributes:
        access: Overrides the cost model's choice of how the source's tables are read.
        max_mirror_bytes: The size above which a view's mirror of one table evicts rows that cannot join.
        max_log_delay: In seconds. The cost model relies on lookups only if they stay exact with the log
            this late.
    """

    urls: list[str] = Field(min_length=1, repr=False)
    max_queries_per_second: float | None = Field(default=None, gt=0)
    egress_cost_per_gb: float = Field(default=0.0, ge=0)
    backfill_parallelism: int = Field(default=4, ge=1, le=64)
    access: AccessMode = "auto"
    max_mirror_bytes: ByteSize | None = None
    max_log_delay: float = Field(default=900.0, gt=0)


class TableConfig(Section):
    """In the columns `null_on_error`, views read a value that does not fit as NULL, instead of waiting."""

    null_on_error: list[str] = []


class PostgresTableConfig(TableConfig):
    """`columns` has a DECIMAL type for each `numeric` column that should have a fixed scale."""

    columns: dict[str, SqlType] = {}


class PostgresConfig(BaseSourceConfig):
    """A PostgreSQL source.

    Attributes:
        filter_publication: Has the server omit unused columns and, where it can, unneeded rows from the log.
            That saves half or more of the bytes between the server and capture. It is off because it blocks
            migrations of used columns, and makes writes fail after a change of the replica identity. Turn it
            on if capture cannot run in the source's network (journal/decisions/postgres/log-filters.md).
        capture_is_local: Capture runs in the server's network, so the bytes between the two are not billed.
        catch_up_parallelism: The server processes that may decode a backlog at once. 0 always streams.
        allow_partitions_without_primary_key: Accepts a partitioned table whose only key is REPLICA IDENTITY
            USING INDEX. It is off because a new partition inherits no identity, so the publication fails its
            updates. Turn it on if the transaction that creates a partition always sets its identity
            (journal/bugs/postgres/partition-without-a-replica-identity.md).
    """

    type: Literal["postgres"]
    filter_publication: bool = False
    capture_is_local: bool = False
    catch_up_parallelism: int = Field(default=4, ge=0, le=16)
    allow_partitions_without_primary_key: bool = False
    tables: dict[str, PostgresTableConfig] = {}


class MySqlConfig(BaseSourceConfig):
    """A MySQL or MariaDB source.

    Attributes:
        compare_text_by_bytes: Has views ignore the collations of text columns. That allows every comparison
            and search, and saves a stage in joins on text. It is off because `'a' = 'A'` then differs from
            the source. Turn it on if a collation is refused
            (journal/decisions/mysql/types-and-collations.md).
    """

    type: Literal["mysql"]
    compare_text_by_bytes: bool = False
    tables: dict[str, TableConfig] = {}


class MongoColumnConfig(Section):
    """A document field. `path` is dotted, and defaults to the column's name."""

    type: SqlType
    path: str | None = None

    @model_validator(mode="before")
    @classmethod
    def expand_type_shorthand(cls, value: Any) -> Any:
        return {"type": value} if isinstance(value, str) else value


class MongoTableConfig(TableConfig):
    columns: dict[str, MongoColumnConfig] = {}


class MongoConfig(BaseSourceConfig):
    type: Literal["mongodb"]
    tables: dict[str, MongoTableConfig] = {}
    max_keys_per_query: int = Field(default=5_000, ge=1)
    max_key_bytes_per_query: ByteSize = Field(default=ByteSize(500_000), gt=0, le=15_000_000)


class ValkeyTableConfig(TableConfig):
    key_pattern: str
    columns: dict[str, SqlType]
    value_column: str | None = None


class ValkeyConfig(BaseSourceConfig):
    """A Valkey source.

    Attributes:
        replica_timeout_seconds: How long a change waits for one replica's acknowledgement before it is
            published. 0 waits for no replica, which saves up to a second of lag if none is ever promoted.
        replica_catch_up_seconds: How long the URL's replica may advance without reaching the position, after
            a change of its replication ID and without `INFO` on its primary, before it is scanned. Views then
            resume by themselves after that primary's crash. It is off, because a slower replica reverts rows.
            Set it if capture cannot reach the primary, and availability matters more
            (journal/bugs/valkey/slow-replica-reverts-rows.md).
        min_replicas_to_write: The server's setting of that name, for a user who may not run `CONFIG GET`.
    """

    type: Literal["valkey"]
    tables: dict[str, ValkeyTableConfig] = {}
    replica_timeout_seconds: float = Field(default=30, ge=0)
    replica_catch_up_seconds: float | None = Field(default=None, gt=0)
    min_replicas_to_write: int | None = Field(default=None, ge=1)


class WarehouseTableConfig(TableConfig):
    primary_key: list[str] = Field(min_length=1)


class DeltaTableConfig(WarehouseTableConfig):
    """`partition_time_zone` is that of the timestamp partition values which have none."""

    partition_time_zone: Annotated[str, AfterValidator(_check_time_zone)] | None = None


class DeltaConfig(BaseSourceConfig):
    type: Literal["delta"]
    tables: dict[str, DeltaTableConfig] = {}
    storage_options: dict[str, str] = Field(default={}, repr=False)


class IcebergTableConfig(TableConfig):
    """`primary_key` defaults to the table's identifier fields."""

    primary_key: list[str] = []


class IcebergConfig(BaseSourceConfig):
    """A URL leads to a catalog. `catalog_options` are PyIceberg's properties for it and for its files."""

    type: Literal["iceberg"]
    catalog: str = "default"
    namespace: str = Field(default="default", min_length=1)
    tables: dict[str, IcebergTableConfig] = {}
    catalog_options: dict[str, str] = Field(default={}, repr=False)


class ClickHouseConfig(BaseSourceConfig):
    type: Literal["clickhouse"]
    tables: dict[str, WarehouseTableConfig] = {}
    poll_interval_seconds: float = Field(default=2.0, gt=0)


class ClockConfig(BaseSourceConfig):
    """The source of `now()`. No file has it: `Config.add_clock_source` adds it."""

    type: Literal["clock"]
    _reference_sources: "dict[str, SourceConfig]" = PrivateAttr({})

    @classmethod
    def from_sources(cls, sources: "dict[str, SourceConfig]") -> Self:
        config = cls(type="clock", urls=["clock://"], access="mirror")
        config._reference_sources = sources
        return config

    @property
    def reference_sources(self) -> "dict[str, SourceConfig]":
        """The sources whose clocks confirm a jump."""
        return self._reference_sources

    @property
    def tables(self) -> dict[str, TableConfig]:
        return {}


SourceConfig = Annotated[
    PostgresConfig
    | MySqlConfig
    | MongoConfig
    | ValkeyConfig
    | DeltaConfig
    | IcebergConfig
    | ClickHouseConfig
    | ClockConfig,
    Field(discriminator="type"),
]
