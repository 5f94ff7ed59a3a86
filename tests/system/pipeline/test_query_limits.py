"""A pipeline whose sources refuse requests above their limits."""

import pytest

from crossfeed.testbed.environment import FreightEnvironment
from crossfeed.testbed.limits import QueryLimits
from crossfeed.testbed.pipeline import Pipeline
from tests.system.pipeline.checks import SampleLog

pytestmark = [pytest.mark.system, pytest.mark.slow]

# The configuration allows far more, so only the retries keep capture running.
LIMITS = {
    "tms": QueryLimits(queries_per_second=8),
    "warehouse": QueryLimits(max_concurrent_requests=1, latency_seconds=0.03),
}


def test_view_is_exact_while_sources_throttle_capture():
    with (
        FreightEnvironment(limits=LIMITS) as environment,
        Pipeline(environment.config_path, worker_count=1) as pipeline,
    ):
        log = SampleLog(environment, pipeline)
        with environment.create_load():
            log.read_new_versions("freight", 40)
        log.check_all()
        for source in LIMITS:
            [counts] = environment.get_request_counts(source)
            assert counts.refusal_counts
        assert "throttling" not in pipeline.log_path.read_text()
