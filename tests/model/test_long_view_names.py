"""PostgreSQL truncates an identifier to 63 bytes, at a character boundary."""

import pytest

from crossfeed.config.loader import load_config
from crossfeed.model.errors import ConfigError

CONFIG = '[storage]\nurl = "./data"\n[sources.erp]\ntype = "postgres"\nurls = ["unused"]\n'


def load_views(directory, names):
    path = directory / "crossfeed.toml"
    path.write_text(CONFIG + "".join(f'[views."{name}"]\nsql = "unused"\n' for name in names), "utf-8")
    return list(load_config(path).views)


@pytest.mark.parametrize("names", [("v" * 63, "v" * 64), ("v" * 62, "v" * 62 + "é"), ("é" * 32, "é" * 33)])
def test_view_names_that_truncate_to_one_identifier_are_refused(tmp_path, names):
    with pytest.raises(ConfigError, match="63 bytes"):
        load_views(tmp_path, names)


def test_long_view_names_that_stay_distinct_are_accepted(tmp_path):
    names = ["v" * 62 + "east", "v" * 62 + "west"]
    assert load_views(tmp_path, names) == names
