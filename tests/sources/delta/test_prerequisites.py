from pathlib import Path

import pytest

from crossfeed.model.errors import ConfigError
from tests.sources.delta.lake import FEED_PROPERTY, Lake, build_rates


def assert_refused(lake, name_parts, message):
    root = Path(lake.url).parent
    paths = sorted(root.rglob("*"))
    source = lake.create_source()
    with pytest.raises(ConfigError, match=message) as raised:
        source.check_prerequisites([source.describe_table(name_parts).schema])
    assert raised.value.hint
    assert sorted(root.rglob("*")) == paths


def test_missing_directory_is_not_created(lake):
    assert_refused(lake, ["rates"], "directory .*data lake does not exist")


@pytest.mark.parametrize(
    ("name_parts", "message"),
    [
        (["rate"], "(?s)'rate' does not exist.*are: empty, rates"),
        (["empty"], "is not a Delta table"),
        (["public", "rates"], "has a schema"),
    ],
)
def test_unknown_table(lake, name_parts, message):
    lake.create(build_rates([1]))
    Path(lake.url, "empty").mkdir()
    assert_refused(lake, name_parts, message)


def test_url_of_the_table_itself(lake):
    lake.create(build_rates([1]))
    assert_refused(Lake(f"{lake.url}/rates"), ["rates"], "is itself a table")


def test_undeclared_table(lake):
    lake.write(build_rates([1]))
    assert_refused(lake, ["rates"], r"\[sources.warehouse.tables.rates\] with primary_key")


def test_missing_key_column(lake):
    lake.create(build_rates([1]), primary_key=["carrier"])
    assert_refused(lake, ["rates"], "(?s)'carrier'.*does not exist.*id, rate, zone")


def test_feed_not_enabled(lake):
    lake.create(build_rates([1]), properties={FEED_PROPERTY: "false"})
    assert_refused(
        lake, ["rates"], rf"ALTER TABLE delta.`.*/rates` SET TBLPROPERTIES \({FEED_PROPERTY} = true\)"
    )


@pytest.mark.parametrize("url_format", ["{}/", "file://{}"])
def test_names_match_in_any_letter_case(lake, url_format):
    lake.create(build_rates([1, 2]), "Rates", primary_key=["ID"])
    lake.url = url_format.format(lake.url)
    description = lake.create_source().describe_table(["rates"])
    assert (description.schema.name, description.schema.primary_key) == ("Rates", ("id",))
    assert description.estimated_row_count == 2


def test_file_url_of_missing_directory_is_not_created(lake):
    source = Lake(f"file://{lake.url}").create_source()
    with pytest.raises(ConfigError, match="does not exist"):
        source.describe_table(["rates"])
    assert not Path(lake.url).exists()


def test_problems_of_all_tables_are_reported_together(lake):
    names = ["rates", "zones"]
    for name in names:
        lake.create(build_rates([1]), name, properties={FEED_PROPERTY: "false"})
    source = lake.create_source()
    with pytest.raises(ConfigError, match=r"(?s)rates.*zones"):
        source.check_prerequisites([source.describe_table([name]).schema for name in names])
