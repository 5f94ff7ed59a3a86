"""Real database servers on loopback, installed on first use, for the demo, benchmarks and tests."""

from crossfeed.installation.binaries import get_executable
from crossfeed.testbed.servers.base import Server
from crossfeed.testbed.servers.etcd import EtcdCluster
from crossfeed.testbed.servers.minio import MinioServer
from crossfeed.testbed.servers.mongo import MongoServer
from crossfeed.testbed.servers.mongo_cluster import ShardedMongoCluster
from crossfeed.testbed.servers.mysql import MariaDbServer, MySqlServer
from crossfeed.testbed.servers.postgres import PostgresServer
from crossfeed.testbed.servers.valkey import ValkeyServer

__all__ = [
    "EtcdCluster",
    "MariaDbServer",
    "MinioServer",
    "MongoServer",
    "MySqlServer",
    "PostgresServer",
    "Server",
    "ShardedMongoCluster",
    "ValkeyServer",
    "get_executable",
]
