"""`${file:PATH}` reads a secret from a file as editors and tools save it."""

import pytest

from crossfeed.config.loader import load_config
from crossfeed.model.errors import ConfigError
from tests.cli.support import write_config


@pytest.fixture
def config_path(tmp_path):
    url = "postgresql://reader:${file:password}@127.0.0.1/shop"
    return write_config(tmp_path, {"east": url}, {"ids": "SELECT id FROM east.orders"})


@pytest.mark.parametrize("contents", [b"a@b ", b"a@b \n", b"\xef\xbb\xbfa@b \r\n"])
def test_password_is_read_relative_to_the_configuration_and_encoded(config_path, contents):
    config_path.with_name("password").write_bytes(contents)
    assert load_config(config_path).sources["east"].urls == ["postgresql://reader:a%40b%20@127.0.0.1/shop"]


@pytest.mark.parametrize(
    ("contents", "cause"), [(None, "No such file"), (b"\n", "is empty"), ("a".encode("utf-16"), "not UTF-8")]
)
def test_unusable_file_is_named_with_its_key(config_path, contents, cause):
    if contents is not None:
        config_path.with_name("password").write_bytes(contents)
    with pytest.raises(ConfigError, match=rf"sources\.east\.urls uses the file .*password.*{cause}"):
        load_config(config_path)
