"""The `[gateway]` section."""

from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal, Self

from pydantic import ByteSize, Field, SecretStr, StringConstraints, field_validator, model_validator

from crossfeed.config.base import Section

Dialect = Literal["postgres", "duckdb"]


class UserConfig(Section):
    """An analyst's account.

    Attributes:
        views: Those that the user may read. None means all, unless there are `row_filters`.
        row_filters: By view, a condition in DuckDB's dialect that the user's rows must pass.
        is_admin: Sees and cancels other users' queries.
        can_define_views: May run CREATE and DROP, and so read every table of every source.
    """

    password: SecretStr = Field(min_length=1)
    views: list[str] | None = None
    row_filters: dict[str, Annotated[str, StringConstraints(strip_whitespace=True, min_length=1)]] = {}
    dialect: Dialect | None = None
    is_admin: bool = False
    can_define_views: bool = False

    @property
    def readable_views(self) -> frozenset[str] | None:
        """None means all."""
        is_limited = self.views is not None or self.row_filters
        return frozenset([*(self.views or ()), *self.row_filters]) if is_limited else None

    def list_unknown_filters(self, view_names: Iterable[str]) -> list[str]:
        """Return the names in `row_filters` that may be misspelled. One that `views` repeats is not."""
        known_names = {name.lower() for name in (*view_names, *(self.views or ()))}
        return [name for name in self.row_filters if name.lower() not in known_names]

    @model_validator(mode="after")
    def check_rights(self) -> Self:
        if self.can_define_views and self.readable_views is not None:
            raise ValueError(
                "can_define_views gives access to every table, so it excludes views and row_filters"
            )
        if len({name.lower() for name in self.row_filters}) < len(self.row_filters):
            raise ValueError("two names in row_filters differ only in letter case, which SQL ignores")
        return self

    @field_validator("password")
    @classmethod
    def check_characters(cls, password: SecretStr) -> SecretStr:
        from scramp.core import ScramException, saslprep  # Most roles never need it.

        try:
            saslprep(password.get_secret_value())
        except ScramException:
            raise ValueError("has a character that SCRAM forbids") from None
        return password


class GatewayConfig(Section):
    """Settings of the PostgreSQL endpoint. Limits on threads, memory and queries apply to query nodes too.

    Attributes:
        dialect: The default of a session's `crossfeed.dialect`, unless its user has one.
        postgres_directory: The directory with PostgreSQL's `postgres` and `initdb`. Defaults to the system's,
            and then to conda-forge's.
        allow_plaintext: Allows listening off loopback without a certificate.
        shard_count: The number of shards that query nodes hold. With 0, each gateway holds all rows itself.
        max_gathered_bytes: The uncompressed size of the rows that one query may get from the query nodes.
        process_count: The reader processes. By default they start on demand, up to one for each of `threads`
            and for each GiB of `memory_limit`.
        threads: The threads that one query may use. Defaults to the number of cores.
        memory_limit: For all of a node's processes, as a size or as a share of the machine's memory.
        max_resident_bytes: Further rows are kept on disk. Defaults to half of `memory_limit`.
        save_to_bucket: A cluster also saves large views in the object store, for nodes with an empty disk.
        max_concurrent_queries: Of each class of work. Further queries of views wait in a queue. Defaults to
            twice the number of readers, and at least half of `threads`.
        queue_timeout_seconds: How long a query may wait in that queue, or a tenth of it during a lasting
            overload. 0 means no timeout.
        statement_timeout_seconds: The default of a session's `statement_timeout`. 0 means no timeout.
        transaction_timeout_seconds: How long a transaction may hold its snapshot, which keeps replaced
            rows from being reclaimed.
        history_seconds: How long a subscription can resume from a version that it was sent.
    """

    users: dict[str, UserConfig] = {}
    dialect: Dialect = "postgres"
    postgres_directory: Path | None = None
    tls_certificate_file: Path | None = None
    tls_key_file: Path | None = None
    allow_plaintext: bool = False
    shard_count: int = Field(default=0, ge=0, le=4096)
    max_gathered_bytes: ByteSize = ByteSize(8 * 2**30)
    process_count: int | None = Field(default=None, ge=1, le=1024)
    threads: int | None = Field(default=None, ge=1)
    memory_limit: str = Field(default="60%", pattern=r"^\d+(\.\d+)? ?(%|[MGT]i?B)$")
    max_resident_bytes: ByteSize | None = None
    save_to_bucket: bool = True
    max_connections: int = Field(default=500, ge=1)
    max_concurrent_queries: int | None = Field(default=None, ge=1)
    queue_timeout_seconds: float = Field(default=10.0, ge=0)
    statement_timeout_seconds: float = Field(default=600.0, ge=0)
    transaction_timeout_seconds: float = Field(default=1800.0, gt=0)
    history_seconds: float = Field(default=600.0, ge=0, le=86_000)

    @model_validator(mode="after")
    def check_tls_files(self) -> Self:
        if (self.tls_certificate_file is None) != (self.tls_key_file is None):
            raise ValueError("tls_certificate_file and tls_key_file must be set together")
        return self
