"""The calls of `Client` that make and restore backups. The service's nodes read and write the target."""

import json
import logging
import os
import time
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Literal

from .errors import BackupFailed
from .reading import Reader
from .records import Json, Snapshot, parse
from .waiting import Deadline

_POLL_SECONDS = 0.25
_MOST_FAILURES = 20


@dataclass(frozen=True)
class Backup:
    """It holds all that was acknowledged by `taken_at`. `copied_bytes` is what it added to the target."""

    epoch: int
    mentions: int
    taken_at: datetime
    bytes: int
    copied_bytes: int


@dataclass(frozen=True)
class BackupTarget:
    """`every` is zero if backups are made on request only. `error` says why the target is not up to date."""

    target: str
    every: timedelta
    keep: timedelta
    newest: Backup | None
    error: str | None


class Backups(Reader):
    def backup(
        self,
        to: str | os.PathLike[str],
        *,
        every: timedelta | None = None,
        keep: timedelta | None = None,
        check: bool = False,
        timeout: float | None = None,
    ) -> Backup:
        """Brings the backup in a folder or `s3://BUCKET/PREFIX` up to date, or raises `BackupFailed`.

        With `every`, the service repeats that by itself. `keep` is how far back a restore can go. `check` reads the
        newest backup's files again, and replaces the damaged ones. After a `TimeoutError` the service goes on.
        """
        body = {"to": _address(to), "every_seconds": _seconds(every), "keep_seconds": _seconds(keep), "check": check}
        asked = self._transport.send("POST", "/v1/backups", body=json.dumps(body).encode()).confirm("request")
        deadline, address = Deadline(timeout), asked["target"]
        while True:
            listing = self._get("/v1/backups")
            target = next((it for it in listing["targets"] if it["target"] == address), None)
            if target is None and listing["requests"] >= asked["request"]:
                raise BackupFailed("The target was forgotten before its backup was complete.")
            if target is not None and target["answered"] >= asked["request"]:
                if target.get("branch"):
                    logging.getLogger("coref").warning("%s", target["error"])
                    address = target["branch"]
                    continue
                if target["error"]:
                    raise BackupFailed(target["error"])
                return _backup(target["newest"])
            deadline.watch(f"The backup's progress stands at {target and target.get('progress')}.")
            _pause(deadline)

    def backups(self) -> list[BackupTarget]:
        return [
            BackupTarget(
                it["target"],
                timedelta(seconds=it["every_seconds"]),
                timedelta(seconds=it["keep_seconds"]),
                it["newest"] and _backup(it["newest"]),
                it["error"],
            )
            for it in self._get("/v1/backups")["targets"]
        ]

    def forget_backup(self, target: str | os.PathLike[str]) -> None:
        """Has the service leave a target alone from now on. Its files stay, and no later erasure reaches them."""
        self._transport.send("DELETE", "/v1/backups", {"to": _address(target)}).confirm("targets")

    def restore(
        self,
        target: str | os.PathLike[str],
        *,
        at: datetime | None = None,
        keep_shared_tokens: bool = False,
        ignore_branch: bool = False,
        other_erasures: Literal["apply", "ignore"] | None = None,
        timeout: float | None = None,
    ) -> Snapshot:
        """Fills an empty service from a backup, as of the time `at` if that is given, or raises `BackupFailed`.

        It logs a warning with the times that the backup reaches. Personal tokens stay suspended until `confirm_tokens`.
        With `ignore_branch` it takes the target's own backup, although a copy of the service has gone on in a branch.
        If only that other copy has erased some mentions, `other_erasures` has to say what becomes of them.
        """
        body = {
            "from": _address(target),
            "time": at and at.isoformat(),
            "keep_shared_tokens": keep_shared_tokens,
            "ignore_branch": ignore_branch,
            "other_erasures": other_erasures,
        }
        asked = self._transport.send("POST", "/v1/backups/restore", body=json.dumps(body).encode()).confirm("state")
        deadline = Deadline(timeout)
        while (state := self._get("/v1/restore"))["state"] == "restoring":
            epochs = self._get("/v1/status/epochs")["epochs"]
            if epochs["failures"] >= _MOST_FAILURES and not epochs.get("running"):
                raise BackupFailed(f"The restore keeps failing, and the service keeps trying: {epochs['error']}")
            deadline.watch_epochs(epochs)
            _pause(deadline)
        if state["state"] != "restored" or state["export"] != asked.get("export"):
            raise BackupFailed(state.get("detail", "The restore was aborted, or other mentions came first."))
        if asked.get("target", "").endswith("/branch"):
            logging.getLogger("coref").warning("The backup came from the branch %s", asked["target"])
        logging.getLogger("coref").warning(
            "Restored the mentions and decisions up to %s, and the erasures and revocations up to %s."
            " Repeat later ones, and then call confirm_tokens: until then personal tokens are suspended",
            asked["mentions_until"],
            asked["erasures_until"],
        )
        return parse(Snapshot, self._get("/v1/snapshots/latest"))

    def confirm_tokens(self) -> None:
        """Lets the personal tokens work again that a restore has suspended."""
        self._transport.send("POST", "/v1/token-confirmations").confirm("status", "confirmed")


def _address(target: str | os.PathLike[str]) -> str:
    text = os.fspath(target)
    return text if not text or ":/" in text else os.path.abspath(text)


def _seconds(span: timedelta | None) -> int | None:
    return None if span is None else -(-span // timedelta(seconds=1))


def _backup(newest: Json) -> Backup:
    return parse(Backup, newest | {"taken_at": datetime.fromisoformat(newest["taken_at"])})


def _pause(deadline: Deadline) -> None:
    if deadline.has_passed():
        raise TimeoutError("The service has not finished yet, and goes on.")
    time.sleep(_POLL_SECONDS)
