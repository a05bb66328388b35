"""Promise 1: what was acknowledged is never lost, and fewer than three nodes acknowledge nothing."""

import collections

from ..record import Version
from .history import Violation


def nothing_acknowledged_is_lost(history):
    if history.last_versions is None:
        yield Violation("durable", "the last snapshot could not be read, so nothing is known to have survived", {})
        return
    for write in history.acknowledged:
        if write.get("triggers_epoch"):
            continue  # Sent only to bring on the last epoch, which need not hold it.
        for version in write["versions"]:
            held = history.last_versions.get(version.id)
            if held is None and history.may_be_erased(version.id, history.last_epoch):
                continue
            if held is None or held.revision < version.revision:
                yield Violation("durable", f"{version} was acknowledged, and the last snapshot has {held}", write)


def no_conflict_is_dropped(history):
    """Of the bodies acknowledged under one id and revision, all but the winner are listed."""
    listings = [pages for pages in history.listings("conflicts") if pages[-1]["body"]["next"] is None]
    if history.last_versions is None or not listings or listings[-1][0]["epoch"] < history.last_epoch:
        return
    rejected = {Version(*conflict["rejected"]) for page in listings[-1] for conflict in page["body"]["conflicts"]}
    unlisted = collections.defaultdict(set)
    for write in history.acknowledged:
        for version in write["versions"]:
            if version not in rejected and not write.get("triggers_epoch") and "load" not in write:
                unlisted[version.id, version.revision].add(version)
    for (mention_id, revision), versions in unlisted.items():
        held = history.last_versions.get(mention_id)
        if held is None and history.may_be_erased(mention_id, history.last_epoch):
            continue
        if held and held.revision == revision:
            versions.add(held)
        if len(versions) > 1:
            detail = f"{sorted(versions)} conflict, and none is listed as rejected; the last snapshot has {held}"
            yield Violation("conflicts", detail, listings[-1][-1])


def fewer_than_three_acknowledge_nothing(history):
    for fault in history.of("fault"):
        for write in [*history.acknowledged, *history.rulings, *history.entity_rulings, *history.erasures]:
            if (
                write["status"] == 200
                and write["node"] in fault.get("under_three", [])
                and fault["start"] < write["start"]
                and write["end"] < fault["end"]
            ):
                yield Violation(
                    "durable", f"acknowledged while fewer than three nodes could be reached ({fault['kind']})", write
                )


def fewer_than_three_change_no_user(history):
    """A retry may rightly confirm what an attempt from before the fault has stored."""
    first_attempts = {}
    for request in history.requests("revoke-token", "set-rights"):
        first_attempts.setdefault(request["path"], request["start"])
    for fault in history.of("fault"):
        for change in [*history.requests("revoke-token", "set-rights"), *history.of("create-token")]:
            if (
                change["status"] in (200, 201)
                and change["node"] in fault.get("under_three", [])
                and not fault.get("voters_are_well")
                and fault["start"] < first_attempts.get(change["path"], change["start"])
                and change["end"] < fault["end"]
            ):
                yield Violation("users", f"confirmed with fewer than three nodes ({fault['kind']})", change)


CHECKS = [
    nothing_acknowledged_is_lost,
    no_conflict_is_dropped,
    fewer_than_three_acknowledge_nothing,
    fewer_than_three_change_no_user,
]
