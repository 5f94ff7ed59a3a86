"""What the commit gate knows of one standby."""

import msgspec


class StandbyState(msgspec.Struct, frozen=True):
    """The attributes of a `Standby` that the next session takes over."""

    is_awaited: bool
    slot_name: str = ""
    missed_lsn: int = 0


class Standby:
    """A server that a failover may promote. `state` is None if no earlier session has seen it.

    Attributes:
        is_awaited: Whether a position is published only after this server has flushed it.
        missed_lsn: The last LSN that was published after a timeout of the wait for this server.
        slot_name: Its `primary_slot_name`, if it has one and that is known.
    """

    def __init__(self, name: str, state: StandbyState | None) -> None:
        self.name = name
        state = state or StandbyState(is_awaited=False)
        self.is_awaited, self.slot_name, self.missed_lsn = state.is_awaited, state.slot_name, state.missed_lsn

    def get_state(self) -> StandbyState:
        return StandbyState(self.is_awaited, self.slot_name, self.missed_lsn)
