"""Staged fan-outs: rewriting many joined rows over several versions, and showing them in one.

While one is staged, the view and the *held* relations, which are the changed dimensions, store two
snapshots. `TAG_COLUMN` tells them apart, by the fan-out's `tag`:

- `tag`: the row is only in the new snapshot. Readers hide it until the fan-out ends.
- `-tag`: the row is only in the old snapshot. Its `id0` is negated, so that keys stay unique.
- Any other value: readers show the row.

The step that ends the fan-out deletes the view's rows with `-tag` by a patch whose first column is
`TAG_COLUMN`. So the size of that delta does not depend on the fan-out (journal/fan-out.md).
"""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

TAG_COLUMN = "tag"
MAX_WATERMARK = 2**63 - 1


class FanOut(msgspec.Struct, frozen=True):
    """A staged fan-out, before a step.

    Attributes:
        tag: The view's next row id when the fan-out began.
        relations: The held relations. Their sources may advance only while `next_watermark` is 0.
        watermark: The view has both snapshots for each `id0` below this. Elsewhere it has the old one,
            without tags.
        next_watermark: The watermark after the step. `MAX_WATERMARK` switches to the new snapshot.
        is_cancelled: The watermark returns to 0, and one more step then rewrites all rows at once.
    """

    tag: int
    relations: tuple[str, ...]
    watermark: int = 0
    next_watermark: int = 0
    is_cancelled: bool = False

    @property
    def is_starting(self) -> bool:
        return self.next_watermark == 0 and not self.is_cancelled

    @property
    def is_ending(self) -> bool:
        return self.watermark == 0 if self.is_cancelled else self.next_watermark == MAX_WATERMARK

    def cancel(self) -> "FanOut":
        return replace(self, next_watermark=0, is_cancelled=True)

    def advance_watermark(self, limits: Iterable[int]) -> "FanOut | None":
        """Return the state after the step. `limits` has the highest next watermark that each range allows."""
        if self.is_ending:
            return None
        next_watermark = 0 if self.is_cancelled else min(limits)
        return replace(self, watermark=self.next_watermark, next_watermark=next_watermark)
