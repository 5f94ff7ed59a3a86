"""The members that hold the pipeline's own state: etcd and the buckets."""

from collections import defaultdict

import urllib3
from prometheus_client.parser import text_string_to_metric_families

from crossfeed.testbed.deployments.hosts.context import HostContext
from crossfeed.testbed.deployments.hosts.layout import Member
from crossfeed.testbed.servers import MinioServer, Server
from crossfeed.testbed.servers.etcd import EtcdMember


def start_etcd(context: HostContext, member: Member) -> None:
    peers = [f"{m.name}=http://{m.address.host}:{m.address.port + 1}" for m in context.layout.members["etcd"]]
    settings = {"initial-cluster": ",".join(peers)}
    server = EtcdMember(context.directory / member.name, settings)
    server.peer_port = member.address.port + 1
    _start_server(context, member, server)
    context.usage.counters[member.name] = lambda: _fetch_counts(
        f"http://{member.address}/metrics", "grpc_server_started_total", "grpc_method"
    )


def start_bucket(context: HostContext, member: Member) -> None:
    server = MinioServer(context.directory / member.name, {"MINIO_PROMETHEUS_AUTH_TYPE": "public"})
    _start_server(context, member, server)
    context.usage.counters[member.name] = lambda: _fetch_counts(
        f"{server.endpoint}/minio/metrics/v3/api/requests", "minio_api_requests_total", "name"
    )


def _start_server(context: HostContext, member: Member, server: Server) -> None:
    server.host, server.port = member.address
    context.resources.callback(server.kill)
    server.start()
    context.usage.process_ids[member.name] = server.pid
    context.publish_value(member, "started", True)


def _fetch_counts(url: str, metric_name: str, label: str) -> dict[str, float]:
    """Return the sums of a Prometheus counter by the value of `label`."""
    counts: dict[str, float] = defaultdict(float)
    for family in text_string_to_metric_families(urllib3.request("GET", url, timeout=60).data.decode()):
        for sample in family.samples:
            if sample.name == metric_name:
                counts[sample.labels[label]] += sample.value
    return counts
