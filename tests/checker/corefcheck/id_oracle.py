"""The oracle for entity ids. The checker, `random-histories` and `bench/ids` share it.

Whoever saves an id means the party that has over half of its mentions in that snapshot. The oracle knows no parties,
so it demands what serves them all: an entity with at least half of those mentions has a mention of any such party.

It replays the snapshots that clients saw, and reads no decision and none of the service's notes.
A mention that has gone, or names another party now, counts where the mentions beside it went, or else for nobody.
Where that leaves a choice, the oracle allows each answer.
"""

import collections
import math
from collections.abc import Iterable, Iterator, Mapping, Set
from typing import Any, NamedTuple

NOBODY, ANYWHERE = "(nobody)", "(anywhere)"
MAX_CANDIDATES = 100
EXACT_MENTIONS, CLEAR_SHARE = 64, 5 / 8
"""An id that has named more mentions than this may answer 300 until one entity has that share of each showing."""


class Answer(NamedTuple):
    """Of `GET /v1/entities/{id}`: a 200 with its entity, a 300 with its candidates, or a 404."""

    status: int
    entities: tuple[str, ...] = ()

    @staticmethod
    def of(status: int, body: Mapping[str, Any]) -> "Answer":
        found = [body] if status == 200 else body.get("candidates", [])
        return Answer(status, tuple(entity["id"] for entity in found))


class Finding(NamedTuple):
    entity_id: str
    kind: str
    detail: str

    def __str__(self) -> str:
        return f"{self.kind}: {self.entity_id} {self.detail}"


class Showing(NamedTuple):
    """The mentions that an id named, from this epoch until they changed."""

    epoch: int
    mentions: frozenset[str]


class Departure(NamedTuple):
    """A mention was erased, withdrawn or revised. `beside` was its entity just before, if that epoch was seen."""

    epoch: int
    beside: frozenset[str] | None
    is_replaced: bool


class Departures:
    def __init__(self) -> None:
        self._of: dict[str, list[Departure]] = {}

    def add(self, mention: str, departure: Departure) -> None:
        self._of.setdefault(mention, []).append(departure)

    def among(self, mentions: Set[str]) -> set[str]:
        return {mention for mention in mentions if mention in self._of}

    def after(self, mention: str, since: int, until: float = math.inf) -> list[Departure]:
        return [departure for departure in self._of.get(mention, ()) if since < departure.epoch <= until]

    def is_replaced(self, mention: str, since: int, until: float = math.inf) -> bool:
        """Whether it surely names another party. A second revision may have undone the first."""
        departures = self.after(mention, since)
        return len(departures) == 1 and departures[0].is_replaced and departures[0].epoch <= until


class Tally(NamedTuple):
    """How many mentions of one showing surely count for each entity, and how many may."""

    showing: Showing
    sure: collections.Counter[str]
    possible: collections.Counter[str]

    def may_have_half(self, places: Iterable[str]) -> bool:
        return 2 * sum(self.possible[place] for place in {*places, ANYWHERE}) >= len(self.showing.mentions)

    def holder_of(self, share: float) -> str | None:
        """The place that surely has more than this share."""
        return next((place for place, count in self.sure.items() if count > share * len(self.showing.mentions)), None)

    def __str__(self) -> str:
        named, places = sorted(self.showing.mentions), dict(self.possible.most_common(5))
        return f"in epoch {self.showing.epoch} it named {len(named)} mentions {named[:8]}, which count for {places}"


class IdOracle:
    def __init__(self) -> None:
        self.epoch = 0
        self.showings: dict[str, list[Showing]] = {}
        self._entity_of: Mapping[str, str] = {}
        self._members: dict[str, frozenset[str]] = {}
        self._departures = Departures()
        self._merges: list[tuple[int, list[frozenset[str]]]] = []
        """For each merge, its epoch and the mentions that came from each side."""
        self._partly_seen: set[str] = set()
        """Ids that may have named other mentions in an epoch that was not seen. That may be the reason for a 300."""

    def observe(
        self,
        epoch: int,
        entity_of: Mapping[str, str],
        revised: Set[str] = frozenset(),
        replaced: Set[str] = frozenset(),
        in_feed: Set[str] = frozenset(),
    ) -> list[Finding]:
        """Takes a later snapshot, and judges the ids that it shows.

        Since the last one, the `revised` mentions may have come to name another party, and the `replaced` surely have.
        If epochs were skipped, `in_feed` has the ids that the feed of changes names in them.
        """
        before, follows = self._members, epoch == self.epoch + 1
        departed = (self._entity_of.keys() - entity_of.keys()) | (self._entity_of.keys() & (revised | replaced))
        for mention in departed:
            beside = before[self._entity_of[mention]] if follows else None
            self._departures.add(mention, Departure(epoch, beside, mention in replaced))
        previous, published = self._entity_of, self._entity_of.keys()
        self.epoch, self._entity_of, self._members = epoch, entity_of, _grouped(entity_of)
        changed = {
            entity
            for entity in before.keys() | self._members.keys()
            if before.get(entity) != self._members.get(entity) or not departed.isdisjoint(before[entity])
        }
        if not follows:
            self._partly_seen |= changed | in_feed
        for entity in changed & self._members.keys():
            sides = _grouped({it: previous[it] for it in self._members[entity] if it in previous})
            if len(sides) > 1:
                self._merges.append((epoch, list(sides.values())))
        findings: list[Finding] = []
        for entity in sorted(changed):
            had, has = before.get(entity), self._members.get(entity)
            only_grew = had and has and had <= has and departed.isdisjoint(had)
            if has and entity in self.showings and not only_grew:
                findings += self._judge_opened(entity, entity, self._tallies(entity))
            if had and not has and follows:
                findings += self._judge_retired(entity, had, published, before)
        for entity in changed & self._members.keys():
            self.showings.setdefault(entity, []).append(Showing(epoch, self._members[entity]))
        return findings

    def retired(self) -> list[str]:
        """The ids that were shown, and that no entity of the last snapshot has."""
        return sorted(self.showings.keys() - self._members.keys())

    def judge(self, entity_id: str, answer: Answer) -> list[Finding]:
        """Judges an answer from the last snapshot that was observed."""
        said = f"answers {answer.status} {list(answer.entities[:5])} in epoch {self.epoch}"
        if len(set(answer.entities) & self._members.keys()) != len(answer.entities):
            return [Finding(entity_id, "an id leads to no entity", said)]
        if entity_id in self._members:
            return (
                []
                if answer == (200, (entity_id,))
                else [Finding(entity_id, "an id in use does not open its entity", said)]
            )
        if entity_id not in self.showings:
            return []
        tallies = self._tallies(entity_id)
        if answer.status == 200:
            return list(self._judge_opened(entity_id, answer.entities[0], tallies))
        if answer.status == 300:
            return [
                Finding(entity_id, kind, f"{said}: {why}")
                for kind, why in self._judge_choice(entity_id, answer, tallies)
            ]
        return [
            Finding(entity_id, "an id is lost", f"{said}: {it}") for it in tallies if not it.may_have_half([NOBODY])
        ][:1]

    def _judge_opened(self, entity_id: str, opened: str, tallies: list[Tally]) -> Iterator[Finding]:
        if misled := next((tally for tally in tallies if not tally.may_have_half([opened])), None):
            yield Finding(entity_id, "an id opens somebody else", f"opens {opened} in epoch {self.epoch}; {misled}")

    def _judge_choice(self, entity_id: str, answer: Answer, tallies: list[Tally]) -> Iterator[tuple[str, object]]:
        if not answer.entities:
            yield "a 300 without candidates", tallies[-1]
        for tally in tallies if len(answer.entities) < MAX_CANDIDATES else ():
            if not tally.may_have_half([*answer.entities, NOBODY]):
                yield "a candidate is missing", tally
                break
        if entity_id not in self._partly_seen:
            if (heir := _heir(tallies)) in self._members and not self._may_need_lost_neighbours(entity_id, heir):
                yield "a needless 300", f"{heir} has over half of what it named in each of {len(tallies)} showings"
            possible = set().union(*(tally.possible for tally in tallies))
            if ANYWHERE not in possible and (strangers := set(answer.entities) - possible):
                yield "a candidate is a stranger", f"{sorted(strangers)[:5]} have no mention that it named"

    def _judge_retired(
        self, entity_id: str, had: frozenset[str], published: Set[str], before: Mapping[str, frozenset[str]]
    ) -> Iterator[Finding]:
        """An entity that an id surely opens, and whose published mentions it mostly named, needs no other id."""
        heir = _heir(self._tallies(entity_id))
        if heir in self._members and heir not in before and entity_id not in self._partly_seen:
            has = self._members[heir]
            kept = [mention for mention in had & has if not self._departures.after(mention, self.epoch - 1)]
            if 2 * len(kept) > len(has & published) and not self._may_need_lost_neighbours(entity_id, heir):
                yield Finding(entity_id, "a needless new id", f"became {heir} in epoch {self.epoch}")

    def _may_need_lost_neighbours(self, entity_id: str, heir: str | None) -> bool:
        """Whether the heir has its half only by departed mentions, and their neighbours have since merged and parted.

        The service keeps counts alone, so it cannot tell those mentions' neighbours from the other side of the merge.
        """
        showings = self.showings[entity_id]
        named = frozenset[str]().union(*(it.mentions for it in showings))
        left = self._departures.among(named)
        has = self._members.get(heir or "", frozenset())
        is_together = all(tally.possible.keys() <= {heir} for tally in self._tallies(entity_id))
        share = 1 / 2 if len(named) <= EXACT_MENTIONS else CLEAR_SHARE
        if is_together or all(len(it.mentions & has - left) > share * len(it.mentions) for it in showings):
            return False
        departures = {it for mention in left for it in self._departures.after(mention, 0)}
        first = min((it.epoch for it in departures), default=math.inf)
        # A mention that the id has named only since then may have joined the neighbours without a merge.
        neighbours = named.difference(*(it.mentions for it in showings if it.epoch < first))
        neighbours = neighbours.union(*(named & (it.beside or named) for it in departures))
        return any(
            sum(not named.isdisjoint(side) for side in sides) > 1 and not all(map(neighbours.isdisjoint, sides))
            for epoch, sides in self._merges
            if epoch >= first
        )

    def _tallies(self, entity_id: str) -> list[Tally]:
        showings = self.showings[entity_id]
        finder = _PlaceFinder(showings, self._entity_of, self._departures, entity_id in self._partly_seen)
        return [finder.tally(showing) for showing in showings]


class _PlaceFinder:
    """Finds the entities for which the mentions that one id has named may count now."""

    def __init__(
        self, showings: list[Showing], entity_of: Mapping[str, str], departures: Departures, is_partly_seen: bool
    ) -> None:
        self._showings, self._entity_of, self._departures = showings, entity_of, departures
        self._unaccompanied = ANYWHERE if is_partly_seen else NOBODY
        self._found: dict[tuple[Showing, Departure], set[str]] = {}

    def tally(self, showing: Showing) -> Tally:
        departed = self._departures.among(showing.mentions)
        sure = collections.Counter(self._entity_of[mention] for mention in showing.mentions - departed)
        possible = sure.copy()
        for mention in departed:
            places = self._places(showing, mention, showing.epoch)
            possible.update(places)
            sure.update(places if len(places) == 1 else ())
        return Tally(showing, sure, possible)

    def _places(self, showing: Showing, mention: str, since: int) -> set[str]:
        """Those of the party that the mention named in epoch `since`."""
        places: set[str] = set()
        if mention in self._entity_of and not self._departures.is_replaced(mention, since):
            places.add(self._entity_of[mention])
        for departure in self._departures.after(mention, since):
            first = next(it for it in self._showings if mention in it.mentions)
            places |= self._places_beside(showing, departure) | self._places_beside(first, departure)
        return places

    def _places_beside(self, showing: Showing, departure: Departure) -> set[str]:
        if (showing, departure) not in self._found:
            self._found[showing, departure] = self._follow_neighbours(showing, departure)
        return self._found[showing, departure]

    def _follow_neighbours(self, showing: Showing, departure: Departure) -> set[str]:
        """The mentions of the same showing that stayed when one departed, or else any that the id had named."""
        epoch, beside, _ = departure
        if beside is None:
            return {ANYWHERE}
        places: set[str] = set()
        for showings in ([showing], [it for it in self._showings if it.epoch < epoch]):
            last_named = {mention: it.epoch for it in showings for mention in it.mentions & beside}
            for mention, since in last_named.items():
                if not self._departures.is_replaced(mention, since, epoch):
                    places |= self._places(showing, mention, epoch)
            if any(not self._departures.after(mention, since, epoch) for mention, since in last_named.items()):
                return places
        return places | {self._unaccompanied}


def _heir(tallies: list[Tally]) -> str | None:
    """The one entity that surely has over half of each showing."""
    named = frozenset[str]().union(*(tally.showing.mentions for tally in tallies))
    holders = {tally.holder_of(1 / 2 if len(named) <= EXACT_MENTIONS else CLEAR_SHARE) for tally in tallies}
    return holders.pop() if len(holders) == 1 else None


def _grouped(entity_of: Mapping[str, str]) -> dict[str, frozenset[str]]:
    members = collections.defaultdict(list)
    for mention, entity in entity_of.items():
        members[entity].append(mention)
    return {entity: frozenset(mentions) for entity, mentions in members.items()}
