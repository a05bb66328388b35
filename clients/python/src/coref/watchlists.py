"""The calls of `Client` that keep the caller's lists of entities in the service."""

import json
from collections.abc import Iterable
from dataclasses import dataclass
from http import HTTPStatus

from .errors import Refused
from .following import Moment, Watchlist, start_of, watchlist_of
from .reading import Reader, segment
from .records import Json, Snapshot, parse

_PATH = "/v1/watchlists"
_MAX_TRIES = 20


@dataclass(frozen=True)
class StoredWatchlist:
    """Its changes are reported from the epoch `seen`."""

    name: str
    size: int
    seen: int


class Watchlists(Reader):
    def watchlists(self) -> list[StoredWatchlist]:
        return [parse(StoredWatchlist, item) for item in self._get(_PATH)["watchlists"]]

    def watchlist(self, name: str) -> list[str]:
        """The ids as they were given. Raises `NotFound` if you have no such list."""
        return list(self._get(f"{_PATH}/{segment(name)}")["entities"])

    def set_watchlist(self, name: str, entities: Iterable[str]) -> StoredWatchlist:
        """Creates the list, or replaces its entities. A new list reports what changes from now on."""
        return parse(StoredWatchlist, self._change("PUT", name, entities=_ids(entities)))

    def follow(self, name: str, entities: Iterable[str]) -> StoredWatchlist:
        """Adds entities to the list, and creates it if there is none."""
        return parse(StoredWatchlist, self._change("PATCH", name, add=_ids(entities)))

    def unfollow(self, name: str, entities: Iterable[str]) -> StoredWatchlist:
        return parse(StoredWatchlist, self._change("PATCH", name, remove=_ids(entities)))

    def delete_watchlist(self, name: str) -> None:
        self._change("DELETE", name)

    def watchlist_changes(self, name: str, since: Moment | Snapshot | Watchlist | None = None) -> Watchlist:
        """As `watch`, for a stored list. By default it reports since the epoch that was last marked as seen."""
        query = {} if since is None else start_of(since)
        return watchlist_of(list(self._pages(f"{_PATH}/{segment(name)}/changes", **query)))

    def mark_seen(self, name: str, report: Watchlist | int) -> StoredWatchlist:
        """The next report begins where this one has ended, or at this epoch.

        A report that lacks an unseen change raises `ValueError`. Pass its `epoch` to go on without that.
        """
        if isinstance(report, Watchlist):
            self._require_whole(name, report)
        epoch = report.epoch if isinstance(report, Watchlist) else report
        return parse(StoredWatchlist, self._change("PATCH", name, seen=epoch))

    def _require_whole(self, name: str, report: Watchlist) -> None:
        cut = [it.id for it in report.changed if it.truncated or (it.successor and it.successor.truncated)]
        seen = next((it.seen for it in self.watchlists() if it.name == name), report.since)
        if cut or report.since > seen:
            gap = f"of {cut[0]}" if cut else f"between epochs {seen} and {report.since}"
            raise ValueError(
                f"The report lacks changes {gap}, so nothing was marked as seen. Read them with mention_changes, "
                f"or go on without them by mark_seen({name!r}, {report.epoch})."
            )

    def _change(self, method: str, name: str, /, **fields: object) -> Json:
        """Each try names the version that it changes, so a late one undoes nothing that came after it."""
        body = json.dumps(fields).encode() if fields else None
        version, tries = self._transport.send("GET", _PATH).confirm("version")["version"], 1
        while True:
            try:
                answer = self._transport.send(method, f"{_PATH}/{segment(name)}", {"version": version}, body)
                return answer.confirm("version")
            except Refused as refusal:
                if refusal.status != HTTPStatus.CONFLICT or "version" not in refusal.problem or tries == _MAX_TRIES:
                    raise
                version, tries = refusal.problem["version"], tries + 1


def _ids(entities: Iterable[str]) -> list[str]:
    return [entities] if isinstance(entities, str) else list(dict.fromkeys(entities))
