"""What only the clients of `--inspect-every` record: readiness, replaced revisions and redirects."""

import collections
import json

from ..id_feed import parse_redirects
from ..record import Version
from .history import Violation
from .successors import feed_of

LEASE = 10
"""Seconds after which a node that is cut off must know it: more than the longest lease."""


def no_minority_is_ready(history):
    for fault in history.of("fault"):
        for ready in history.of("ready"):
            during = fault["start"] + LEASE < ready["start"] and ready["end"] < fault["end"]
            if during and ready["node"] in fault.get("minority", []):
                yield Violation("available", f"ready on the minority's side of {fault['kind']}", ready)


def no_replaced_revision_is_dropped(history):
    """Of each revision that is due, one body is listed, unless it is the highest that was ever sent."""
    highest = collections.Counter()
    for version in history.first_sent:
        highest[version.id] = max(highest[version.id], version.revision)
    due = history.with_due_epochs(history.writes)
    for slices in history.whole_listings("superseded"):
        epoch = slices[0]["epoch"]
        listed = {Version.of(json.loads(line)) for part in slices for line in history.lines(part)}
        for version in listed:
            replaceable = version.revision < highest[version.id] or version.id in history.loaded_ids
            wrong = version not in history.first_sent or not replaceable
            if history.ours(version.id) and wrong:
                yield Violation("whole", f"epoch {epoch} lists {version} as replaced", slices[-1])
            if history.is_erased(version.id, epoch):
                yield Violation("erasure", f"{version} is erased, and epoch {epoch} lists it as replaced", slices[-1])
        revisions = collections.defaultdict(set)
        for version in (v for first, write in due if first <= epoch for v in write["versions"]):
            revisions[version.id].add(version.revision)
        kept = {(version.id, version.revision) for version in listed}
        for mention_id, sent in revisions.items():
            missing = [revision for revision in sent - {max(sent)} if (mention_id, revision) not in kept]
            if missing and not history.may_be_erased(mention_id, epoch):
                yield Violation("durable", f"epoch {epoch} lacks revisions {missing} of {mention_id!r}", slices[-1])


def redirects_are_those_of_the_feed(history):
    """The list of an epoch has each id that the feed has retired by then, and none that is in use."""
    feed = feed_of(history)
    for slices in history.whole_listings("redirects"):
        if (epoch := slices[0]["epoch"]) <= feed.read_to:
            listed = parse_redirects(line for part in slices for line in history.lines(part)).keys()
            odd = feed.retired(epoch) ^ listed if history.run["empty"] else feed.retired(epoch) - listed
            if odd:
                yield Violation("entity-ids", f"the list of epoch {epoch} differs by {sorted(odd)[:5]}", slices[-1])


CHECKS = [no_minority_is_ready, no_replaced_revision_is_dropped, redirects_are_those_of_the_feed]
