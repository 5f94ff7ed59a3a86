"""A sharded MongoDB cluster whose config server and shards are single-member replica sets."""

from collections.abc import Sequence
from pathlib import Path
from typing import Self

import pymongo

from crossfeed.installation.binaries import get_executable
from crossfeed.testbed.servers.base import Settings
from crossfeed.testbed.servers.mongo import MongoServer
from crossfeed.testbed.servers.ports import LOOPBACK_HOST


class MongosServer(MongoServer):
    """The router of the cluster that `config_server` describes."""

    def __init__(self, directory: Path, config_server: MongoServer) -> None:
        super().__init__(directory, initiate=False)
        self.settings = {"configdb": _format_seed_list(config_server)}

    def _build_command(self) -> Sequence[str | Path]:
        return [get_executable("mongos", self.version), *self._format_options({})]


class ShardedMongoCluster:
    """`shard_count` shards, named `shard0` and up, behind `router`. `settings` apply to every mongod."""

    def __init__(self, directory: str | Path, shard_count: int = 2, settings: Settings | None = None) -> None:
        def create_member(name: str, role: str) -> MongoServer:
            return MongoServer(Path(directory) / name, {role: "", "replSet": name, **(settings or {})})

        self.config_server = create_member("configuration", "configsvr")
        self.shards = [create_member(f"shard{index}", "shardsvr") for index in range(shard_count)]
        self.router = MongosServer(Path(directory) / "router", self.config_server)

    @property
    def url(self) -> str:
        return self.router.url

    def start(self) -> None:
        """Start every process that is not running, and wait until the cluster is ready."""
        members = [self.config_server, *self.shards]
        try:
            for member in members:
                member.launch()
            for member in members:
                member.wait_until_ready()
            self.router.start()
            with pymongo.MongoClient[dict](self.url) as client:
                for shard in self.shards:
                    client.admin.command("addShard", _format_seed_list(shard))
        except BaseException:
            self.kill()
            raise

    def kill(self) -> None:
        for server in (self.router, *self.shards, self.config_server):
            server.kill()

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        # Majority writes are already durable, and a clean shutdown takes seconds for each process.
        self.kill()


def _format_seed_list(server: MongoServer) -> str:
    return f"{server.settings['replSet']}/{LOOPBACK_HOST}:{server.port}"
