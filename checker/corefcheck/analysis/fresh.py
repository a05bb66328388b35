"""Promise 5: what is acknowledged during epoch E is in every snapshot from E+2 on."""

import bisect
import collections
import math

from ..record import Version
from .history import Violation


def with_due_epochs(history, writes):
    """Each of the writes that was acknowledged, with the first epoch that must hold it, earliest first.

    That is E+2, where E is the lowest epoch answered to a request begun after the acknowledgement; or
    sooner, if the same gateway then said that nothing waits.
    """
    nothing_waits = collections.defaultdict(list)
    for exchange in history.answers("backlog"):
        if exchange["body"]["waiting"] == 0:
            nothing_waits[exchange["body"]["gateway"]].append((exchange["start"], exchange["epoch"]))
    due = []
    for write in writes:
        if write["status"] != 200:
            continue
        reports = nothing_waits[write.get("gateway")]
        later = bisect.bisect(reports, (write["end"], math.inf))
        reported = reports[later][1] if later < len(reports) else math.inf
        due.append((min(history.newest_epoch_bound(write["end"]) + 2, reported), write))
    return sorted(due, key=lambda pair: pair[0])


def snapshots_hold_what_is_due(history):
    waiting = collections.deque(with_due_epochs(history, history.writes))
    revisions = {}
    for epoch, observations, streams in history.by_epoch():
        while waiting and waiting[0][0] <= epoch:
            for version in waiting.popleft()[1]["versions"]:
                revisions[version.id] = max(version.revision, revisions.get(version.id, version.revision))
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


CHECKS = [snapshots_hold_what_is_due]
