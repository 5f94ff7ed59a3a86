"""The cost of each access path of one mirror, and the choice among them.

See journal/decisions/planner/access-paths.md.

Costs are dollars: traffic in both directions, plus the source's CPU time.
The log is left out, since every path reads it.
`max_mirror_bytes`, the query budget and the source's history are constraints, not costs.
"""

from dataclasses import dataclass

from crossfeed.columnar.arrays import is_variable_width
from crossfeed.config.sources import BaseSourceConfig
from crossfeed.model.access import AccessEstimate, AccessPath, LookupTotals
from crossfeed.model.plan import Mirror
from crossfeed.model.status import LAGGING_THRESHOLD, MAX_LAG_SECONDS

_CPU_COST_PER_SECOND = 0.04 / 3600
_SECONDS_PER_QUERY = 500e-6
_SECONDS_PER_KEY = 8e-6
_SECONDS_PER_ROW = 3e-6
_BYTES_PER_QUERY = 250
_REQUEST_BYTES_PER_KEY = 6
_STORED_TEXT_SIZE = 24
_KEYS_PER_QUERY = 10_000
_MIN_PARTIAL_ROW_COUNT = 50_000
"""A smaller table costs less to scan than a few minutes of lookups do."""
_MAX_PARTIAL_COST_SHARE = 0.8
"""Estimates err and lookups go on, so a partial mirror must promise to cost at most this share of a scan."""
_KEYS_PER_LOAD_STEP = 250_000
_MAX_ROWS_PER_LOAD_STEP = 2_000_000
"""The rows of one lookup are read by one query and held in memory together, while a scan has chunks."""
_MAX_LOAD_SHARE = 0.5
"""The share of the view's time, and of the source's query budget, that lookups may use."""
_MAX_HISTORY_SHARE = 0.8
_MAX_BUDGET_SHARE = 0.8
"""A mirror grows to a wider path only if it then has room, so that it does not shrink again at once."""


def can_shrink_mirrors(config: BaseSourceConfig) -> bool:
    """Return whether `config` can make a mirror partial whose rows have been paid for already."""
    return config.access in ("lookup", "prefilter") or config.max_mirror_bytes is not None


@dataclass(frozen=True)
class Choice:
    path: AccessPath
    reason: str


@dataclass(frozen=True)
class Observation:
    """The live statistics of a mirror.

    Attributes:
        spent_cost: Of all lookups since the view was published or the mirror took this path.
        recent: The lookups of the last `window_seconds`.
        lag_seconds: How late the source's log is, unless capture is catching up.
        backlog_seconds: How far the view is behind the logs that have been captured.
        is_scanning: Whether the mirror is already moving to a wider path.
    """

    path: AccessPath
    row_count: int
    byte_count: int
    peak_row_count: int
    spent_cost: float
    recent: LookupTotals
    window_seconds: float
    lag_seconds: float
    backlog_seconds: float
    is_scanning: bool


@dataclass(frozen=True)
class CostModel:
    mirror: Mirror
    estimate: AccessEstimate
    config: BaseSourceConfig

    def choose_first_path(self, is_scan_free: bool) -> Choice:
        """Return the path with which to load the mirror. `is_scan_free` if another view pays for the rows."""
        if forced := self._find_forced_path():
            return forced
        paths = [path for path in self._list_paths() if not self._find_load_obstacle(path)]
        budget, row_size = self.config.max_mirror_bytes, self._estimate_stored_row_size()
        fitting = [p for p in paths if budget is None or self.estimate.count_rows(p) * row_size <= budget]
        widest = fitting[0] if fitting else paths[-1]
        best = min(fitting or [widest], key=self.estimate_load_cost)
        share = self.estimate_load_cost(best) / (self.estimate_load_cost(widest) or 1)
        if widest != "mirror":
            return Choice(best, "a full mirror would exceed max_mirror_bytes")
        if best == widest or share > _MAX_PARTIAL_COST_SHARE:
            return Choice(widest, self._explain_full_mirror())
        if self.estimate.row_count < _MIN_PARTIAL_ROW_COUNT:
            return Choice(widest, "the table is small")
        if is_scan_free:
            return Choice(widest, "another view reads the whole table")
        return Choice(best, f"it costs about {share:.1%} of a full scan")

    def choose_next_path(self, observed: Observation) -> Choice | None:
        """Return the path to which a published mirror should move, or None if it should stay."""
        paths, budget = self._list_paths(), self.config.max_mirror_bytes
        if self.estimate.profile.history_seconds == 0:
            paths = paths[paths.index(observed.path) :]  # There are no pages either.
        if forced := self._find_forced_path():
            return forced if forced.path != observed.path and forced.path in paths else None
        index = paths.index(observed.path)
        if index and (obstacle := self._find_obstacle(observed.path)):
            return Choice(paths[index - 1], obstacle)
        if budget is not None and observed.byte_count > budget:
            narrower = [path for path in paths[index + 1 :] if not self._find_obstacle(path)]
            return Choice(narrower[-1], "the mirror exceeded max_mirror_bytes") if narrower else None
        if index == 0:
            return None
        wider = paths[index - 1]
        row_size = (
            observed.byte_count / observed.row_count
            if observed.row_count
            else self._estimate_stored_row_size()
        )
        wider_size = max(self.estimate.count_rows(wider), observed.peak_row_count) * row_size
        if budget is not None and wider_size > _MAX_BUDGET_SHARE * budget:
            return None
        reason = self._find_reason_to_scan(observed, wider)
        return Choice(wider, reason) if reason else None

    def explain_excess_size(self, path: AccessPath) -> str:
        """Return why a mirror on `path` cannot shrink to `max_mirror_bytes`."""
        narrowest = self._list_paths()[-1]
        if path == narrowest:
            return "the view may need all of its rows"
        return self._find_obstacle(narrowest) or f'access = "{self.config.access}"'

    def estimate_load(self, path: AccessPath) -> LookupTotals:
        """Return what it takes to fill the mirror."""
        key_count = round(self.estimate.key_count) * self.mirror.shard_count if path == "lookup" else 0
        row_count, query_count = round(self.estimate.count_rows(path)), -(-key_count // _KEYS_PER_QUERY)
        byte_count = round(row_count * self.estimate.profile.row_size + query_count * _BYTES_PER_QUERY)
        return LookupTotals(0, 0, key_count, row_count, query_count, byte_count)

    def estimate_load_cost(self, path: AccessPath) -> float:
        return self.compute_cost(self.estimate_load(path))

    def estimate_lookup_size(self, key_count: int, batch_count: int) -> int:
        """Return the bytes that the source should send for `key_count` keys in `batch_count` batches."""
        load = self.estimate_load("lookup")
        rows_per_key = load.row_count / load.key_count if load.key_count else 1.0
        query_count = max(batch_count * self.mirror.shard_count, key_count // _KEYS_PER_QUERY)
        return round(
            key_count * rows_per_key * self.estimate.profile.row_size + query_count * _BYTES_PER_QUERY
        )

    def compute_cost(self, totals: LookupTotals) -> float:
        seconds = (
            totals.query_count * _SECONDS_PER_QUERY
            + totals.key_count * _SECONDS_PER_KEY
            + totals.row_count * _SECONDS_PER_ROW
        )
        byte_count = totals.source_byte_count + totals.key_count * _REQUEST_BYTES_PER_KEY
        return byte_count / 1e9 * self.config.egress_cost_per_gb + seconds * _CPU_COST_PER_SECOND

    def _estimate_stored_row_size(self) -> float:
        types = self.mirror.table.arrow_schema.types
        size = sum(_STORED_TEXT_SIZE if is_variable_width(item) else item.bit_width / 8 for item in types)
        return max(size, self.estimate.profile.row_size)

    def _list_paths(self) -> list[AccessPath]:
        """Return the paths that the plan allows, widest first. A filtered log cannot feed a full mirror."""
        paths: list[AccessPath] = [] if self.mirror.table.predicate else ["mirror"]
        if self.mirror.predicate:
            paths.append("prefilter")
        if self.mirror.semijoin:
            paths.append("lookup")
        return paths

    def _find_obstacle(self, path: AccessPath) -> str | None:
        """Return why `path` may not be used."""
        profile, semijoin = self.estimate.profile, self.mirror.semijoin
        if not self.estimate.needs_lookups(path):
            return None
        if profile.history_seconds == 0:
            return "the store cannot look up rows as of a position"
        if path == "lookup" and semijoin and profile.indexed_columns.isdisjoint(semijoin.columns):
            return f"the source has no index on {', '.join(semijoin.columns)}"
        return self._find_history_obstacle(path) if self.config.access == "auto" else None

    def _find_history_obstacle(self, path: AccessPath) -> str | None:
        """Return how the lookups of `path` could hold back other sources while the log is late."""
        profile, max_delay = self.estimate.profile, self.config.max_log_delay
        if profile.history_seconds < max_delay:
            return (
                f"the source's history of {profile.history_seconds:.0f} s is shorter than the "
                f"max_log_delay of {max_delay:.0f} s"
            )
        has_external_keys = path == "lookup" and self.estimate.has_external_keys
        if has_external_keys and profile.has_session_history and max_delay > MAX_LAG_SECONDS:
            return (
                "after capture reconnects, lookups would hold back other sources by the log's delay, and "
                f"max_log_delay is above {MAX_LAG_SECONDS:.0f} s"
            )
        return None

    def _find_load_obstacle(self, path: AccessPath) -> str | None:
        """Return why the mirror may not be loaded by `path`."""
        row_count = self.estimate.count_rows(path) / max(self.estimate.key_count / _KEYS_PER_LOAD_STEP, 1)
        if path == "lookup" and row_count > _MAX_ROWS_PER_LOAD_STEP:
            return f"one lookup would return about {row_count:,.0f} rows"
        return self._find_obstacle(path)

    def _find_forced_path(self) -> Choice | None:
        access, paths = self.config.access, self._list_paths()
        if access == "auto":
            return None
        reason = f'access = "{access}"'
        allowed = {"mirror": (), "lookup": ("lookup",), "prefilter": ("lookup", "prefilter")}[access]
        candidates = [path for path in reversed(paths) if path in allowed]
        if possible := [path for path in candidates if not self._find_obstacle(path)]:
            return Choice(possible[0], reason)
        obstacle = self._find_obstacle(candidates[0]) if candidates else "the view may need every row"
        return Choice(paths[0], f"{reason}, but {obstacle}" if allowed else reason)

    def _explain_full_mirror(self) -> str:
        best = min(self._list_paths(), key=self.estimate_load_cost)
        is_cheaper = self.estimate_load_cost(best) < _MAX_PARTIAL_COST_SHARE * self.estimate_load_cost(
            "mirror"
        )
        if is_cheaper and (obstacle := self._find_load_obstacle(best)):
            saving = (
                self.estimate_load("mirror").source_byte_count - self.estimate_load(best).source_byte_count
            )
            return f"{obstacle}; otherwise the {best} path would save about {saving:,} bytes"
        return "no other path is expected to save a fifth of a scan"

    def _find_reason_to_scan(self, observed: Observation, wider: AccessPath) -> str | None:
        if observed.is_scanning:
            return "the scan has begun"
        if observed.lag_seconds > _MAX_HISTORY_SHARE * self.estimate.profile.history_seconds:
            return "the log's delay approached the end of the source's history"
        # Buying once the rent has reached the price costs at most twice the best choice in hindsight.
        if observed.spent_cost > self.estimate_load_cost(wider):
            return "lookups had cost as much as a scan"
        is_busy = observed.recent.seconds > _MAX_LOAD_SHARE * observed.window_seconds
        if is_busy and observed.backlog_seconds > LAGGING_THRESHOLD:
            return "the view was lagging, and lookups took most of its time"
        query_budget = (self.config.max_queries_per_second or float("inf")) * self.mirror.shard_count
        if observed.recent.query_count > _MAX_LOAD_SHARE * query_budget * observed.window_seconds:
            return "lookups used most of max_queries_per_second"
        return None
