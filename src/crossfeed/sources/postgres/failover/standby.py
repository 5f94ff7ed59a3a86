"""What the commit gate knows of one standby."""

import msgspec


class StandbyState(msgspec.Struct, frozen=True):
    """The attributes of a `Standby` that the next session takes over."""

    is_awaited: bool
    slot_name: str = ""


class Standby:
    """A server that a failover may promote. `state` is None if no earlier session has seen it.

    Attributes:
        is_awaited: Whether a position is published only after this server has flushed it.
        missed_lsn: The last LSN that was published after a timeout of the wait for this server.
        slot_name: Its `primary_slot_name`, if it has one and that is known.
    """

    def __init__(self, name: str, state: StandbyState | None) -> None:
        self.name = name
        self.is_new = state is None
        self.is_awaited, self.slot_name = (state.is_awaited, state.slot_name) if state else (False, "")
        self.missed_lsn = 0

    def get_state(self) -> StandbyState:
        return StandbyState(self.is_awaited, self.slot_name)
