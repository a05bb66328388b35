"""A retired id leads where the feed of changes has last said, and that is the strongest part of its mentions.

In an epoch whose streams were not read, a redirect may lead only to an entity that the id's mentions can have reached.
"""

import collections
from collections.abc import Callable, Iterator

from .explanations_and_changes import whole_changes
from .history import History, Violation
from .inheritance import id_histories

ERASED = None
"""The successor of an entity whose mentions were all erased."""


def retired_ids_lead_to_most_of_their_mentions(history):
    read, successors = _told_successors(history)
    for exchange in history.answers("entity"):
        wanted, epoch, answered = exchange["id"], exchange["epoch"], exchange["body"]["id"]
        if epoch in read and answered != (allowed := successors(wanted, epoch)):
            yield Violation("entity-ids", f"{wanted} leads to {answered} in epoch {epoch}, not to {allowed}", exchange)


def only_a_side_beats_the_largest_share(history: History) -> Iterator[Violation]:
    """An id that has never gained another's mentions has no side. This needs no stream of the epoch."""
    read = _feed(history)[0]
    gained: set[str] = set()
    for change in _listed(history, "merges", "splits"):
        shares = [share["mentions"] for share in change["into"]]
        may_have_side = change["entity"] in gained or not read.issuperset(range(1, change["epoch"]))
        if change.get("kind") != "split" and shares and shares[0] < max(shares) and not may_have_side:
            event = history.answers("splits", "merges")[-1]
            yield Violation("entity-ids", f"its successor is not the largest share: {change}", event)
        gained.update(share["entity"] for share in change["into"])


def no_redirect_is_missing(history: History) -> Iterator[Violation]:
    read, retired = _feed(history)
    successors = _told_successors(history)[1]
    for epoch, stream in {it.epoch: it for it in history.streams if it.op == "assignments"}.items():
        if epoch in read and (known := id_histories(history, epoch)):
            now_in = {line.id: line.entity for line in history.read(stream)}
            for entity in (entity for entity, epochs in retired.items() if min(epochs) <= epoch):
                heirs, told = known.heirs(entity, known.last_named[entity], now_in), successors(entity, epoch)
                if told not in (heirs or {ERASED}):
                    detail = f"in epoch {epoch}, the feed leads {entity} to {told}, and not to {heirs}"
                    yield Violation("entity-ids", detail, stream.event)


def no_redirect_is_needless(history: History) -> Iterator[Violation]:
    told: dict[str, tuple[int, str | None]] = {}
    read = _feed(history)[0]
    for change in _listed(history, "merges", "splits"):
        if change.get("kind") != "split" and change["epoch"] in read:
            since, successor = told.get(change["entity"], (0, change["entity"]))
            told[change["entity"]] = change["epoch"], _successor(change)
            if since < change["epoch"] and successor == _successor(change):
                event = history.answers("splits", "merges")[-1]
                yield Violation("entity-ids", f"it has led there since epoch {since}: {change}", event)


def retired_ids_are_never_used_again(history):
    retired = {entity: min(epochs) for entity, epochs in _feed(history)[1].items()}
    for epoch, observations, _ in history.by_epoch():
        for entity, event in {observation.entity: observation.event for observation in observations}.items():
            if entity in retired and retired[entity] <= epoch:
                yield Violation("entity-ids", f"{entity}, retired in {retired[entity]}, is in epoch {epoch}", event)


def redirects_lead_where_mentions_went(history: History) -> Iterator[Violation]:
    read, moves = _feed(history)[0], collections.defaultdict(list)
    for change in _listed(history, "merges", "splits"):
        if change.get("kind") != "redirected":
            moves[change["entity"]] += [(change["epoch"], share["entity"]) for share in change["into"]]
    for page in history.answers("splits"):
        for change in page["body"]["changes"]:
            if change.get("kind") == "redirected" and change["epoch"] in read and change["entity"] in moves:
                targets = {share["entity"] for share in change["into"]}
                if not (targets <= _reached(moves, change["entity"], change["epoch"]) if targets else history.erasures):
                    yield Violation("entity-ids", f"its mentions cannot have gone there: {change}", page)


def _reached(moves: dict[str, list[tuple[int, str]]], entity: str, until: int) -> set[str]:
    arrived, waiting = {entity: 0}, [entity]
    while waiting:
        source = waiting.pop()
        for epoch, target in moves.get(source, ()):
            if arrived[source] < epoch < arrived.get(target, until + 1):
                arrived[target] = epoch
                waiting.append(target)
    return arrived.keys() - {entity}


def leads_to_an_erased_entity(history):
    """A test of a request for an entity. A run that got stuck may not have read the feed up to its epoch."""
    read, successors = _told_successors(history)

    def test(exchange):
        if exchange["epoch"] not in read:
            return bool(history.erasures) and history.last_epoch is None
        return successors(exchange["id"], exchange["epoch"]) is ERASED

    return test


def _told_successors(history: History) -> tuple[set[int], Callable[[str, int], str | None]]:
    """The epochs read, and where an id leads in an epoch."""
    read, merges = _feed(history)
    for change in _listed(history, "splits"):
        if change.get("kind") == "redirected":
            merges[change["entity"]][change["epoch"]] = _successor(change)
    return read, lambda entity, epoch: _follow(merges, entity, 0, epoch)


def _successor(change: dict) -> str | None:
    return change["into"][0]["entity"] if change["into"] else ERASED


def _listed(history: History, *listings: str) -> list[dict]:
    changes = [change for pages in history.listings(*listings) for change in whole_changes(pages)]
    return sorted(changes, key=lambda change: change["epoch"])


def _feed(history):
    """The epochs read, and each id's successors by epoch. `changes_are_those_of_the_assignments` judges the feed."""
    read, merges = set(), collections.defaultdict(dict)
    for pages in history.listings("merges"):
        if pages[-1]["body"]["next"] is None:
            read.update(range(pages[0]["body"]["from"], pages[0]["body"]["to"] + 1))
            for change in whole_changes(pages):
                merges[change["entity"]][change["epoch"]] = _successor(change)
    return read, merges


def _follow(merges, entity, after, until):
    retired = max((epoch for epoch in merges.get(entity, ()) if after < epoch <= until), default=None)
    return entity if retired is None else _follow(merges, merges[entity][retired], retired, until)


CHECKS = [
    retired_ids_lead_to_most_of_their_mentions,
    redirects_lead_where_mentions_went,
    only_a_side_beats_the_largest_share,
    no_redirect_is_missing,
    no_redirect_is_needless,
    retired_ids_are_never_used_again,
]
