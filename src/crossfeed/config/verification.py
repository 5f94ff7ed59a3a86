"""The `[verification]` section."""

from pydantic import ByteSize, Field

from crossfeed.config.base import Section


class VerificationConfig(Section):
    """The schedule of the verifier, and its budget for each source shard.

    Attributes:
        max_bytes_per_day: The bytes that comparisons and repairs read from the shard.
        max_seconds_per_day: The time for which they query it, one query at a time.
        interval_seconds: The shortest time between two comparisons of a table.
        repair: Rebuilds a view that differs.
    """

    max_bytes_per_day: ByteSize = Field(gt=0)
    max_seconds_per_day: float = Field(gt=0, le=86400)
    interval_seconds: float = Field(default=86400.0, ge=1)
    repair: bool = True
