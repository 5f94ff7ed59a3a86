"""A MongoDB server that is a single-member replica set, as change streams require."""

from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import pymongo
from pymongo.errors import PyMongoError

from crossfeed.installation.binaries import get_executable
from crossfeed.testbed.servers.base import Server, Settings
from crossfeed.testbed.servers.ports import LOOPBACK_HOST


class MongoServer(Server):
    """`settings` are mongod options without the leading dashes. An empty value gives a bare flag.

    `parameters` are passed with --setParameter. With `initiate=False`, the caller configures the
    replica set, for example to give it several members.
    """

    default_settings = {"replSet": "rs0", "wiredTigerCacheSizeGB": "0.5", "oplogSize": 2048}

    def __init__(
        self,
        directory: str | Path,
        settings: Settings | None = None,
        *,
        parameters: Settings | None = None,
        initiate: bool = True,
    ) -> None:
        super().__init__(directory, settings)
        self.parameters = dict(parameters or {})
        self._initiate = initiate

    @property
    def url(self) -> str:
        return f"mongodb://{LOOPBACK_HOST}:{self.port}/db?directConnection=true"

    def stop(self) -> None:
        """Ask for the shutdown by command, because after a signal the server waits 15 s for its clients."""
        if self._process is not None:
            with suppress(PyMongoError), pymongo.MongoClient[dict](self.url, timeoutMS=2000) as client:
                client.admin.command("shutdown", force=True, timeoutSecs=0)
        super().stop()

    def _build_command(self) -> Sequence[str | Path]:
        return [
            get_executable("mongod", self.version),
            *self._format_options({"dbpath": str(self.data_directory)}),
        ]

    def _format_options(self, defaults: Settings) -> list[str]:
        settings = {
            "bind_ip": LOOPBACK_HOST,
            "port": self.port,
            "nounixsocket": "",
            **defaults,
            **self.settings,
        }
        return [
            *(f"--{name}" if value == "" else f"--{name}={value}" for name, value in settings.items()),
            *(f"--setParameter={name}={value}" for name, value in self.parameters.items()),
        ]

    def _probe_readiness(self) -> bool:
        try:
            with pymongo.MongoClient[dict](self.url, serverSelectionTimeoutMS=200) as client:
                hello = client.admin.command("hello")
                if not self._initiate or hello["isWritablePrimary"]:
                    return True
                if "setName" not in hello:
                    self._configure_replica_set(client)
        except PyMongoError:
            pass
        return False

    def _configure_replica_set(self, client: pymongo.MongoClient) -> None:
        members = [{"_id": 0, "host": f"{LOOPBACK_HOST}:{self.port}"}]
        stored_config = client.local.system.replset.find_one()
        if stored_config is None:
            client.admin.command("replSetInitiate", {"_id": self.settings["replSet"], "members": members})
        elif all(member["host"] != members[0]["host"] for member in stored_config["members"]):
            # The data directory was last used with another port.
            client.admin.command("replSetReconfig", {**stored_config, "members": members}, force=True)
