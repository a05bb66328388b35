"""The calls of `Client` that say how mentions and entities have changed."""

import json
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from datetime import date, datetime

from .errors import Expired, Refused
from .reading import Reader, segment, streams_for
from .records import Json, Mention, Snapshot, parse

_ENTITIES_A_REQUEST = 1000

Moment = int | date | str
"""An epoch; or a time with its zone, or a date in UTC, which stands for the epoch that was the newest then."""


@dataclass(frozen=True)
class MentionChange:
    """`kind` is added, moved, revised, withdrawn or erased. `mention` is the body, if that is new."""

    id: str
    kind: str
    entity: str | None
    was: str | None
    mention: Mention | None = None


class MentionChanges(Iterator[MentionChange]):
    """They lead to `epoch` of `history`. Pass this object, or its `snapshot`, to the next call."""

    def __init__(
        self, epoch: int, history: str | None, snapshot: Snapshot | Expired, changes: Iterator[MentionChange]
    ) -> None:
        self.epoch = epoch
        self.history = history
        self._snapshot = snapshot
        self._changes = changes

    @property
    def snapshot(self) -> Snapshot:
        """Raises `Expired` if it was no longer retained. Changes are kept for longer than snapshots."""
        if isinstance(self._snapshot, Expired):
            raise self._snapshot
        return self._snapshot

    def __next__(self) -> MentionChange:
        return next(self._changes)


@dataclass(frozen=True)
class Watched:
    """An entity that has changed. `now` is the id that it leads to, or None if all of it was erased.

    `now` is also None if the id may stand for several entities, whose ids are then the `candidates`.
    `gained`, `lost` and `revised` are mentions' ids. `gained_from` and `lost_to` count them by the other entity.
    With `truncated`, there are more than these. A merged entity has lost all its mentions, and its `successor` says
    how the entity `now` differs from what it was.
    """

    id: str
    now: str | None
    name: str | None
    size: int
    gained: list[str]
    gained_from: Mapping[str, int]
    lost: list[str]
    lost_to: Mapping[str, int]
    truncated: bool
    revised: list[str] = field(default_factory=list)
    candidates: list[str] = field(default_factory=list)
    successor: "Watched | None" = None


@dataclass(frozen=True)
class Watchlist:
    """Ask from `epoch` the next time. `unknown` has the ids that lead to no entity. It began at the epoch `since`."""

    epoch: int
    history: str
    changed: list[Watched]
    unknown: list[str]
    since: int = 0


@dataclass(frozen=True)
class Stay:
    """From this epoch on, a mention was in this entity."""

    epoch: int
    time: datetime | None
    entity: str


@dataclass(frozen=True)
class History:
    """The oldest first. Unless it is `complete`, the mention may be older than the first."""

    stays: list[Stay]
    complete: bool


class Following(Reader):
    def mention_changes(self, after: Moment | Snapshot | MentionChanges, up_to: int | None = None) -> MentionChanges:
        """One net change for each mention that differs between two snapshots. The second is the newest by default.

        Raises `Expired` if the changes do not lead on from the first. Read a whole snapshot then.
        """
        last: Snapshot | Expired
        try:
            last = known = parse(Snapshot, self._get(f"/v1/snapshots/{'latest' if up_to is None else up_to}"))
        except Expired as expiry:
            last, known = expiry, parse(Snapshot, self._get("/v1/snapshots/latest"))
        epoch = known.epoch if up_to is None else up_to
        query = {"history": known.history, "to": epoch} | start_of(after)
        return MentionChanges(epoch, known.history, last, self._changed_mentions(query, streams_for(known.mentions)))

    def _changed_mentions(self, query: Json, parts: int) -> Iterator[MentionChange]:
        for part in range(parts):
            answer = self._transport.send("GET", "/v1/changes/mentions", query | {"part": part, "parts": parts})
            if "Coref-From" not in answer.headers:
                raise Refused(f"{answer.url} did not answer as coref does; check the URL.", answer.status, {})
            yield from (parse(MentionChange, json.loads(line)) for line in answer.body.splitlines())

    def watch(self, entities: Iterable[str], since: Moment | Snapshot | Watchlist) -> Watchlist:
        """Those of the entities that have gained, lost or revised mentions. `since` may be the last call's result."""
        ids = [entities] if isinstance(entities, str) else list(dict.fromkeys(entities))
        answers: list[Json] = []
        for first in range(0, len(ids) or 1, _ENTITIES_A_REQUEST):
            # All parts are of one epoch. A gain after it, and then a loss, would cancel out in the next call.
            end = {"to": answers[0]["epoch"], "history": answers[0]["history"]} if answers else {}
            body = json.dumps(end | start_of(since) | {"entities": ids[first : first + _ENTITIES_A_REQUEST]})
            answers.append(self._transport.send("POST", "/v1/changes", body=body.encode()).confirm("unknown"))
        return watchlist_of(answers)

    def history(self, mention: str) -> History:
        """The entities that the mention has been in, for at least the last 30 days."""
        answer = self._get(f"/v1/mentions/{segment(mention)}/history")
        return History([parse(Stay, stay) for stay in answer["history"]], answer["complete"])


def moment(given: Moment) -> str:
    return given.isoformat() if isinstance(given, date) else str(given)


def start_of(given: Moment | Snapshot | Watchlist | MentionChanges) -> Json:
    if isinstance(given, Snapshot | Watchlist | MentionChanges):
        return {"from": given.epoch, "history": given.history}
    return {"from": moment(given)}


def watchlist_of(answers: list[Json]) -> Watchlist:
    return Watchlist(
        answers[0]["epoch"],
        answers[0]["history"],
        [_watched(entity) for answer in answers for entity in answer["entities"]],
        [id for answer in answers for id in answer["unknown"]],
        answers[0]["from"],
    )


def _watched(entity: Json) -> Watched:
    shares = {key: {it["entity"]: it["mentions"] for it in entity[key]} for key in ("gained_from", "lost_to")}
    own = {key: value for key, value in entity.items() if key != "successor"}
    successor = _watched(own | entity["successor"]) if "successor" in entity else None
    return replace(parse(Watched, own | shares), successor=successor)
