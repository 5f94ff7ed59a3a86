"""The four stores with generated data, their proxies, and a Crossfeed configuration that reads them."""

import json
import shutil
import tempfile
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Literal, Self
from urllib.parse import urlencode

import psycopg
import pymongo

from crossfeed.model.errors import ConfigError
from crossfeed.testbed.freight.dataset import Dataset
from crossfeed.testbed.freight.tables import TABLES, FreightSize
from crossfeed.testbed.limits import DOCUMENT_STORE_LIMITS, Protocol, QueryLimits, RequestCounts
from crossfeed.testbed.load.generator import LoadGenerator, LoadRates
from crossfeed.testbed.load.loader import load_dataset
from crossfeed.testbed.oracle import Oracle
from crossfeed.testbed.proxy import Proxy
from crossfeed.testbed.record import CommitRecord
from crossfeed.testbed.servers import (
    MinioServer,
    MongoServer,
    MySqlServer,
    PostgresServer,
    Server,
    ValkeyServer,
)

OrderStore = Literal["postgres", "mysql"]
RateStore = Literal["delta", "iceberg"]

FREIGHT_VIEW_NAME = "freight"
FREIGHT_VIEW_SQL = """
SELECT o.order_id, o.amount, s._id AS shipment_id, s.city, t.tier, r.rate
FROM erp.orders o
LEFT JOIN tms.shipments s ON s.order_id = o.order_id
LEFT JOIN crm.tiers t ON t.customer_id = o.customer_id
LEFT JOIN warehouse.rates r ON r.carrier_id = s.carrier_id
"""

DEFAULT_LIMITS = {
    "erp": QueryLimits(max_connections=100),
    "tms": DOCUMENT_STORE_LIMITS,
    "crm": QueryLimits(max_connections=100),
}
PROXY_PROTOCOLS: dict[str, Protocol] = {"tms": "mongodb", "warehouse": "s3"}
_DEFAULT_SOURCE_SETTINGS: dict[str, dict[str, Any]] = {
    "erp": {"type": "postgres"},
    "tms": {"max_queries_per_second": DOCUMENT_STORE_LIMITS.queries_per_second},
    "warehouse": {"type": "delta"},
}
LOOKUP_VIEWS = {
    # Orders enter and leave by their status, and shipments are looked up in MongoDB.
    "freight": f"{FREIGHT_VIEW_SQL} WHERE o.status = 'new'",
    # Shipments enter by partial updates, and orders are looked up in PostgreSQL.
    "held": """SELECT s._id, s.city, o.amount, o.note FROM tms.shipments s
        LEFT JOIN erp.orders o USING (order_id) WHERE s.status = 'held'""",
}

_CONFIG_TEMPLATE = """\
[sources.erp]
{erp}

[sources.tms]
type = "mongodb"
{tms}

[sources.tms.tables.shipments.columns]
order_id = "BIGINT"
carrier_id = "BIGINT"
city = {{ path = "dest.city", type = "VARCHAR" }}
status = "VARCHAR"
scan_count = {{ path = "tracking.scan_count", type = "BIGINT" }}

[sources.crm]
type = "valkey"
{crm}

[sources.crm.tables.tiers]
key_pattern = "tier:{{customer_id}}"
columns = {{ customer_id = "BIGINT", tier = "VARCHAR", credit_limit = "BIGINT" }}

[sources.warehouse]
{warehouse}

[sources.warehouse.tables.rates]
primary_key = ["carrier_id"]
"""


class FreightEnvironment:
    """A context manager. Everything it creates is in a temporary directory, which it removes on exit.

    Args:
        shard_counts: By source name: `erp`, `tms`, `crm` or `warehouse`. The default is 1.
        extra_views: SQL by view name. A view may read the views before it.
        parent_directory: Where to create `directory`.
        limits: What each shard's proxy enforces, by source name, in place of `DEFAULT_LIMITS`. With an
            entry for `warehouse`, all its shards are in one MinIO server instead of in directories.
        source_settings: Further keys of the configuration's `[sources.NAME]`, by source name.
        mongo_history_seconds: The servers' `minSnapshotHistoryWindowInSeconds`, if not the default.
        has_order_id_index: Whether `shipments.order_id` has an index.
        mongo_directory: Where to create a directory for MongoDB's files, if not in `directory`.
        order_partition_bounds: See `Dataset`.

    Attributes:
        servers: The servers of each networked source, by source name and shard index.
        proxies: The proxy of each server. The configuration uses them, and the load generator does not.
        views: SQL by view name. After a change to it or to `source_settings`, call `write_config`.
        group_name: The `group` of all views, likewise.
    """

    def __init__(
        self,
        size: FreightSize | None = None,
        *,
        shard_counts: Mapping[str, int] | None = None,
        extra_views: Mapping[str, str] | None = None,
        seed: int = 1,
        parent_directory: Path | None = None,
        report_progress: Callable[[str], None] = lambda message: None,
        limits: Mapping[str, QueryLimits] | None = None,
        source_settings: Mapping[str, Mapping[str, Any]] | None = None,
        mongo_history_seconds: int | None = None,
        has_order_id_index: bool = False,
        mongo_directory: Path | None = None,
        order_partition_bounds: tuple[int, ...] = (),
        order_store: OrderStore = "postgres",
        rate_store: RateStore = "delta",
    ) -> None:
        self.size = size or FreightSize()
        self.shard_counts = {table.source: 1 for table in TABLES.values()} | dict(shard_counts or {})
        if len(self.shard_counts) != len(TABLES) or min(self.shard_counts.values()) < 1:
            raise ConfigError(
                f"Invalid shard counts {shard_counts}.",
                hint="The sources are erp, tms, crm and warehouse, and each needs at least 1 shard.",
            )
        self.views = {FREIGHT_VIEW_NAME: FREIGHT_VIEW_SQL, **(extra_views or {})}
        self.group_name: str | None = None
        self.servers: dict[str, list[Server]] = {}
        self.proxies: dict[str, list[Proxy]] = {}
        self.source_settings = {
            name: dict((source_settings or {}).get(name, {})) for name in self.shard_counts
        }
        self._limits = DEFAULT_LIMITS | dict(limits or {})
        self._mongo_history_seconds = mongo_history_seconds
        self._has_order_id_index = has_order_id_index
        self._mongo_directory = mongo_directory
        self._order_partition_bounds = order_partition_bounds
        self._store_types = {"erp": order_store, "warehouse": rate_store}
        self._seed = seed
        self._parent_directory = parent_directory
        self._report_progress = report_progress

    def __enter__(self) -> Self:
        with ExitStack() as resources:
            self._create_directory(resources)
            self._start_servers(resources)
            self.dataset = Dataset(
                str(self.directory),
                self._seed,
                self.size,
                self._create_databases(),
                order_partition_bounds=self._order_partition_bounds,
            )
            self.record = CommitRecord(self.dataset.record_directory)
            load_dataset(self.dataset, self._report_progress)
            self._configure_mongo_servers()
            self.write_config()
            self._resources = resources.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._resources.close()

    def write_config(self, extra_toml: str = "") -> None:
        """Write `config_path`, with `extra_toml` at its end."""
        urls = dict(self.dataset.urls)
        settings = dict(self.source_settings)
        settings |= {name: {"type": item} | settings[name] for name, item in self._store_types.items()}
        for source, proxies in self.proxies.items():
            if source == "warehouse":
                urls[source] = [url.partition("?")[0] for url in urls[source]]
                options = self._build_storage_options()
                options["endpoint"] = proxies[0].rewrite_url(options["endpoint"])
                settings[source] = {"storage_options": options} | settings[source]
            else:
                urls[source] = list(map(Proxy.rewrite_url, proxies, urls[source]))
        storage = f"[storage]\nurl = {format_toml(str(self.storage_directory))}\n"
        sections = format_sources_and_views(urls, self.views, settings, self.group_name)
        self.config_path.write_text(f"{storage}\n{sections}\n{extra_toml}", encoding="utf-8")

    def get_request_counts(self, source: str) -> list[RequestCounts]:
        """Return what the pipeline has asked of each of the source's servers, and what was refused."""
        return [proxy.get_request_counts() for proxy in self.proxies[source]]

    def create_load(
        self, rates: LoadRates | None = None, duration_seconds: float | None = None
    ) -> LoadGenerator:
        """Return a load generator that is not started yet. Runs may follow one another."""
        return LoadGenerator(self.dataset, rates or LoadRates(), duration_seconds)

    def open_oracle(self) -> Oracle:
        """Return an oracle for the commits so far. No load generator may be running."""
        return Oracle(self.record, self.views)

    def remove_servers(self) -> None:
        """Stop the servers and delete their data. The commit record stays."""
        for servers in self.servers.values():
            for server in servers:
                server.discard()
                shutil.rmtree(server.data_directory)

    def _create_directory(self, resources: ExitStack) -> None:
        directory = tempfile.TemporaryDirectory(prefix="crossfeed-", dir=self._parent_directory)
        self.directory = Path(resources.enter_context(directory)).resolve()
        self.config_path = self.directory / "crossfeed.toml"
        self.storage_directory = self.directory / "storage"

    def _start_servers(self, resources: ExitStack) -> None:
        for source in ("erp", "tms", "crm"):
            self._report_progress(f"Starting the servers of {source} (the first run installs them)")
            shards = range(self.shard_counts[source])
            if source == "tms" and self._mongo_directory:
                directory = tempfile.TemporaryDirectory(prefix="crossfeed-", dir=self._mongo_directory)
                target = Path(resources.enter_context(directory)).resolve()
                for shard in shards:
                    (target / str(shard)).mkdir()
                    (self.directory / f"{source}-{shard}").symlink_to(target / str(shard))
            self.servers[source] = [self._build_server(source, shard) for shard in shards]
            for server in self.servers[source]:
                resources.callback(server.discard)
                server.launch()
        if "warehouse" in self._limits:
            self.servers["warehouse"] = [resources.enter_context(MinioServer(self.directory / "warehouse"))]
        for source, servers in self.servers.items():
            protocol = PROXY_PROTOCOLS.get(source, "other")
            self.proxies[source] = [
                resources.enter_context(Proxy(server.port, protocol=protocol)) for server in servers
            ]
            for server, proxy in zip(servers, self.proxies[source], strict=True):
                proxy.set_limits(self._limits[source])
                server.wait_until_ready()

    def _build_server(self, source: str, shard: int) -> Server:
        if self._store_types.get(source) == "mysql":
            cache_megabytes = min(4096, max(128, self.size.orders // 2_500 // self.shard_counts[source]))
            sizes = dict.fromkeys(
                ("innodb_buffer_pool_size", "innodb_redo_log_capacity"), f"{cache_megabytes}M"
            )
            settings = sizes | {"gtid_mode": "ON", "enforce_gtid_consistency": "ON"}
            return MySqlServer(self.directory / f"{source}-{shard}", settings)
        return build_server(
            source, self.directory / f"{source}-{shard}", self.size, self.shard_counts[source]
        )

    def _create_databases(self) -> dict[str, list[str]]:
        """Return the direct URLs of each source's shards."""
        urls = {source: [server.url for server in servers] for source, servers in self.servers.items()}
        urls["erp"] = list(map(create_erp_database, self.servers["erp"]))
        shards = range(self.shard_counts["warehouse"])
        urls["warehouse"] = [str(self.directory / f"warehouse-{shard}") for shard in shards]
        if self._store_types["warehouse"] == "iceberg":
            urls["warehouse"] = [f"sqlite:///{path}/catalog.db" for path in urls["warehouse"]]
        elif "warehouse" in self.servers:
            bucket_url, query = self.servers["warehouse"][0].url, urlencode(self._build_storage_options())
            urls["warehouse"] = [f"{bucket_url}/warehouse-{shard}?{query}" for shard in shards]
        return urls

    def _build_storage_options(self) -> dict[str, str]:
        [server] = self.servers["warehouse"]
        assert isinstance(server, MinioServer)
        options = {name: value for name, value in server.options.items() if isinstance(value, str)}
        return options | {"allow_http": "true"}

    def _configure_mongo_servers(self) -> None:
        for url in self.dataset.urls["tms"]:
            with pymongo.MongoClient[dict](url) as client:
                if self._mongo_history_seconds is not None:
                    client.admin.command(
                        "setParameter", minSnapshotHistoryWindowInSeconds=self._mongo_history_seconds
                    )
                if self._has_order_id_index:
                    client.get_default_database().shipments.create_index("order_id")


def format_sources_and_views(
    urls: Mapping[str, list[str]],
    views: Mapping[str, str],
    settings: Mapping[str, Mapping[str, Any]] | None = None,
    group_name: str | None = None,
) -> str:
    """Return these sections of a configuration file. `views` is SQL by name, and the others are by source."""
    sections = {}
    for name, shard_urls in urls.items():
        values = {
            "urls": shard_urls,
            **_DEFAULT_SOURCE_SETTINGS.get(name, {}),
            **(settings or {}).get(name, {}),
        }
        sections[name] = "\n".join(
            f"{key} = {format_toml(value)}" for key, value in values.items() if value is not None
        )
    text = _CONFIG_TEMPLATE.format_map(sections)
    for name, sql in views.items():
        text += f"\n[views.{format_toml(name)}]\nsql = {format_toml(sql)}\n"
        text += f"group = {format_toml(group_name)}\n" if group_name else ""
    return text


def build_server(source: str, directory: Path, size: FreightSize, shard_count: int = 1) -> Server:
    """Return a server for `erp`, `tms` or `crm` whose cache is in proportion to its share of the data."""
    if source == "erp":
        cache_megabytes = min(4096, max(128, size.orders // 2_500 // shard_count))
        settings = {
            "shared_buffers": f"{cache_megabytes}MB",
            "max_wal_size": f"{min(4 * cache_megabytes, 4096)}MB",
        }
        return PostgresServer(directory, settings)
    if source == "tms":
        cache_gigabytes = min(8, max(0.5, size.shipments / 500_000 / shard_count))
        return MongoServer(directory, {"wiredTigerCacheSizeGB": f"{cache_gigabytes:.2f}"})
    return ValkeyServer(directory)


def create_erp_database(server: Server) -> str:
    """Create the database of the orders, and return its URL."""
    if isinstance(server, MySqlServer):
        return f"{server.url}?ssl_mode=disabled"  # The proxy tells the log from queries by their bytes.
    with psycopg.connect(server.url, autocommit=True) as connection:
        connection.execute("CREATE DATABASE erp")
    return f"{server.url.rpartition('/')[0]}/erp"


def format_sections(sections: Mapping[str, Mapping[str, Any]]) -> str:
    """Return TOML with the given values, by section name and key."""
    return "".join(
        f"\n[{name}]\n" + "".join(f"{key} = {format_toml(value)}\n" for key, value in values.items())
        for name, values in sections.items()
    )


def format_toml(value: object) -> str:
    """Format an inline table, a list, or a scalar, whose JSON form is also valid TOML."""
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{key} = {format_toml(child)}" for key, child in value.items()) + "}"
    if isinstance(value, list):
        return f"[{', '.join(map(format_toml, value))}]"
    return json.dumps(value, ensure_ascii=False)
