import pytest

from crossfeed.config.loader import load_config
from crossfeed.model.errors import ConfigError

SAMPLE = """[storage]
url = "/data"

[sources.erp]
type = "postgres"
urls = ["postgresql://user:hunter2@host/db"]
max_queries_per_second = 2000

[views.orders]
sql = '''
SELECT id FROM erp.orders
WHERE city <> 'Tromsø'
'''
"""


def load_text(directory, text, encoding="utf-8"):
    path = directory / "crossfeed.toml"
    path.write_bytes(text.encode(encoding))
    return load_config(path)


@pytest.mark.parametrize(
    "text",
    [
        "\N{BYTE ORDER MARK}" + SAMPLE,
        SAMPLE.replace("\n", "\r\n"),
        SAMPLE.replace("\n", "\r"),
        SAMPLE.replace("2000", '"2000"  # 弗褂 ✅').rstrip(),
    ],
    ids=["byte-order-mark", "crlf", "cr", "quoted-number-and-comment"],
)
def test_file_as_editors_save_it_gives_the_same_config(tmp_path, text):
    assert load_text(tmp_path, text) == load_text(tmp_path, SAMPLE)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("[storage]", "```toml\n[storage]", "Markdown code fence"),
        ("urls = ", "urls =\N{NO-BREAK SPACE}", "NO-BREAK SPACE"),
        ('"postgres"', "“postgres”", "LEFT DOUBLE QUOTATION MARK"),
        ('"postgres"', "postgres", "between quotes"),
        ('"postgres"', '"Postgres"', "sources.erp.type cannot be 'Postgres'"),
        ("2000", "2,000", "Write numbers as"),
        ('"/data"', r'"C:\Users\mo"', "single quotes"),
        ('"/data"', '"~no-such-user/data"', "the path '~no-such-user/data' is invalid"),
        ('"/data"', '"s3://key:hunter2@bucket"', "contains credentials"),
        ("sources.erp", 'sources."my erp"', "a source's name has at most"),
        ("[storage]", '[metadata]\nurls = ["http://u:hunter2@h"]\n[storage]', "must be etcd://HOST:PORT"),
        (SAMPLE, "", "has no settings"),
    ],
    ids=lambda value: value[:20],
)
def test_mistake_is_named_without_the_password(tmp_path, old, new, expected):
    with pytest.raises(ConfigError, match=expected) as raised:
        load_text(tmp_path, SAMPLE.replace(old, new))
    assert "hunter2" not in str(raised.value)


def test_utf16_file_is_refused_with_the_fix(tmp_path):
    with pytest.raises(ConfigError, match="Save the file as UTF-8"):
        load_text(tmp_path, SAMPLE, "utf-16")


@pytest.mark.parametrize(
    ("text", "expected_parts"),
    [
        (
            '[storage]\nurll = "a"\n[cluster]\nstandby_count = 9',
            ["storage.urll", "standby_count", "key views"],
        ),
        ('[storage]\nurl = "${UNSET_A}"\n[views.a.export]\nurl = "${UNSET_B}"', ["UNSET_A=", "UNSET_B="]),
    ],
)
def test_all_problems_of_a_file_are_reported_at_once(tmp_path, text, expected_parts):
    (tmp_path / "crossfeed.toml").write_text(text)
    with pytest.raises(ConfigError) as raised:
        load_config(tmp_path / "crossfeed.toml")
    assert all(part in str(raised.value) for part in expected_parts)
    assert "storage.url is missing" not in str(raised.value)


@pytest.mark.parametrize(
    ("url", "message"),
    [
        ("./lake/", "views.b.export.url equals views.a.export.url"),
        ("my lake/b", "contains ' '"),
        ("data", "equals storage.url"),
        ("s3://key:hidden@bucket/b", "contains credentials"),
        ("gs://bucket/b", "must be a directory or s3://bucket/prefix"),
    ],
)
def test_unusable_export_location_is_refused(tmp_path, url, message):
    (tmp_path / "crossfeed.toml").write_text(
        'storage.url = "data"\nsources.erp = { type = "postgres", urls = ["unused"] }\n'
        f'views.a = {{ sql = "", export.url = "lake" }}\nviews.b = {{ sql = "", export.url = "{url}" }}'
    )
    with pytest.raises(ConfigError, match=message) as raised:
        load_config(tmp_path / "crossfeed.toml")
    assert "hidden" not in str(raised.value)
