"""The fair mix's dashboards when they refresh by themselves, so that most queries are repeats."""

from random import Random

from crossfeed.testbed.mixes.base import Query
from crossfeed.testbed.mixes.fair import FairMix


class RefreshesMix(FairMix):
    origin_shares = {"repeat": 0.8, "new literals": 0.15, "new shape": 0.025, "lookup": 0.025}

    def _generate_new_shape(self, random: Random) -> Query:
        """Return a shape that is filtered by time."""
        while "WHERE created_at >=" not in (shape := self._generate_shape(random)).sql:
            pass
        return shape
