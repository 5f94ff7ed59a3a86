import json

import pytest

from crossfeed.model.status import ShardStatus, ViewStatus
from crossfeed.serving.sessions.status import encode_status_variable
from crossfeed.serving.store.view_state import ViewState


@pytest.mark.parametrize(("complete_at", "expected_now"), [(1000.5, 1000.0), (1047.0, None)])
def test_lag_is_unknown_while_a_position_shows_that_the_clock_is_behind(complete_at, expected_now):
    shard = ShardStatus(
        source="erp", shard=0, generation=1, position="0/1", complete_at=complete_at, status="fresh"
    )
    views = {"orders": ViewState(ViewStatus("orders", 1, (shard,)), None)}
    assert json.loads(encode_status_variable(views, 1000.0))[0]["now"] == expected_now
