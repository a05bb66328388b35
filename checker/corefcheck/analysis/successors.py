"""A retired id leads to the entity that took most of its mentions, until the feed of changes redirects it.

A redirect may lead only to an entity that the id's mentions can have reached, by the same feed.
"""

import collections
from collections.abc import Callable, Iterator

from .explanations_and_changes import whole_changes
from .history import History, Violation

ERASED = None
"""The successor of an entity whose mentions were all erased."""


def retired_ids_lead_to_most_of_their_mentions(history):
    read, successors = _allowed_successors(history)
    for exchange in history.answers("entity"):
        wanted, epoch, answered = exchange["id"], exchange["epoch"], exchange["body"]["id"]
        if epoch in read and answered not in (allowed := successors(wanted, epoch)):
            yield Violation("entity-ids", f"{wanted} leads to {answered} in epoch {epoch}, not to {allowed}", exchange)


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
    read, successors = _allowed_successors(history)

    def test(exchange):
        if exchange["epoch"] not in read:
            return bool(history.erasures) and history.last_epoch is None
        return ERASED in successors(exchange["id"], exchange["epoch"])

    return test


def _allowed_successors(history: History) -> tuple[set[int], Callable[[str, int], set]]:
    """The epochs read, and where an id may lead in an epoch."""
    read, merges = _feed(history)
    for change in _listed(history, "splits"):
        if change.get("kind") == "redirected":
            merges[change["entity"]][change["epoch"]] = [share["entity"] for share in change["into"]] or [ERASED]
    return read, lambda entity, epoch: _successors(merges, entity, 0, epoch)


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
                most = max((share["mentions"] for share in change["into"]), default=0)
                targets = [share["entity"] for share in change["into"] if share["mentions"] == most]
                merges[change["entity"]][change["epoch"]] = [ERASED] if change.get("kind") == "erased" else targets
    return read, merges


def _successors(merges, entity, after, until):
    """Several, where shares were equal."""
    retired = max((epoch for epoch in merges.get(entity, ()) if after < epoch <= until), default=None)
    if retired is None:
        return {entity}
    return {last for target in merges[entity][retired] for last in _successors(merges, target, retired, until)}


CHECKS = [
    retired_ids_lead_to_most_of_their_mentions,
    redirects_lead_where_mentions_went,
    retired_ids_are_never_used_again,
]
