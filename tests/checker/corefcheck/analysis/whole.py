"""Promise 2: a snapshot holds each of its mentions once, holds the one before it, and never changes."""

import bisect
import collections
import math

from ..record import Version
from .history import NOT_READ, Violation


def figures_never_change(history):
    """A newer version may say more of an old epoch, and exports it in its own format.

    Each version's own answers are all alike.
    """
    upgraded = min((event["end"] for event in history.of("upgrade")), default=math.inf)
    first_of_version = {}
    for exchange in history.answers("latest", "snapshot"):
        body, first = exchange["body"], history.snapshots[exchange["epoch"]]
        alike = first_of_version.setdefault((exchange["epoch"], exchange["end"] > upgraded), body)
        if body != alike or any(key not in body or body[key] != first[key] for key in first.keys() - {"export_format"}):
            yield Violation("whole", f"one epoch was described as {first} and as {body}", exchange)


def one_question_has_one_answer_in_an_epoch(history):
    """At whichever node, and whether or not it remembered the answer."""
    first = {}
    for exchange in history.answers("mention", "entity", "search", "explanation"):
        earlier = first.setdefault((exchange["epoch"], exchange["path"]), exchange)
        if earlier["body"] != exchange["body"]:
            detail = f"epoch {exchange['epoch']} gave {earlier['body']} at {earlier['node']}, and {exchange['body']}"
            yield Violation("whole", detail, exchange)


def counts_grow_and_stay_within_what_was_sent(history):
    first_sent = {}
    for version, time in history.first_sent.items():
        first_sent.setdefault(version.id, time)
    times = sorted(first_sent.values())
    before = 0
    for epoch, snapshot in sorted(history.snapshots.items()):
        count, sent = snapshot["mentions"], bisect.bisect(times, history.first_seen[epoch])
        at_most_erased = sum(first <= epoch for first in history.erasable_from.values())
        if count + at_most_erased < before or (history.run["empty"] and count > sent):
            detail = (
                f"epoch {epoch} has {count} mentions; at least {before - at_most_erased} stay, and {sent} had been sent"
            )
            yield Violation("whole", detail, {"end": history.first_seen[epoch]})
        before = count + sum(first <= epoch for first in history.erased_from.values())


def each_epoch_is_one_assignment(history):
    """All that any endpoint of any node said of an epoch fits together."""
    sized = collections.defaultdict(list)
    for exchange in history.answers("entity", "search"):
        for entity in exchange["body"].get("entities", [exchange["body"]]):
            sized[exchange["epoch"]].append((entity, exchange))
    for epoch, observations, streams in history.by_epoch():
        yield from _observations_agree(epoch, observations)
        sizes = None
        for stream, lines in streams:
            yield from _stream_is_complete(history, stream, lines, observations)
            if stream.op == "assignments":
                sizes = collections.Counter(line.entity for line in lines)
        said = {}
        for entity, exchange in sized[epoch]:
            size = said.setdefault(entity["id"], entity["size"]) if sizes is None else sizes[entity["id"]]
            if size != entity["size"]:
                yield Violation(
                    "whole", f"{entity['id']} has {entity['size']} mentions and {size} in epoch {epoch}", exchange
                )


def _observations_agree(epoch, observations):
    present, versions, entities, types = {}, {}, {}, {}
    for mention_id, version, entity, event in observations:
        if present.setdefault(mention_id, version is not None) != (version is not None):
            yield Violation("whole", f"{mention_id!r} is both in epoch {epoch} and not in it", event)
        if isinstance(version, Version) and versions.setdefault(mention_id, version) != version:
            yield Violation("whole", f"epoch {epoch} has both {versions[mention_id]} and {version}", event)
        if entity is not None and entities.setdefault(mention_id, entity) != entity:
            yield Violation(
                "whole", f"{mention_id!r} is in {entities[mention_id]} and in {entity} in epoch {epoch}", event
            )
    for mention_id, entity in entities.items():
        if mention_id in versions and types.setdefault(entity, versions[mention_id].type) != versions[mention_id].type:
            yield Violation("whole", f"{entity} holds a person and a company in epoch {epoch}", {})


def _stream_is_complete(history, stream, lines, observations):
    ids = {line.id for line in lines}
    counted = {"mentions": len(ids)}
    if stream.op == "assignments":
        counted["entities"] = len({line.entity for line in lines})
    if len(ids) != len(lines):
        twice = collections.Counter(line.id for line in lines).most_common(1)[0][0]
        yield Violation("whole", f"{twice!r} is listed more than once", stream.event)
    for name, count in counted.items():
        if (said := history.snapshots.get(stream.epoch, counted)[name]) != count:
            yield Violation(
                "whole", f"the snapshot has {said} {name}, and its stream ended cleanly with {count}", stream.event
            )
    for missing in {observation.id for observation in observations if observation.version is not None} - ids:
        yield Violation("whole", f"{missing!r} is in epoch {stream.epoch}, and not in its stream", stream.event)


def each_epoch_holds_the_one_before(history):
    """No mention leaves unless it is erased, and none goes back to a body that it had left or to a lower revision."""
    held, versions, left = set(), {}, set()
    for epoch, observations, streams in history.by_epoch():
        held -= {mention_id for mention_id, first in history.erasable_from.items() if first <= epoch}
        for stream, lines in streams:
            for missing in held - {line.id for line in lines}:
                yield Violation("whole", f"{missing!r} was in an earlier epoch, and is not in {epoch}", stream.event)
        for mention_id, version, _, event in observations:
            if version is None and mention_id in held:
                yield Violation("whole", f"{mention_id!r} was in an earlier epoch, and is not in {epoch}", event)
            elif isinstance(version, Version) and (earlier := versions.setdefault(mention_id, version)) != version:
                if version.revision < earlier.revision or (version in left and mention_id not in history.loaded_ids):
                    yield Violation("whole", f"epoch {epoch} went back from {earlier} to {version}", event)
                left.add(earlier)
                versions[mention_id] = version
        held.update(observation.id for observation in observations if observation.version is not None)


def only_what_was_sent_is_there(history):
    """Each body is one that was sent before, and not only in requests that were refused."""
    sent_ids = {version.id for version in history.first_sent}
    for epoch, observations, _ in history.by_epoch():
        for mention_id, version, _, event in observations:
            if version is None or not history.ours(mention_id):
                continue
            if version is NOT_READ:
                sent = mention_id in sent_ids
            else:
                sent = (
                    version.id == mention_id
                    and history.first_sent.get(version, float("inf")) < history.first_seen[epoch]
                )
            if not sent:
                what = mention_id if version is NOT_READ else version
                yield Violation("whole", f"epoch {epoch} has {what!r}, which was refused or had not been sent", event)


def pages_make_one_entity(history):
    for pages in history.listings("entity"):
        first, last = pages[0]["body"], pages[-1]["body"]
        ids = [version[0] for page in pages for version in page["body"]["mentions"]]
        if len({(page["epoch"], page["body"]["id"]) for page in pages}) > 1:
            yield Violation("whole", "the pages of one listing come from several epochs or entities", pages[-1])
        elif len(set(ids)) != len(ids) or (last["next"] is None and len(ids) != first["size"]):
            detail = f"an entity of {first['size']} was listed as {len(ids)} mentions, {len(set(ids))} of them distinct"
            yield Violation("whole", detail, pages[-1])


CHECKS = [
    figures_never_change,
    one_question_has_one_answer_in_an_epoch,
    counts_grow_and_stay_within_what_was_sent,
    each_epoch_is_one_assignment,
    each_epoch_holds_the_one_before,
    only_what_was_sent_is_there,
    pages_make_one_entity,
]
