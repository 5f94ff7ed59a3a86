"""Helpers for tests that run a whole pipeline on the freight stores."""

from crossfeed.testbed.oracle import read_sample
from tests.waiting import wait_until


class SampleLog:
    """Samples of a pipeline's views, in the order in which they were read."""

    def __init__(self, environment, pipeline):
        self._environment = environment
        self._pipeline = pipeline
        self.samples = []

    def read_view(self, view_name):
        self._pipeline.wait_until_served(view_name)
        with self._pipeline.connect() as connection:
            self.samples.append(read_sample(connection, view_name))
        return self.samples[-1]

    def read_new_versions(self, view_name, count):
        """Sample until the view has advanced `count` times."""
        last_version = self.read_view(view_name).version + count
        wait_until(lambda: self.read_view(view_name).version >= last_version)

    def check_all(self):
        """Once the load has stopped, check every sample and each view's final version."""
        with self._environment.open_oracle() as oracle:
            for view_name in self._environment.views:
                self._pipeline.wait_until_served(view_name, oracle.get_last_positions())
                self.read_view(view_name)
            previous_samples = {}
            for sample in self.samples:
                previous = previous_samples.get(sample.view_name)
                if previous is None or sample != previous:
                    oracle.check_sample(sample)
                if previous:
                    assert sample.version >= previous.version
                    assert all(sample.positions[key] >= value for key, value in previous.positions.items())
                previous_samples[sample.view_name] = sample
