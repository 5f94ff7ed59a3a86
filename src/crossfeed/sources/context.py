"""What a connector is given: one shard's configuration, query budget and meters."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from crossfeed.config.sources import BaseSourceConfig
from crossfeed.sources.metering import EgressMeter
from crossfeed.sources.rate_limit import RateLimiter, ResultT
from crossfeed.sources.waits import WaitTracker

ConfigT = TypeVar("ConfigT", bound=BaseSourceConfig)


@dataclass(frozen=True)
class ShardContext(Generic[ConfigT]):
    """One shard of a configured source.

    Attributes:
        pipeline_id: 12 hex digits that are unique to the pipeline's storage. Use them in the names of
            objects created in the source.
        rate_limiter: The query budget, which `send_request` and `charge_request` keep.
        meter: Has each request and the bytes of its reply. The caller of a method sets their cause.
        waits: Where a connector names each wait that can last, such as for a transaction or a lock.
    """

    source_name: str
    shard: int
    config: ConfigT
    pipeline_id: str
    rate_limiter: RateLimiter = field(default_factory=lambda: RateLimiter(None))
    meter: EgressMeter = field(default_factory=EgressMeter)
    waits: WaitTracker = field(default_factory=WaitTracker)

    @property
    def url(self) -> str:
        return self.config.urls[self.shard]

    @property
    def label(self) -> str:
        """The shard's name in messages."""
        suffix = f" shard {self.shard}" if len(self.config.urls) > 1 else ""
        return f"source {self.source_name!r}{suffix}"

    def send_request(self, request: Callable[[], ResultT]) -> ResultT:
        """Call `request` within the query budget, and again while it raises `ThrottledError`."""

        def send_once() -> ResultT:
            self.charge_request()
            return request()

        return self.rate_limiter.retry_fairly(send_once)

    def charge_request(self) -> None:
        """Wait for the query budget, and count the request."""
        self.rate_limiter.acquire()
        self.meter.add("log", query_count=1)

    def record_bytes(self, byte_count: int) -> None:
        """Count bytes from the source."""
        self.meter.add("log", source_byte_count=byte_count)
