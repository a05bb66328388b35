"""Of the loads of a table the later wins, in whatever order they arrive, and no acknowledged row is lost."""

import collections
import json
import math
from collections.abc import Iterator

from ..record import Version
from .history import REFUSED, History, Violation


def a_later_load_has_a_higher_number(history: History) -> Iterator[Violation]:
    begun = [exchange for exchange in history.requests("load") if exchange["status"] == 200]
    ended = collections.deque(sorted(begun, key=lambda exchange: exchange["end"]))
    highest, given = -math.inf, set()
    for exchange in begun:
        while ended and ended[0]["end"] < exchange["start"]:
            highest = max(highest, ended.popleft()["body"]["load"])
        number = exchange["body"]["load"]
        if number <= highest or number in given:
            yield Violation("loads", f"the load {number} was given twice, or after {highest}", exchange)
        given.add(number)


def the_latest_load_wins(history: History) -> Iterator[Violation]:
    """A row's body comes from a load that is no older than any that is due, or that an earlier epoch has shown."""
    if not history.loads:
        return
    carriers = collections.defaultdict(list)
    for write in history.loads:
        for version in write["versions"] if write["status"] not in REFUSED else []:
            carriers[version].append(write)
    waiting = collections.deque(history.with_due_epochs(history.loads))
    floor: dict[str, int] = collections.defaultdict(int)
    for epoch, observations, _ in history.by_epoch():
        while waiting and waiting[0][0] <= epoch:
            write = waiting.popleft()[1]
            for version in write["versions"]:
                floor[version.id] = max(floor[version.id], write["load"])
        for row, version, _, event in observations:
            if row in history.loaded_ids and isinstance(version, Version):
                loads = {write["load"] for write in carriers[version] if write["start"] < history.first_seen[epoch]}
                if recent := [load for load in loads if load >= floor[row]]:
                    floor[row] = min(recent)
                else:
                    detail = f"epoch {epoch} has {version} of the loads {sorted(loads)}, after the load {floor[row]}"
                    yield Violation("loads", detail, event)


def a_replaced_row_is_no_conflict(history: History) -> Iterator[Violation]:
    for page in history.answers("conflicts"):
        for conflict in page["body"]["conflicts"]:
            if conflict["id"] in history.loaded_ids:
                yield Violation("loads", f"a row of a load is listed as a conflict: {conflict}", page)


def a_replaced_row_is_kept(history: History) -> Iterator[Violation]:
    """In the last snapshot, each acknowledged body of a row is the one that is resolved, or is listed as replaced."""
    if not history.loads or history.last_versions is None:
        return
    listings = [slices for slices in history.whole_listings("superseded") if slices[0]["epoch"] == history.last_epoch]
    if not listings:
        yield Violation("loads", "the replaced rows of the last snapshot were not read", {})
        return
    kept = {Version.of(json.loads(line)) for part in listings[-1] for line in history.lines(part)}
    for write in history.loads:
        for version in write["versions"] if write["status"] == 200 else []:
            held = version in kept or history.last_versions.get(version.id) == version
            if not held and not history.may_be_erased(version.id, history.last_epoch):
                yield Violation("loads", f"{version} was acknowledged, and is neither resolved nor kept", write)


CHECKS = [a_later_load_has_a_higher_number, the_latest_load_wins, a_replaced_row_is_no_conflict, a_replaced_row_is_kept]
