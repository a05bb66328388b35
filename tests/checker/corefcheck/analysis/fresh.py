"""Promise 5: what is acknowledged during epoch E is in every snapshot from E+2 on."""

import collections
import math

from ..record import Version
from .history import Violation


def snapshots_hold_what_is_due(history):
    waiting = collections.deque(history.with_due_epochs(history.writes))
    revisions = {}
    for epoch, observations, streams in history.by_epoch():
        while waiting and waiting[0][0] <= epoch:
            for version in waiting.popleft()[1]["versions"]:
                revisions[version.id] = max(version.revision, revisions.get(version.id, version.revision))
        for mention_id in history.erasable_from:
            if history.may_be_erased(mention_id, epoch):
                revisions.pop(mention_id, None)
        if (count := history.snapshots.get(epoch, {}).get("mentions", math.inf)) < len(revisions):
            yield Violation(
                "fresh",
                f"epoch {epoch} has {count} mentions, and {len(revisions)} are due",
                {"end": history.first_seen[epoch]},
            )
        for stream, lines in streams:
            for missing in revisions.keys() - {line.id for line in lines}:
                yield Violation("fresh", f"{missing!r} is due in epoch {epoch}, and not in it", stream.event)
        for mention_id, version, _, event in observations:
            due = revisions.get(mention_id)
            if due is not None and (version is None or (isinstance(version, Version) and version.revision < due)):
                yield Violation(
                    "fresh", f"revision {due} of {mention_id!r} is due in epoch {epoch}, which has {version}", event
                )


def awaited_entities_are_of_the_first_snapshot(history):
    """The entities themselves are judged with all else that their epoch has shown. These requests have new ids."""
    sent = collections.Counter(version.id for write in history.writes for version in write["versions"])
    answers = {}
    for write in history.awaited:
        epoch, entities = write["epoch"], write["body"].get("entities", {})
        ids = {version.id for version in write["versions"]}
        undisturbed = {key for key in ids if sent[key] == 1 and not history.may_be_erased(key, epoch)}
        if write["body"].get("epoch") != epoch or not undisturbed <= entities.keys() <= ids:
            yield Violation("fresh", f"a request of {sorted(ids)} was answered with {write['body']}", write)
        if undisturbed == ids:
            answers.update(dict.fromkeys(ids, write))
    for epoch, observations, _ in history.by_epoch():
        for mention_id, version, _, _ in observations:
            if version is not None and (write := answers.get(mention_id)) and epoch < write["epoch"]:
                yield Violation("fresh", f"epoch {epoch} has {mention_id!r}, which waited for {write['epoch']}", write)


CHECKS = [snapshots_hold_what_is_due, awaited_entities_are_of_the_first_snapshot]
