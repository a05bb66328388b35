"""A retired id leads to the entity that took most of its mentions, and on from there if that is retired too.

Once its merge is revoked, it may also lead to any entity that its mentions can have reached, by the feed of changes.
"""

import collections
import math
from collections.abc import Callable

from .explanations_and_changes import whole_changes
from .history import REFUSED, History, Violation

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
    moves = [change for pages in history.listings("merges", "splits") for change in whole_changes(pages)]
    moves.sort(key=lambda change: change["epoch"])
    revoked_at: dict[str, float] = {}
    for request in history.requests("revoke-entities"):
        if request["status"] not in REFUSED and request["binding"]["kind"] == "same":
            for entity in request["binding"]["entities"]:
                revoked_at.setdefault(entity, request["start"])

    def successors(entity: str, epoch: int) -> set:
        allowed = _successors(merges, entity, 0, epoch)
        if entity in allowed or history.first_seen[epoch] < revoked_at.get(entity, math.inf):
            return allowed
        reached = {entity}
        for move in moves:
            if move["epoch"] <= epoch and move["entity"] in reached:
                reached.update(share["entity"] for share in move["into"])
        return {last for holder in reached for last in _successors(merges, holder, 0, epoch)}

    return read, successors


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
    retired = min((epoch for epoch in merges.get(entity, ()) if after < epoch <= until), default=None)
    if retired is None:
        return {entity}
    return {last for target in merges[entity][retired] for last in _successors(merges, target, retired, until)}


CHECKS = [retired_ids_lead_to_most_of_their_mentions, retired_ids_are_never_used_again]
