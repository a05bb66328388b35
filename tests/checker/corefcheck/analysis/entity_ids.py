"""An id that was shown never opens somebody else. `id_oracle.py` judges that, on each whole snapshot of the record.

The ids of an earlier version are judged from its last snapshot on.
"""

import collections
import math
from collections.abc import Iterator
from typing import Any

from ..id_oracle import Answer, IdOracle
from .history import REFUSED, History, Violation
from .successors import feed_of
from .warehouse import warehouse_of

Event = dict[str, Any]


def no_id_opens_somebody_else(history: History) -> Iterator[Violation]:
    """It also notices a 300, a 404 or a new id for which there is no need."""
    oracle, feed, revisions = IdOracle(), feed_of(history), _revision_windows(history)
    asked = collections.defaultdict(list)
    for exchange in history.answered:
        if exchange["op"] == "entity" and "pinned" not in exchange:
            asked[exchange["epoch"]].append(exchange)
    for epoch, entity_of, event in _snapshots(history):
        if epoch < history.upgraded_epoch or epoch > feed.read_to:
            continue
        revised = _revised(history, revisions, oracle.epoch, epoch)
        findings = oracle.observe(epoch, entity_of, revised, in_feed=feed.ids_between(oracle.epoch, epoch))
        for entity_id in oracle.retired() if epoch > history.upgraded_epoch else ():
            findings += oracle.judge(entity_id, feed.answer(entity_id, epoch))
        yield from (Violation("entity-ids", str(finding), event) for finding in findings)
        for exchange in asked[epoch] if epoch > history.upgraded_epoch else ():
            for finding in oracle.judge(exchange["id"], Answer.of(exchange["status"], exchange["body"])):
                yield Violation("entity-ids", str(finding), exchange)


def unchanged_entities_keep_their_ids(history: History) -> Iterator[Violation]:
    """Erasures change no id either. A revision may, since it may name another party."""
    revisions = _revision_windows(history)
    for (earlier, before), (stream, after) in history.consecutive_partitions():
        kept, revised = frozenset().union(*after.values()), _revised(history, revisions, earlier.epoch, stream.epoch)
        ids = {members & kept: entity for entity, members in before.items()}
        for entity, members in after.items():
            if ids.get(members, entity) != entity and revised.isdisjoint(members):
                yield Violation("entity-ids", f"{ids[members]} became {entity}, with the same mentions", stream.event)


def _snapshots(history: History) -> Iterator[tuple[int, dict[str, str], Event]]:
    """Each epoch that was streamed, or that the warehouse has reached, with its assignment."""
    warehouse = warehouse_of(history)
    streams = {stream.epoch: stream for stream in history.streams if stream.op == "assignments"}
    spans = {span.to: span.event for span in warehouse.spans if span.event["follows"]}
    for epoch in sorted((streams.keys() | spans.keys()) - {0}):
        if stream := streams.get(epoch):
            yield epoch, {line.id: line.entity for line in history.read(stream)}, stream.event
        else:
            yield epoch, warehouse.assignment(epoch), spans[epoch]


def _revision_windows(history: History) -> list[tuple[str, int, float]]:
    """For each body of a mention that has several: the first and the last epoch that can have brought it."""
    bodies = collections.Counter(version.id for version in history.first_sent)
    due = {id(write): epoch for epoch, write in history.with_due_epochs(history.writes)}
    windows = []
    for write in (write for write in history.writes if write["status"] not in REFUSED):
        first = 1 + max((epoch for epoch, time in history.first_seen.items() if time < write["start"]), default=0)
        ids = {version.id for version in write["versions"] if bodies[version.id] > 1}
        windows += [(mention_id, first, due.get(id(write), math.inf)) for mention_id in ids]
    return windows


def _revised(history: History, windows: list[tuple[str, int, float]], since: int, to: int) -> set[str]:
    """The mentions whose bodies may have changed after one epoch, and up to another."""
    warehouse = warehouse_of(history)
    if to == since + 1 and {since, to} <= warehouse.counts.keys():
        return {each for each, (old, new) in warehouse.differences(since, to).items() if old.version != new.version}
    return {mention_id for mention_id, first, last in windows if first <= to and since < last}


CHECKS = [no_id_opens_somebody_else, unchanged_entities_keep_their_ids]
