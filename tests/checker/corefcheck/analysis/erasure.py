"""An erasure is as durable and as fresh as a mention, is final, and takes nothing but what was asked for.

It is the one exception to promises 1 and 2. The other checks make it through `History.may_be_erased`.
"""

import math

from ..record import Version
from .decisions import decision_views
from .history import Violation


def erased_mentions_are_in_no_answer(history):
    """Sending one again stores nothing, so this holds in every later epoch too."""
    for epoch, observations, _ in history.by_epoch():
        for mention_id, version, _, event in observations:
            if history.is_erased(mention_id, epoch) and (version is not None or event["status"] != 410):
                yield Violation("erasure", f"{mention_id!r} is erased, and epoch {epoch} does not say 410", event)
    for epoch, mention_id, event in _other_references(history):
        if history.is_erased(mention_id, epoch):
            yield Violation("erasure", f"{mention_id!r} is erased, and epoch {epoch} names it", event)


def _other_references(history):
    for exchange in history.answers("conflicts"):
        for conflict in exchange["body"]["conflicts"]:
            yield exchange["epoch"], Version(*conflict["rejected"]).id, exchange
    for exchange in history.answers("explanation"):
        for alternative in exchange["body"]["alternatives"]:
            yield exchange["epoch"], alternative.get("mention"), exchange
    for epoch, listed, _, event in decision_views(history):
        for decision in filter(None, listed.values()):
            for mention_id in decision["mentions"]:
                yield epoch, mention_id, event
    for export in history.of("verify"):
        for mention_id in export.get("holds", ()):
            yield export["epoch"], mention_id, export


def only_what_was_asked_for_is_erased(history):
    """This also notices an erasure that one epoch shows and a later one does not list."""
    for epoch, mention_id, event in history.erasures_shown:
        if history.ours(mention_id) and not history.may_be_erased(mention_id, epoch):
            detail = f"epoch {epoch} has erased {mention_id!r}, which was not asked for, or is not listed later"
            yield Violation("erasure", detail, event)


def snapshots_list_the_erasures_that_are_due(history):
    for epoch, ids, event in history.erasure_lists:
        for mention_id, first in history.erased_from.items():
            if first <= epoch and mention_id not in ids:
                yield Violation("erasure", f"{mention_id!r} is erased, and not listed in epoch {epoch}", event)


def an_acknowledged_mention_can_be_erased(history):
    """A 404 would leave it in the next snapshot, and tell the client that there is nothing to erase."""
    refused = [request for request in history.erasures if request["status"] == 404]
    acknowledged_at = dict.fromkeys((request["id"] for request in refused), math.inf)
    for write in history.acknowledged:
        for version in write["versions"]:
            if version.id in acknowledged_at:
                acknowledged_at[version.id] = min(acknowledged_at[version.id], write["end"])
    for request in refused:
        if acknowledged_at[request["id"]] < request["start"]:
            yield Violation("erasure", f"{request['id']!r} was acknowledged, and its erasure got a 404", request)


CHECKS = [
    erased_mentions_are_in_no_answer,
    only_what_was_asked_for_is_erased,
    snapshots_list_the_erasures_that_are_due,
    an_acknowledged_mention_can_be_erased,
]
