"""What a warehouse holds at each epoch, if it has only ever applied the changes of mentions."""

import bisect
import collections
import functools
import json
from typing import NamedTuple

from ..record import Version
from .history import History


class Row(NamedTuple):
    """The version is None unless the row has a body."""

    id: str
    kind: str
    entity: str | None
    was: str | None
    version: Version | None


class Span(NamedTuple):
    """All slices of one answer of `/v1/changes/mentions`."""

    since: int
    to: int
    rows: list[Row]
    event: dict


class State(NamedTuple):
    entity: str | None
    version: Version | None

    def after(self, row: Row) -> "State":
        return State(row.entity, row.version or self.version) if row.entity else ABSENT


ABSENT = State(None, None)


class Warehouse:
    def __init__(self, history: History) -> None:
        self.spans = [_span(history, slices) for slices in history.whole_listings("mention-changes")]
        self.counts = {0: 0}
        """The number of mentions, for each epoch that the warehouse has reached. It knows nothing of the others."""
        self._states: dict[str, list[tuple[int, State]]] = {}
        self._changed: dict[int, set[str]] = collections.defaultdict(set)
        for span in self.spans:
            if span.event["follows"]:
                self._apply(span)

    def _apply(self, span: Span) -> None:
        """One from the empty epoch replaces all that the warehouse had."""
        states = dict.fromkeys(self._states if span.since == 0 else (), ABSENT)
        count = self.counts[span.since]
        for row in span.rows:
            before = self.state(row.id, span.since)
            states[row.id] = before.after(row)
            count += bool(row.entity) - bool(before.entity)
        for mention_id, state in states.items():
            self._states.setdefault(mention_id, []).append((span.to, state))
        self._changed[span.to].update(states)
        self.counts[span.to] = count

    def state(self, mention_id: str, epoch: int) -> State:
        states = self._states.get(mention_id, [])
        later = bisect.bisect(states, epoch, key=lambda entry: entry[0])
        return states[later - 1][1] if later else ABSENT

    def assignment(self, epoch: int) -> dict[str, str]:
        return {each: entity for each in self._states if (entity := self.state(each, epoch).entity)}

    def epochs_that_changed(self, mention_id: str) -> list[int]:
        return [epoch for epoch, _ in self._states.get(mention_id, [])]

    def revised(self, since: int, to: int) -> set[str]:
        """The mentions that got another body after one epoch and up to another, even if they have the old one again."""
        spans = (span for span in self.spans if span.event["follows"] and since <= span.since and span.to <= to)
        return {row.id for span in spans for row in span.rows if row.kind == "revised"}

    def differences(self, since: int, to: int) -> dict[str, tuple[State, State]]:
        touched = set().union(*(ids for epoch, ids in self._changed.items() if since < epoch <= to))
        pairs = {each: (self.state(each, since), self.state(each, to)) for each in touched}
        return {each: pair for each, pair in pairs.items() if pair[0] != pair[1]}


@functools.lru_cache(maxsize=1)
def warehouse_of(history: History) -> Warehouse:
    return Warehouse(history)


def _span(history: History, slices: list[dict]) -> Span:
    rows = [_row(json.loads(line)) for part in slices for line in history.lines(part)]
    return Span(slices[0]["since"], slices[0]["epoch"], rows, slices[-1])


def _row(line: dict) -> Row:
    version = Version.of(line["mention"]) if line.get("mention") else None
    return Row(line["id"], line["kind"], line.get("entity"), line.get("was"), version)
