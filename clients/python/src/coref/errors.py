"""What can go wrong. Each message says what to do."""

from typing import Any

from .records import Entity, parse


class CorefError(Exception):
    """Any of the others."""


class Unavailable(CorefError):
    """No node could answer in time. A write may or may not have been stored; repeating it does no harm.

    A generator that was given to `ingest` is partly used up, and has to be made anew.
    """


class Conflict(CorefError):
    """All was stored, but of different mentions with one id only one is resolved."""


class BackupFailed(CorefError):
    """A backup could not be made or restored. The earlier backups are as they were."""


class Refused(CorefError):
    """The service said no, and would again. `problem` is its RFC 9457 document."""

    def __init__(self, detail: str, status: int, problem: dict[str, Any]) -> None:
        super().__init__(detail)
        self.status = status
        self.problem = problem


class BadInput(Refused):
    """A mention or a parameter is wrong."""


class NotFound(Refused):
    """The snapshot has nothing with this id."""


class Ambiguous(Refused):
    """The entity was split, and its id may stand for any of the `candidates`. Choose one, and keep its id."""

    @property
    def candidates(self) -> list[Entity]:
        """Those with most of the id's mentions come first."""
        common: dict[str, Any] = {"epoch": self.problem.get("epoch"), "attrs": {}}
        return [parse(Entity, common | candidate) for candidate in self.problem["candidates"]]


class Expired(Refused):
    """The epoch, or the cursor's, is no longer retained. Start again at the newest."""


class Forked(Expired):
    """The service was restored or founded anew, so its changes do not lead on from your epoch. Read a snapshot."""


class Erased(Refused):
    """The mention was erased, and its id cannot be used again."""
