"""The faults that can be injected, and the lag that is promised during each."""

import random
from collections.abc import Sequence
from typing import NamedTuple, Self

from msgspec.structs import replace

from crossfeed.model.errors import ConfigError
from crossfeed.testbed.checks.freshness import STALE_DETECTION_SECONDS
from crossfeed.testbed.runner.history import ONE_NODE_MAX_LAG_SECONDS, Fault

SOURCES = ("erp", "tms", "crm")
"""The sources that are reached over the network."""
NODE_TARGETS = (
    *("coordinator", "worker", "compactor", "gateway", "query", "exporter"),
    *(f"capture-{source}" for source in (*SOURCES, "warehouse")),
)
HOST_TARGETS = (*NODE_TARGETS, "etcd", "minio", "third-of-workers", "one-of-each", "all-minio", "everything")
OUTAGE_TARGETS = ("all-minio", "everything")
PARTITION_KINDS = (
    *("partition", "drop-sent", "drop-received"),
    *("partition-except-etcd", "partition-from-coordinator", "partition-from-workers"),
    *("partition-from-minio", "slow-link", "delayed-link"),
)
HOST_KINDS = (
    "kill",
    "pause",
    "slow",
    "slow-disk",
    *PARTITION_KINDS,
    "empty-disk",
    "old-disk",
    "full-disk",
    "corrupt-cache",
)
SOURCE_KINDS = ("cut", "blackhole", "delay-log")

_MATRIX_KINDS = ("kill", "pause", "partition", "drop-sent", "drop-received", "empty-disk", "old-disk")
_MATRIX_TARGETS = ("coordinator", "worker", "compactor", "gateway", "capture-erp", "etcd", "minio")
_SLOW_KINDS = ("slow", "slow-link", "delayed-link", "slow-disk")
_SLOW_TARGETS = ("coordinator", "worker", "compactor", "gateway", "capture-erp")
_DELAYED_LOG_MAX_LAG_SECONDS = 5.0
_DELAYED_DELIVERY_SHARE = 0.15


class FaultSpec(NamedTuple):
    """A fault of `kind` on the active process of `target`, which is repaired after `duration_seconds`."""

    kind: str
    target: str
    duration_seconds: float

    @classmethod
    def parse(cls, text: str, default_duration_seconds: float) -> Self:
        """Parse `KIND:TARGET` or `KIND:TARGET:SECONDS`."""
        kind, target, seconds, *rest = [part.strip() for part in f"{text}::".split(":")]
        targets = HOST_TARGETS if kind in HOST_KINDS else SOURCES if kind in SOURCE_KINDS else ()
        if target not in targets or any(rest) or not (seconds or "0").isdecimal():
            raise ConfigError(
                f"{text!r} is not a fault.",
                hint=f"Write KIND:TARGET or KIND:TARGET:SECONDS. The kinds {', '.join(HOST_KINDS)} take the "
                f"targets {', '.join(HOST_TARGETS)}. The kinds {', '.join(SOURCE_KINDS)} take the targets "
                f"{', '.join(SOURCES)}.",
            )
        duration_seconds = float(seconds or default_duration_seconds)
        if target == "everything" and (
            kind not in ("kill", "pause") or duration_seconds >= STALE_DETECTION_SECONDS
        ):
            raise ConfigError(
                f"{text!r} leaves no gateway whose status could be checked.",
                hint=f"The target everything takes kill or pause, for under {STALE_DETECTION_SECONDS:g} s.",
            )
        return cls(kind, target, duration_seconds)

    @property
    def needs_private_network(self) -> bool:
        return self.kind in PARTITION_KINDS or self.target in ("minio", "one-of-each")

    @property
    def hold_seconds(self) -> float:
        """A log's delay is `duration_seconds`, and is held for longer so that late changes arrive."""
        return self.duration_seconds * (1 + _DELAYED_DELIVERY_SHARE * (self.kind == "delay-log"))

    def build_faults(self, started_at: float, ended_at: float, recovered_at: float) -> list[Fault]:
        """Return the entries for the history, with what is promised during this fault."""
        name = f"{self.kind}:{self.target}"
        if self.kind == "delay-log":
            fault = Fault(name, started_at, ended_at, _DELAYED_LOG_MAX_LAG_SECONDS)
            return [
                replace(fault, delayed_source=self.target, delay_seconds=self.duration_seconds),
                Fault(f"catch-up after {name}", ended_at, recovered_at),
            ]
        fault = Fault(name, started_at, ended_at, recovery_seconds=recovered_at - ended_at)
        if self.kind in SOURCE_KINDS:
            return [replace(fault, unreachable_source=self.target)]
        if self.target in OUTAGE_TARGETS:
            return [replace(fault, stops_all_views=True)]
        if self.target in NODE_TARGETS:
            return [replace(fault, max_lag_seconds=ONE_NODE_MAX_LAG_SECONDS)]
        return [fault]


def build_matrix(duration_seconds: float, seed: int, optional_targets: Sequence[str]) -> list[FaultSpec]:
    """Return every kind crossed with every target, shuffled, and then the slow nodes."""
    specs = [
        FaultSpec(kind, target, duration_seconds)
        for kind in _MATRIX_KINDS
        for target in (*_MATRIX_TARGETS, *optional_targets)
    ]
    specs += [FaultSpec(kind, "third-of-workers", duration_seconds) for kind in ("kill", "pause")]
    random.Random(seed).shuffle(specs)
    return specs + [
        FaultSpec(kind, target, duration_seconds)
        for kind in _SLOW_KINDS
        for target in (*_SLOW_TARGETS, *optional_targets)
    ]
