import pytest

from tests.system.rebuild.support import ObservedPipeline


@pytest.fixture(scope="module")
def pipeline(environment):
    """A running pipeline over the module's freight `environment`, with every view published."""
    with ObservedPipeline(environment.config_path) as pipeline:
        for view_name in environment.views:
            pipeline.wait_until_served(view_name, timeout_seconds=120)
        yield pipeline
