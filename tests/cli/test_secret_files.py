"""`${file:PATH}` reads a secret from a file as editors and tools save it."""

import pytest

from crossfeed.cli.init.arguments import parse_arguments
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


def test_password_is_encoded_after_a_user_name_from_a_file(config_path):
    config_path.write_text(config_path.read_text().replace("reader", f"${{file:{config_path.parent}/user}}"))
    config_path.with_name("user").write_text("reader\n")
    config_path.with_name("password").write_text("a/b@c\n")
    assert load_config(config_path).sources["east"].urls == ["postgresql://reader:a%2Fb%40c@127.0.0.1/shop"]


@pytest.mark.parametrize(
    ("user_info", "expected"),
    [
        ("reader:${file:password}", "reader:${file:password}"),
        ("${file:user}:${file:./password}", "${file:user}:${file:./password}"),
        ("${file:./user}:literal", "${file:./user}:${ERP_PASSWORD}"),
    ],
)
def test_init_keeps_references_to_files_and_writes_no_password(tmp_path, monkeypatch, user_info, expected):
    monkeypatch.chdir(tmp_path)
    for name in ("user", "password"):
        (tmp_path / name).write_text("text\n")
    [source] = parse_arguments([f"erp=postgresql://{user_info}@host/shop"])
    assert source.written_urls == [f"postgresql://{expected}@host/shop"]
