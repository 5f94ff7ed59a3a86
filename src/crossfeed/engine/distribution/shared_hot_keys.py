"""The hot keys of relations that several stages of a group read.

Each reader exchanges its own copies, so only the choice of keys involves them all. A key is hot in at most
one input of a stage, and so in at most one of two *partners*: relations that any stage of the group joins.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from crossfeed.engine.distribution.partitioning import find_spreadable_relations
from crossfeed.model.hot_keys import NO_HOT_KEYS, HotKeyReport, HotKeys
from crossfeed.model.plan import Plan


class HotKeyRules:
    """A relation is in `spreadable_names` if every plan that has it can spread it."""

    def __init__(self, plans: Sequence[Plan]) -> None:
        self.spreadable_names = {stage.name for plan in plans for stage in plan.stages}
        self._partners: dict[str, set[str]] = defaultdict(set)
        for plan in plans:
            self.spreadable_names -= {stage.name for stage in plan.stages} - find_spreadable_relations(plan)
            for stage in plan.join_stages:
                for name in stage.inputs:
                    self._partners[name] |= {*stage.inputs} - {name}

    def merge_reports(
        self, reports: Mapping[str, Sequence[HotKeyReport]], hot_keys: Mapping[str, HotKeys]
    ) -> dict[str, HotKeyReport]:
        """Return one report for each relation, from those of its readers in one range."""
        used = {name: keys.hashes for name, keys in hot_keys.items()}
        merged = {}
        for name, items in sorted(reports.items()):
            excluded = {key_hash for partner in self._partners[name] for key_hash in used.get(partner, ())}
            hot = {
                key_hash: digest
                for key_hash, digest in items[0].hot.items()
                if key_hash not in excluded and all(key_hash in item.hot for item in items)
            }
            used[name] = used.get(name, set()) | hot.keys()
            merged[name] = HotKeyReport(hot, tuple({key_hash for item in items for key_hash in item.cold}))
        return merged

    def find_conflicts(self, hot_keys: Mapping[str, HotKeys]) -> dict[str, set[int]]:
        """Return, by relation, the keys that must be cold before a dataflow can follow these rules."""
        conflicts = {
            name: keys.hashes
            if name not in self.spreadable_names
            else keys.hashes & {h for n in self._partners[name] for h in hot_keys.get(n, NO_HOT_KEYS).hashes}
            for name, keys in hot_keys.items()
        }
        return {name: hashes for name, hashes in conflicts.items() if hashes}
