"""Hot keys: values of a stage's partition key that have too many rows for one partition.

They are committed in the view's record, together with the rows that they place.
`crossfeed.engine.distribution.hot_keys` finds them and joins their rows.
"""

from collections import ChainMap
from collections.abc import Mapping, Sequence

import msgspec

KeyDigests = dict[int, bytes]
"""A set of keys: by the 64-bit hash of each, a digest that tells it from other keys with that hash."""


class HotKeys(msgspec.Struct, frozen=True):
    """One relation's hot keys, `before` and `after` the next step."""

    before: KeyDigests = {}
    after: KeyDigests = {}

    @property
    def hashes(self) -> set[int]:
        return {*self.before, *self.after}


class HotKeyReport(msgspec.Struct, frozen=True):
    """The keys that one range has found to be `hot`, and the hashes of those that are `cold` in it."""

    hot: KeyDigests = {}
    cold: tuple[int, ...] = ()


NO_HOT_KEYS = HotKeys()


def advance_hot_keys(
    hot_keys: Mapping[str, HotKeys], reports: Sequence[Mapping[str, HotKeyReport]]
) -> dict[str, HotKeys]:
    """Return the successor of a step's `hot_keys`. `reports` has an item for each range, by relation name."""
    results = {}
    for name in reports[0]:
        keys = ChainMap(hot_keys.get(name, NO_HOT_KEYS).after, *(report[name].hot for report in reports))
        cold = set(keys).intersection(*(report[name].cold for report in reports))
        after = {key_hash: keys[key_hash] for key_hash in sorted(keys.keys() - cold)}
        results[name] = HotKeys(hot_keys.get(name, NO_HOT_KEYS).after, after)
    return {name: item for name, item in results.items() if item != NO_HOT_KEYS}


def cool_hot_keys(hot_keys: Mapping[str, HotKeys], hashes: Mapping[str, set[int]]) -> dict[str, HotKeys]:
    """Return `hot_keys` for a step that ends the spreading of `hashes`, which are by relation name."""
    return {
        name: HotKeys(
            keys.before, {h: item for h, item in keys.after.items() if h not in hashes.get(name, ())}
        )
        for name, keys in hot_keys.items()
    }
