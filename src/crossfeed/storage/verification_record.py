"""The metadata record of scheduled verification. The active verifier writes it."""

import msgspec

VERIFICATION_KEY = "verification"


class CheckState(msgspec.Struct, frozen=True, omit_defaults=True):
    """The last attempt at one comparison. Times are Unix times.

    Attributes:
        verified_at: The start of the last attempt that found no difference.
        usage: The fraction of its shard's daily budget that the attempt took.
        difference: What it found.
        error: Why it did not finish.
        is_running: Stays set if the verifier dies meanwhile.
    """

    attempted_at: float = 0.0
    verified_at: float | None = None
    usage: float = 0.0
    difference: str | None = None
    error: str | None = None
    is_running: bool = False

    @property
    def is_finished(self) -> bool:
        return self.attempted_at > 0 and not (self.error or self.is_running)


class TableVerification(msgspec.Struct, frozen=True):
    """The comparisons of all shards of a view's `table`, or if that is None, of the view with its mirrors.

    `verified_at` is the oldest among them, and None until each has found no difference.
    """

    view_name: str
    table: str | None
    verified_at: float | None
    difference: str | None
    error: str | None


class VerificationRecord(msgspec.Struct, frozen=True):
    """The state of the schedule, and its summary `tables`.

    Attributes:
        epoch: The verifier that owns the record.
        checks: By `Check.key`.
        available_at: By `ShardId.key`, the Unix time at which the shard has a day's budget again.
        repaired_names: The views that have been repaired, and not found equal since.
    """

    epoch: int = 0
    checks: dict[str, CheckState] = {}
    available_at: dict[str, float] = {}
    repaired_names: frozenset[str] = frozenset()
    tables: tuple[TableVerification, ...] = ()
