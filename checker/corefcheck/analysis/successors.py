"""A retired id leads to the entity that took most of its mentions, and on from there if that is retired too."""

import collections

from .explanations_and_changes import whole_changes
from .history import Violation

ERASED = None
"""The successor of an entity whose mentions were all erased."""

UNMERGED = "unmerged"
"""The successor of an id whose merge may have been revoked. It then follows its mentions, which the feed does not list."""


def retired_ids_lead_to_most_of_their_mentions(history):
    read, merges = _feed(history)
    for exchange in history.answers("entity"):
        wanted, epoch, answered = exchange["id"], exchange["epoch"], exchange["body"]["id"]
        if epoch in read and not {answered, UNMERGED} & (allowed := _successors(merges, wanted, 0, epoch)):
            yield Violation("entity-ids", f"{wanted} leads to {answered} in epoch {epoch}, not to {allowed}", exchange)


def retired_ids_are_never_used_again(history):
    retired = {entity: min(epochs) for entity, epochs in _feed(history)[1].items()}
    for epoch, observations, _ in history.by_epoch():
        for entity, event in {observation.entity: observation.event for observation in observations}.items():
            if entity in retired and retired[entity] <= epoch:
                yield Violation("entity-ids", f"{entity}, retired in {retired[entity]}, is in epoch {epoch}", event)


def leads_to_an_erased_entity(history):
    """A test of a request for an entity. A run that got stuck may not have read the feed up to its epoch."""
    read, merges = _feed(history)

    def test(exchange):
        if exchange["epoch"] not in read:
            return bool(history.erasures) and history.last_epoch is None
        return bool({ERASED, UNMERGED} & _successors(merges, exchange["id"], 0, exchange["epoch"]))

    return test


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
    for request in history.entity_rulings:
        if request["op"] == "revoke-entities" and request["binding"]["kind"] == "same":
            for entity in request["binding"]["entities"]:
                for targets in merges.get(entity, {}).values():
                    targets.append(UNMERGED)
    return read, merges


def _successors(merges, entity, after, until):
    """Several, where shares were equal."""
    retired = min((epoch for epoch in merges.get(entity, ()) if after < epoch <= until), default=None)
    if retired is None:
        return {entity}
    return {last for target in merges[entity][retired] for last in _successors(merges, target, retired, until)}


CHECKS = [retired_ids_lead_to_most_of_their_mentions, retired_ids_are_never_used_again]
