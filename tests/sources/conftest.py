import pytest

from tests.sources.conformance import Writer
from tests.sources.stores import STORES, start_store


@pytest.fixture(scope="module", params=STORES)
def store(request, tmp_path_factory):
    with start_store(request.param, tmp_path_factory.mktemp(request.param)) as store:
        yield store


@pytest.fixture(scope="module")
def writer(store):
    return Writer(store)
