import pytest

from tests.sources.delta.lake import Lake


@pytest.fixture
def lake(tmp_path):
    return Lake(tmp_path / "data lake")
