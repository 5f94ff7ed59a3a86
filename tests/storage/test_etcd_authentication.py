import socket
import subprocess

import pytest
import trustme

from crossfeed.config.loader import load_config
from crossfeed.installation.binaries import get_executable
from crossfeed.model.errors import ConfigError, TransientError
from crossfeed.storage.pipeline_storage import open_storage
from crossfeed.testbed.servers import EtcdCluster
from crossfeed.testbed.servers.etcd import EtcdMember
from tests.cli.support import write_config
from tests.waiting import wait_until

pytestmark = pytest.mark.integration


class TlsEtcdMember(EtcdMember):
    def _probe_readiness(self):
        with socket.socket() as probe:
            return probe.connect_ex((self.host, self.port)) == 0


def open_metadata(directory, url, settings=""):
    sections = f'[storage]\nurl = "data"\n[metadata]\nurls = ["{url}"]\n{settings}'
    path = write_config(directory, {"east": "postgresql://127.0.0.1/unused"}, {"one": "SELECT 1"}, sections)
    return open_storage(load_config(path)).metadata


def test_password_is_checked_and_a_revoked_token_is_renewed(tmp_path):
    def run_etcdctl(command):
        endpoint = f"--endpoints={etcd.urls[0].removeprefix('etcd://')}"
        arguments = [get_executable("etcdctl"), endpoint, "--command-timeout=60s", "--dial-timeout=60s"]
        subprocess.run([*arguments, *command.split()], check=True, capture_output=True)

    with EtcdCluster(tmp_path / "etcd") as etcd:
        for command in (
            "user add root:root-password",
            "user grant-role root root",
            "user add pipeline:hunter2",
            "role add pipeline",
            "role grant-permission pipeline --prefix readwrite /crossfeed/",
            "user grant-role pipeline pipeline",
            "auth enable",
        ):
            run_etcdctl(command)
        credentials = 'user = "pipeline"\npassword = "hunter2"\n'
        for settings, expected in [
            ("", "user name is empty"),
            (credentials.replace("hunter2", "hunter22"), "invalid user ID or password"),
            (credentials + 'prefix = "other"', "permission denied"),
        ]:
            with pytest.raises(ConfigError, match=expected) as refusal:
                open_metadata(tmp_path, etcd.urls[0], settings)
            assert "hunter2" not in str(refusal.value)
        metadata = open_metadata(tmp_path, etcd.urls[0], credentials)
        run_etcdctl("--user=root:root-password auth disable")
        run_etcdctl("auth enable")
        assert metadata.commit_transaction({}, {"key": b"value"})
        assert metadata.get("key").value == b"value"


def test_client_certificate_is_presented(tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    certificate = authority.issue_cert("127.0.0.1")
    certificate.cert_chain_pems[0].write_to_path(tmp_path / "certificate.pem")
    certificate.private_key_pem.write_to_path(tmp_path / "key.pem")
    member = TlsEtcdMember(tmp_path / "etcd", None)
    address = f"{member.host}:{member.port}"
    member.settings |= {
        "initial-cluster": f"{member.name}={member.peer_url}",
        "listen-client-urls": f"https://{address}",
        "advertise-client-urls": f"https://{address}",
        "client-cert-auth": "true",
        "trusted-ca-file": tmp_path / "ca.pem",
        "cert-file": tmp_path / "certificate.pem",
        "key-file": tmp_path / "key.pem",
    }
    with member:
        wait_until(lambda: "serving client" in member.log_path.read_text())
        url, settings = f"etcds://{address}", 'tls_ca_file = "ca.pem"\n'
        with pytest.raises(TransientError):
            open_metadata(tmp_path, url, settings)
        settings += 'tls_certificate_file = "certificate.pem"\ntls_key_file = "key.pem"'
        assert open_metadata(tmp_path, url, settings).get("pipeline")
