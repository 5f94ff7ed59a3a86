"""Two URLs of one database are refused as shards, in every connector."""

import pytest

from crossfeed.catalog.source_catalog import SourceCatalog
from crossfeed.config.pipeline import Config
from crossfeed.model.errors import ConfigError
from tests.sources.stores import STORES, start_store

pytestmark = [pytest.mark.integration, pytest.mark.slow]


def describe_shards(source, urls):
    section = source.context.config.model_copy(update={"urls": urls})
    config = Config.model_construct(sources={"store": section})
    return SourceCatalog(config, "0" * 12).describe_table("store", ["items"])


@pytest.mark.parametrize("store_type", STORES)
def test_only_different_databases_are_shards(store_type, tmp_path):
    with (
        start_store(store_type, tmp_path / "first") as first,
        start_store(store_type, tmp_path / "second") as second,
    ):
        url = first.source.context.url
        assert describe_shards(first.source, [url, second.source.context.url]).shard_count == 2
        alias = f"file://{url}/" if store_type == "delta" else url.replace("127.0.0.1", "localhost")
        with pytest.raises(ConfigError, match=r"shards 0 and 2 .* same data"):
            describe_shards(first.source, [url, second.source.context.url, alias])
