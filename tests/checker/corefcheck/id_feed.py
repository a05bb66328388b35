"""What a client knows of entity ids if it follows the feed of changes. The checker and `random-histories` share it."""

import bisect
import collections
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from .id_oracle import Answer, Finding

RETIRING = ("merged", "erased")
FOLLOWING = ("redirected", "ambiguous", "restored")
"""Of an id that is retired. These come last in their epoch."""


class IdFeed:
    def __init__(self) -> None:
        self._told: dict[str, list[tuple[int, Answer]]] = collections.defaultdict(list)
        """For each id, where each entry has led it. An id that is in use again leads to itself."""

    def apply(self, changes: Iterable[Mapping[str, Any]]) -> Iterator[Finding]:
        """Takes the entries of later epochs, and yields those that do not follow from the earlier ones."""
        for change in sorted(changes, key=lambda change: (change["epoch"], change["kind"] in FOLLOWING)):
            entity_id, epoch, kind = change["entity"], change["epoch"], change["kind"]
            if kind not in RETIRING + FOLLOWING:
                continue
            into = tuple(share["entity"] for share in change["into"])
            told = Answer(300, tuple(sorted(into))) if kind == "ambiguous" else Answer(200 if into else 404, into[:1])
            before = self.last_told(entity_id, epoch)
            if self.is_retired(entity_id, epoch) == (kind in RETIRING) or told == before:
                yield Finding(entity_id, "a needless entry in the feed", f"had {before}, and then {change}")
            self._told[entity_id].append((epoch, told))

    def last_told(self, entity_id: str, epoch: int) -> Answer:
        told = self._told.get(entity_id, [])
        later = bisect.bisect(told, epoch, key=lambda entry: entry[0])
        return told[later - 1][1] if later else Answer(200, (entity_id,))

    def is_retired(self, entity_id: str, epoch: int) -> bool:
        return self.last_told(entity_id, epoch) != (200, (entity_id,))

    def retired(self, epoch: int) -> set[str]:
        return {entity_id for entity_id in self._told if self.is_retired(entity_id, epoch)}

    def answer(self, entity_id: str, epoch: int) -> Answer:
        """What the id has to answer in that epoch. A successor may have been retired in its turn."""
        passed = set()
        while (told := self.last_told(entity_id, epoch)).status == 200 and entity_id not in passed:
            passed.add(entity_id)
            entity_id = told.entities[0]
        return told

    def judge(self, entity_id: str, epoch: int, answer: Answer) -> list[Finding]:
        told = self.answer(entity_id, epoch)
        if told == (answer.status, tuple(sorted(answer.entities))):
            return []
        return [Finding(entity_id, "an answer differs from the feed", f"has {answer} in epoch {epoch}, not {told}")]


def parse_redirects(lines: Iterable[bytes]) -> dict[str, Answer]:
    """The stream `redirects`, as `IdFeed.last_told` gives each id."""
    redirects = {}
    for line in lines:
        entity_id, _, targets = line.decode().partition("\t")
        successor, *candidates = targets.split(",")
        if successor != entity_id:
            redirects[entity_id] = Answer(200, (successor,))
        else:
            redirects[entity_id] = Answer(300 if candidates else 404, tuple(sorted(candidates)))
    return redirects
