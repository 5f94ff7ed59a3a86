import pytest

from tests.system.team.support import run_team_shop


@pytest.fixture(scope="module")
def shop(tmp_path_factory):
    with run_team_shop(tmp_path_factory.mktemp("shop")) as shop:
        yield shop
