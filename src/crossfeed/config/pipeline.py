"""The top level of the configuration file."""

import os
import re
from pathlib import Path
from typing import Annotated, Any, Literal, Self
from urllib.parse import urlsplit

from pydantic import AfterValidator, Field, PrivateAttr, SecretStr, StringConstraints, model_validator

from crossfeed.config.base import Section, StorageUrl
from crossfeed.config.export import ExportConfig
from crossfeed.config.gateway import GatewayConfig
from crossfeed.config.monitoring import MonitoringConfig
from crossfeed.config.sources import ClockConfig, SourceConfig
from crossfeed.config.verification import VerificationConfig
from crossfeed.model.addresses import Address
from crossfeed.model.clock import CLOCK_SOURCE, may_read_clock
from crossfeed.model.dialects import PostgresSql
from crossfeed.model.errors import ConfigError
from crossfeed.model.names import MAX_IDENTIFIER_BYTES, truncate_identifier

SECRET_VARIABLE = "CROSSFEED_CLUSTER_SECRET"
METADATA_FILE_NAME = "metadata.sqlite3"
DEFAULT_STEP_MEMORY_BYTES = 256 << 20
_DEFAULT_VERSION_INTERVAL = 0.2
_MIN_SECRET_LENGTH, _MIN_DISTINCT_CHARACTER_COUNT = 16, 5

SourceName = Annotated[str, StringConstraints(pattern=r"^[A-Za-z_][A-Za-z0-9_-]{0,62}$")]


def _check_bucket_url(url: str) -> str:
    if not re.fullmatch("s3://[^@?]+", url):
        raise ValueError("must be s3://bucket/prefix, with any credentials in options")
    return url


class BucketConfig(Section):
    """A further bucket. `options` override those of `[storage]`."""

    url: Annotated[str, AfterValidator(_check_bucket_url)]
    options: dict[str, Any] = Field(default={}, repr=False)


class StorageConfig(Section):
    """Where versions are stored.

    Attributes:
        options: S3 client settings, such as `endpoint`, `region` and `access_key_id`.
        extra_buckets: Objects are spread over `url` and these. They are fixed at the first start.
        local_directory: Holds caches, and the metadata file if there is no `[metadata]` section.
    """

    url: StorageUrl
    options: dict[str, Any] = Field(default={}, repr=False)
    extra_buckets: list[BucketConfig] = []
    local_directory: Path | None = None

    @model_validator(mode="after")
    def check_extra_buckets(self) -> Self:
        if self.extra_buckets and self.is_local:
            raise ValueError("extra_buckets needs a url of the form s3://bucket/prefix")
        return self

    @property
    def is_local(self) -> bool:
        return "://" not in self.url


class MetadataConfig(Section):
    """An etcd cluster. Pipelines that share one need a `prefix` each.

    Attributes:
        tls_certificate_file: The client certificate, for an etcd with `--client-cert-auth`.
        tls_ca_file: The authority of etcd's certificates. Defaults to the system's.
    """

    urls: list[Annotated[str, StringConstraints(pattern=r"^etcds?://[^/@]+/?$")]] = Field(min_length=1)
    prefix: str = "crossfeed"
    user: str | None = None
    password: SecretStr | None = None
    tls_certificate_file: Path | None = None
    tls_key_file: Path | None = None
    tls_ca_file: Path | None = None

    @model_validator(mode="after")
    def check_credentials(self) -> Self:
        if (self.user is None) != (self.password is None):
            raise ValueError("user and password must be set together")
        if (self.tls_certificate_file is None) != (self.tls_key_file is None):
            raise ValueError("tls_certificate_file and tls_key_file must be set together")
        has_plain_url = any(url.startswith("etcd:") for url in self.urls)
        if has_plain_url and (self.tls_certificate_file or self.tls_ca_file):
            raise ValueError("the TLS files need urls of the form etcds://HOST:PORT")
        return self

    def check_protection(self) -> None:
        """Raise ConfigError for a member off loopback whose keys others could read or write."""
        has_login = bool(self.user or self.tls_certificate_file)
        for url in self.urls:
            is_protected = url.startswith("etcds:") and has_login
            if not is_protected and not Address(urlsplit(url).hostname or "", 0).is_loopback:
                raise ConfigError(
                    f"{url} is not a loopback address, and is used without TLS or without a login",
                    "Use etcds:// with a user or a client certificate in [metadata], or set "
                    "cluster.trusted_network = true.",
                )


class ClusterConfig(Section):
    """Settings shared by all nodes.

    Attributes:
        trusted_network: Allows nodes without TLS, and an etcd without TLS or a login, off loopback.
        standby_count: Warm copies of each worker's state. Defaults to 1 with etcd, otherwise 0.
        silence_timeout_seconds: When a silent node counts as lost. A node with many connections raises it.
        shrink_delay_seconds: How long lost workers are awaited before views are split into fewer ranges.
        version_interval_seconds: The shortest time between two versions of a view.
        hot_key_rows: The rows from which those of one join key are spread over all workers, where a table is
            partitioned by that key (journal/decisions/engine/hot-keys.md).
        min_rows_per_range: In a large cluster, views are split into fewer ranges than there are workers.
        step_memory_bytes: The size from which a worker processes the rows of a step in batches.
    """

    secret: SecretStr | None = None
    tls_certificate_file: Path | None = None
    tls_key_file: Path | None = None
    tls_ca_file: Path | None = None
    trusted_network: bool = False
    standby_count: int | None = Field(default=None, ge=0, le=3)
    silence_timeout_seconds: float = Field(default=3.0, ge=1, le=20)
    shrink_delay_seconds: float = Field(default=300.0, ge=0)
    version_interval_seconds: float = Field(default=_DEFAULT_VERSION_INTERVAL, ge=0.01, le=30)
    hot_key_rows: int = Field(default=100_000, ge=1, le=10**12)
    min_rows_per_range: int = Field(default=1_000_000, ge=1, le=10**12)
    step_memory_bytes: int = Field(default=DEFAULT_STEP_MEMORY_BYTES, ge=64 << 10, le=8 << 30)

    @model_validator(mode="after")
    def check_tls_files(self) -> Self:
        files = (self.tls_certificate_file, self.tls_key_file, self.tls_ca_file)
        if any(files) and not all(files):
            raise ValueError("tls_certificate_file, tls_key_file and tls_ca_file must be set together")
        return self

    def read_secret(self) -> str:
        """Return the secret from the file or the environment, or "". Raises `ConfigError` for a weak one."""
        if self.secret is not None:
            origin, secret = "cluster.secret", self.secret.get_secret_value()
        elif not (secret := os.environ.get(origin := SECRET_VARIABLE, "")):
            return ""
        if len(secret.strip()) < _MIN_SECRET_LENGTH or len(set(secret)) < _MIN_DISTINCT_CHARACTER_COUNT:
            raise ConfigError(
                f"{origin} is too weak: it needs at least {_MIN_SECRET_LENGTH} characters, of which "
                f"{_MIN_DISTINCT_CHARACTER_COUNT} differ",
                "Generate one with `openssl rand -hex 32`.",
            )
        return secret


class ViewConfig(Section):
    """A view.

    Attributes:
        group: The views with this name share one dataflow, their mirrors and their positions.
        served: If false, only other views read it, and it is not stored.
        align: Every source is read only as far as the slowest one is complete.
    """

    sql: str
    dialect: Literal["duckdb", "postgres"] = "duckdb"
    group: Annotated[str, StringConstraints(min_length=1, max_length=200)] | None = None
    served: bool = True
    # Alignment bounds the skew between sources. It is off because the slowest source then sets the lag.
    # Turn it on if a view compares sources (journal/decisions/cluster/groups.md).
    align: bool = False
    # An export lets Spark, Trino or Polars read the view without a gateway. It is off because it stores the
    # view a second time. Turn it on for scans that are too large for gateways
    # (journal/decisions/export/delta-export.md).
    export: ExportConfig | None = None


class Config(Section):
    """A whole configuration file. `load_config` makes its paths absolute."""

    storage: StorageConfig
    metadata: MetadataConfig | None = None
    cluster: ClusterConfig = ClusterConfig()
    gateway: GatewayConfig = GatewayConfig()
    monitoring: MonitoringConfig = MonitoringConfig()
    # Scheduled verification finds changes that no log has. It is off because each comparison scans a table
    # in its source. Turn it on by setting a budget (journal/decisions/cluster/scheduled-verification.md).
    verification: VerificationConfig | None = None
    sources: dict[SourceName, SourceConfig] = Field(min_length=1)
    views: dict[Annotated[str, StringConstraints(min_length=1)], ViewConfig]
    _path: Path | None = PrivateAttr(None)

    @model_validator(mode="after")
    def check_names(self) -> Self:
        for section, names in (("sources", self.sources), ("views", self.views)):
            if len({name.lower() for name in names}) < len(names):
                raise ValueError(f"two names in [{section}] differ only in letter case, which SQL ignores")
        names_by_identifier: dict[str, str] = {}
        for name in self.views:
            identifier = truncate_identifier(name).lower()
            if (other_name := names_by_identifier.setdefault(identifier, name)) != name:
                raise ValueError(
                    f"the view names {other_name!r} and {name!r} are equal in their first "
                    f"{MAX_IDENTIFIER_BYTES} bytes, to which PostgreSQL truncates an identifier"
                )
        for name, source in self.sources.items():
            if source.type == "clock":
                raise ValueError(f"sources.{name} is not needed: a view that calls now() gets a clock source")
            if len(set(source.urls)) < len(source.urls):
                raise ValueError(f"sources.{name}.urls lists a shard twice, which would double its rows")
        # The file does not know the views that statements have defined.
        for user_name, user in () if self.accepts_sql_views else self.gateway.users.items():
            for key, listed in (("views", user.views or ()), ("row_filters", user.row_filters)):
                if unknown := {name.lower() for name in listed} - {name.lower() for name in self.views}:
                    raise ValueError(
                        f"gateway.users.{user_name}.{key} names {min(unknown)!r}, which is not a view"
                    )
        return self

    @model_validator(mode="after")
    def check_groups(self) -> Self:
        first_names: dict[str, str] = {}
        for name, view in self.views.items():
            if not view.served and (view.export or view.align):
                raise ValueError(f"views.{name} has served = false, so it can have neither export nor align")
            if view.served and view.group:
                first_name = first_names.setdefault(view.group, name)
                if self.views[first_name].align != view.align:
                    raise ValueError(
                        f"views.{first_name} and views.{name} share the positions of group {view.group!r}, "
                        "so align must be equal in both"
                    )
        if not (self.served_views or self.accepts_sql_views):
            raise ValueError(
                "every view has served = false" if self.views else "[views] needs at least one view"
            )
        return self

    def add_clock_source(self, is_required: bool = False) -> Self:
        """Return the configuration with the clock source, if that `is_required` or a view may read it."""
        sources = self.declared_sources
        is_needed = is_required or any(map(may_read_clock, self.view_sql.values()))
        if not is_needed or CLOCK_SOURCE in map(str.lower, sources):
            return self
        return self.model_copy(
            update={"sources": sources | {CLOCK_SOURCE: ClockConfig.from_sources(sources)}}
        )

    @property
    def declared_sources(self) -> dict[str, SourceConfig]:
        return {name: source for name, source in self.sources.items() if source.type != "clock"}

    @property
    def accepts_sql_views(self) -> bool:
        return any(user.can_define_views for user in self.gateway.users.values())

    @property
    def served_views(self) -> dict[str, ViewConfig]:
        """The views that get builds."""
        return {name: view for name, view in self.views.items() if view.served}

    @property
    def view_sql(self) -> dict[str, str]:
        """The SQL of each view. Its class tells the dialect."""
        directory = self.gateway.postgres_directory
        return {
            name: PostgresSql.from_text(view.sql, directory) if view.dialect == "postgres" else view.sql
            for name, view in self.views.items()
        }

    @property
    def exports(self) -> dict[str, ExportConfig]:
        return {name: view.export for name, view in self.views.items() if view.export}

    @property
    def path(self) -> Path | None:
        """The file that this configuration was loaded from."""
        return self._path

    @property
    def local_directory(self) -> Path:
        assert self.storage.local_directory is not None
        return self.storage.local_directory

    @property
    def polling_scale(self) -> float:
        """Lengthens the intervals of captures' own requests to the metadata store, to bound their total."""
        return max(1.0, sum(len(source.urls) for source in self.sources.values()) / 40)

    @property
    def standby_count(self) -> int:
        configured = self.cluster.standby_count
        return int(self.metadata is not None) if configured is None else configured
