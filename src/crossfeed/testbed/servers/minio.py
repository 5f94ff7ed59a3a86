"""A single-node MinIO server with one bucket."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from crossfeed.installation.binaries import get_executable
from crossfeed.testbed.servers.base import Server
from crossfeed.testbed.servers.ports import get_bind_host


class MinioServer(Server):
    """`settings` are MinIO's environment variables."""

    bucket = "crossfeed"
    default_settings = {
        "MINIO_ROOT_USER": "testbed",
        "MINIO_ROOT_PASSWORD": "testbed-secret",
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
        "MINIO_CALLHOME_ENABLE": "off",
    }

    @property
    def url(self) -> str:
        return f"s3://{self.bucket}"

    @property
    def endpoint(self) -> str:
        return f"http://{self.host}:{self.port}"

    @property
    def options(self) -> dict[str, Any]:
        """Keyword arguments for `obstore.store.from_url`. They prevent any metadata service query."""
        return {
            "endpoint": self.endpoint,
            "access_key_id": str(self.settings["MINIO_ROOT_USER"]),
            "secret_access_key": str(self.settings["MINIO_ROOT_PASSWORD"]),
            "region": "us-east-1",
            "client_options": {"allow_http": True},
        }

    def _prepare_data_directory(self) -> None:
        # On a single drive, every top-level directory is a bucket.
        (self.data_directory / self.bucket).mkdir(exist_ok=True)

    def _get_process_options(self) -> dict[str, Any]:
        options = super()._get_process_options()
        options["env"]["HOME"] = str(self.directory)
        options["env"].update({name: str(value) for name, value in self.settings.items()})
        return options

    def _build_command(self) -> Sequence[str | Path]:
        return [get_executable("minio"), "server", f"--address={get_bind_host(self.host)}:{self.port}", "."]

    def _probe_readiness(self) -> bool:
        return self._probe_http_path("/minio/health/cluster")
