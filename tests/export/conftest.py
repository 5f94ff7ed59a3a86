import pytest

from crossfeed.config.export import ExportConfig
from crossfeed.testbed.servers import MinioServer
from tests.export.views import create_storage


@pytest.fixture(autouse=True)
def disable_metadata_service(monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with MinioServer(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def storage(tmp_path):
    return create_storage(tmp_path)


@pytest.fixture
def export(request, tmp_path):
    """An empty location: a directory, or a prefix in MinIO if the test's parameter is "s3"."""
    if getattr(request, "param", None) != "s3":
        return ExportConfig(url=str(tmp_path / "table"), retention_seconds=300)
    minio = request.getfixturevalue("minio")
    return ExportConfig(url=f"{minio.url}/{tmp_path.name}", options=minio.options, retention_seconds=300)
