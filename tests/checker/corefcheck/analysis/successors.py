"""An id is in use, or leads on, as the feed of changes has last said. `entity_ids.py` judges whether that is right.

In an epoch whose streams were not read, an id may lead only to an entity that its mentions can have reached.
"""

import collections
import functools
from collections.abc import Iterator
from typing import Any

from ..id_feed import FOLLOWING, RETIRING, IdFeed
from ..id_oracle import Answer
from ..record import Version
from .explanations_and_changes import whole_changes
from .history import History, Violation


class RecordedFeed(IdFeed):
    """The feed as far as the readers have followed it. `changes_are_those_of_the_assignments` judges its moves."""

    def __init__(self, history: History) -> None:
        super().__init__()
        whole = [pages for pages in history.listings("merges") if pages[-1]["body"]["next"] is None]
        self.read_to = max((pages[0]["body"]["to"] for pages in whole), default=0)
        self.changes = [change for change in _listed(history, "merges", "splits") if change["epoch"] <= self.read_to]
        self.faults = list(self.apply(self.changes))
        self._erasures = _listed(history, "erased-mentions")

    def ids_between(self, since: int, to: int) -> set[str]:
        changes = (change for change in self.changes + self._erasures if since < change["epoch"] <= to)
        return {subject["entity"] for change in changes for subject in (change, *change["into"])}


@functools.lru_cache(maxsize=1)
def feed_of(history: History) -> RecordedFeed:
    return RecordedFeed(history)


def ids_answer_as_the_feed_says(history: History) -> Iterator[Violation]:
    """The clients ask only for ids that they were given, so this covers each 404."""
    feed = feed_of(history)
    for exchange in history.answered:
        if exchange["op"] != "entity" or exchange["epoch"] <= history.upgraded_epoch:
            continue
        if exchange["epoch"] <= feed.read_to:
            answer = Answer.of(exchange["status"], exchange["body"])
            for finding in feed.judge(exchange["id"], exchange["epoch"], answer):
                if answer.status != 404 or not _ended_by_upgrade(history, exchange["id"], exchange["epoch"]):
                    yield Violation("entity-ids", str(finding), exchange)
        elif exchange["status"] == 404 and history.last_epoch is not None:
            yield Violation("entity-ids", f"{exchange['id']} was given out, and is unknown", exchange)


def _ended_by_upgrade(history: History, entity_id: str, epoch: int) -> bool:
    """An earlier version led an id after mentions that were corrected to others. The upgrade ends that, unlisted.

    Every epoch in which the id can have been shown has to be in the record.
    """
    feed, upgraded = feed_of(history), history.upgraded_epoch
    entries = [change for change in feed.changes if change["entity"] == entity_id and change["epoch"] <= epoch]
    if not feed.is_retired(entity_id, upgraded) or any(change["epoch"] > upgraded for change in entries):
        return False
    retired = max(change["epoch"] for change in entries if change["kind"] in RETIRING)
    named = [_named_by_ids(history, earlier) for earlier in range(1, retired)]
    if None in named:
        return False
    versions = {version for by_id in named for version in by_id.get(entity_id, ())}
    return bool(versions) and all(_is_revised_to_a_stranger(history, version) for version in versions)


@functools.lru_cache(maxsize=64)
def _named_by_ids(history: History, epoch: int) -> dict[str, list[Version]] | None:
    """The bodies of each entity's mentions, or None unless both streams of the epoch were read."""
    streams = {stream.op: stream for stream in history.streams if stream.epoch == epoch}
    if len(streams) < 2:
        return None
    bodies = {line.id: line.version for line in history.read(streams["mentions"])}
    named = collections.defaultdict(list)
    for line in history.read(streams["assignments"]):
        named[line.entity].append(bodies.get(line.id))
    return named


def _is_revised_to_a_stranger(history: History, shown: Version | None) -> bool:
    """Whether a higher revision with another name was sent to the earlier version."""
    upgrade = history.of("upgrade")[0]["end"]
    return shown in history.texts and any(
        version.id == shown.id
        and version.revision > shown.revision
        and sent < upgrade
        and history.texts[version][0] != history.texts[shown][0]
        for version, sent in history.first_sent.items()
    )


def no_entry_of_the_feed_is_needless(history: History) -> Iterator[Violation]:
    for finding in feed_of(history).faults if history.run["empty"] else ():
        yield Violation("entity-ids", str(finding), history.answers("splits", "merges")[-1])


def no_retired_id_is_in_use(history: History) -> Iterator[Violation]:
    feed = feed_of(history)
    for epoch, observations, _ in history.by_epoch():
        for entity, event in {observation.entity: observation.event for observation in observations}.items():
            if epoch <= feed.read_to and feed.is_retired(entity, epoch):
                yield Violation("entity-ids", f"{entity} is retired, and in epoch {epoch}", event)


def redirects_lead_where_mentions_went(history: History) -> Iterator[Violation]:
    changes, moves = feed_of(history).changes, collections.defaultdict(list)
    for change in changes:
        if change["kind"] not in FOLLOWING:
            moves[change["entity"]] += [(change["epoch"], share["entity"]) for share in change["into"]]
    for change in changes:
        if change["kind"] in FOLLOWING and change["entity"] in moves:
            targets = {share["entity"] for share in change["into"]}
            if not targets <= _reached(moves, change["entity"], change["epoch"]):
                event = history.answers("splits")[-1]
                yield Violation("entity-ids", f"its mentions cannot have gone there: {change}", event)


def _reached(moves: dict[str, list[tuple[int, str]]], entity: str, until: int) -> set[str]:
    """The entities to which mentions of this one can have moved by that epoch. They may have come back."""
    arrived, waiting, reached = {entity: 0}, [entity], set()
    while waiting:
        source = waiting.pop()
        for epoch, target in moves.get(source, ()):
            if arrived[source] < epoch <= until:
                reached.add(target)
                if epoch < arrived.get(target, until + 1):
                    arrived[target] = epoch
                    waiting.append(target)
    return reached


def _listed(history: History, *listings: str) -> list[dict[str, Any]]:
    """A listing that broke off is read again, so each entry is taken only from whole ones, and once."""
    whole = (pages for pages in history.listings(*listings) if pages[-1]["body"]["next"] is None)
    entries = (change for pages in whole for change in whole_changes(pages))
    return list({(change["epoch"], change["kind"], change["entity"]): change for change in entries}.values())


CHECKS = [
    ids_answer_as_the_feed_says,
    no_entry_of_the_feed_is_needless,
    no_retired_id_is_in_use,
    redirects_lead_where_mentions_went,
]
