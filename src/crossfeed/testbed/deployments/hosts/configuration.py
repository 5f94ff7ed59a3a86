"""The pipeline's configuration file, which every host derives from the layout."""

from pathlib import Path
from typing import Any

from crossfeed.testbed.deployments.hosts.layout import SOURCE_TABLES, Layout, Member
from crossfeed.testbed.deployments.source_server import (
    PIPELINE_PORT_OFFSET,
    build_urls,
    build_warehouse_options,
)
from crossfeed.testbed.environment import format_sections, format_sources_and_views
from crossfeed.testbed.servers import MinioServer

_ANALYST_NAME = _ANALYST_PASSWORD = "analyst"


def get_source_url(shard: Member) -> str:
    """The warehouse's shards are directories in the bucket of its first member."""
    [url] = build_urls({shard.role: shard.address}, PIPELINE_PORT_OFFSET)[shard.role]
    return f"{url}-{shard.number}" if shard.role == "warehouse" else url


def list_gateway_urls(layout: Layout) -> list[str]:
    credentials = f"{_ANALYST_NAME}:{_ANALYST_PASSWORD}"
    return [f"postgresql://{credentials}@{member.address}/crossfeed" for member in layout.members["gateway"]]


def get_warehouse_options(layout: Layout, port_offset: int) -> dict[str, str]:
    return build_warehouse_options(layout.members["warehouse"][0].address, port_offset)


def format_config(layout: Layout, local_directory: Path) -> str:
    first_bucket, *extra_buckets = [
        (f"s3://{MinioServer.bucket}/{member.name}", {"endpoint": f"http://{member.address}"})
        for member in layout.members["bucket"]
    ]
    credentials = {
        "access_key_id": MinioServer.default_settings["MINIO_ROOT_USER"],
        "secret_access_key": MinioServer.default_settings["MINIO_ROOT_PASSWORD"],
        "region": "us-east-1",
    }
    sections: dict[str, dict[str, Any]] = {
        "storage": {
            "url": first_bucket[0],
            "options": first_bucket[1] | credentials,
            "extra_buckets": [{"url": url, "options": options} for url, options in extra_buckets],
            "local_directory": str(local_directory),
        },
        "metadata": {"urls": [f"etcd://{member.address}" for member in layout.members["etcd"]]},
        "cluster": {"secret": "testbed-cluster-secret", "trusted_network": True},
        "gateway": {"users": {_ANALYST_NAME: {"password": _ANALYST_PASSWORD}}, "allow_plaintext": True},
        "monitoring": {"log_level": "debug", "listen": "127.0.0.1:0"},
    }
    for name, settings in layout.scenario.settings.items():
        sections[name] = sections.get(name, {}) | settings
    urls = {source: list(map(get_source_url, layout.members[source])) for source in SOURCE_TABLES}
    options = get_warehouse_options(layout, PIPELINE_PORT_OFFSET)
    scenario, source_settings = layout.scenario, {"warehouse": {"storage_options": options}}
    text = format_sources_and_views(urls, scenario.views, source_settings, scenario.group_name)
    return text + format_sections(sections)
