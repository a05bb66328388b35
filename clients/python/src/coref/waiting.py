"""The deadline of a wait for the service."""

import time

from .records import Json

_STALL_SECONDS = 3600


class Deadline:
    """The caller's timeout. Without one, a wait ends only once the work has stood still for an hour."""

    def __init__(self, timeout: float | None) -> None:
        self._timeout = timeout
        self._began = self._moved = time.monotonic()
        self._obstacle: str | None = None
        self._failures: tuple[int, int | None] | None = None
        self._failed = self._began

    def has_passed(self) -> bool:
        return self._timeout is not None and time.monotonic() - self._began > self._timeout

    def watch(self, obstacle: str | None) -> None:
        """Takes a sentence on where the work stands still, or None if it moves. Any change counts as progress."""
        if obstacle is None or obstacle != self._obstacle:
            self._obstacle, self._moved = obstacle, time.monotonic()
        elif self._timeout is None and time.monotonic() - self._moved > _STALL_SECONDS:
            raise TimeoutError(f"{obstacle} That has lasted an hour. The service goes on; see `coref status`.")

    def watch_epochs(self, epochs: Json) -> None:
        """An attempt that is running is waited for. It counts as progress once it has lasted for the hour."""
        failures = (epochs["next"], epochs.get("failures"))
        if failures != self._failures:
            self._failures, self._failed = failures, time.monotonic()
        elif epochs.get("running") and not epochs["stalled"]:
            if time.monotonic() - self._failed > _STALL_SECONDS:
                self.watch(None)
            return
        stuck = epochs["failing"] or epochs["stalled"]
        self.watch(f"Epoch {epochs['next']} is failing or has stalled." if stuck else None)
