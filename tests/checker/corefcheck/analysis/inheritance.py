"""Which part of an entity an id goes with: its own side of the analysts' merges, or else the largest.

Not every epoch is read, so the sides are taken from the stream `former_ids`. Its changes are judged in turn.
"""

import collections
import json
from collections.abc import Iterable, Iterator, Set

from .history import REFUSED, History, Violation

JOINED = "joined"
SAMPLED_MENTIONS = 4096


class IdHistories:
    """One epoch's stream `former_ids`, by entity id."""

    def __init__(self, lines: Iterable[str] = ()) -> None:
        self.last_named: dict[str, set[str]] = collections.defaultdict(set)
        self.joined: dict[str, set[str]] = collections.defaultdict(set)
        self.own: dict[str, dict[str, int]] = collections.defaultdict(dict)
        for mention, items in (line.split("\t") for line in lines):
            for item in items.split(","):
                entity, _, side = item.partition("@")
                if not side:
                    self.last_named[item.partition(">")[0]].add(mention)
                elif side == JOINED:
                    self.joined[entity].add(mention)
                else:
                    self.own[entity][mention] = int(side)

    def heirs(self, entity: str, members: Set[str], now_in: dict[str, str]) -> dict[str, int]:
        """The entities that have the strongest part of these mentions of an id, and how many they have."""
        own = {mention: merge for mention, merge in self.own[entity].items() if mention in members}
        sizes = collections.Counter(now_in[mention] for mention in members if mention in now_in)
        sides = collections.Counter((now_in.get(mention), merge) for mention, merge in own.items())
        ranks = {part: [*(sides[part, merge] for merge in sorted(set(own.values()))), sizes[part]] for part in sizes}
        best = max(ranks.values(), default=None)
        return {part: sizes[part] for part, rank in ranks.items() if rank == best}


def id_histories(history: History, epoch: int) -> IdHistories | None:
    lines = _lines(history, "former_ids", epoch)
    return None if lines is None else IdHistories(lines)


def the_largest_part_inherits_the_id(history: History) -> Iterator[Violation]:
    """Its own side of a merge comes first. The heir goes without only if it joins one that brings as many mentions."""
    decided = _ever_under_same(history)
    for (earlier, before), (stream, after) in history.consecutive_partitions():
        now_in = {mention: entity for entity, members in after.items() for mention in members}
        known = id_histories(history, earlier.epoch)
        for entity, members in before.items():
            if known or decided.isdisjoint(members):
                heirs = (known or IdHistories()).heirs(entity, members, now_in)
                inherits = any(len(after[heir] & before.get(heir, frozenset())) >= n for heir, n in heirs.items())
                if heirs and (not inherits or (entity in after and entity not in heirs)):
                    detail = f"in epoch {stream.epoch}, {entity} did not go with {heirs}"
                    yield Violation("entity-ids", detail, stream.event)


def ids_note_whom_they_named(history: History) -> Iterator[Violation]:
    """When they are retired, and when they survive an analyst's merge, until that is undone. Absent mentions count."""
    for (earlier, before), (stream, after) in history.consecutive_partitions():
        then, now = id_histories(history, earlier.epoch), id_histories(history, stream.epoch)
        if not then or not now:
            continue
        published, kept = frozenset().union(*before.values()), frozenset().union(*after.values())
        bound, perhaps_bound = _under("same", history, stream.epoch, kept)
        fenced, perhaps_fenced = _under("different", history, stream.epoch, kept)
        now_in = {mention: entity for entity, members in after.items() for mention in members}
        for entity, members in before.items():
            has = after.get(entity, members & kept)
            noted = kept if entity in after else has
            own = {mention: merge for mention, merge in then.own[entity].items() if mention in noted}
            merged = dict.fromkeys(members & has, max(own.values(), default=0) + 1) | own
            joined = then.joined[entity] & noted
            arrived = (has - members) & published
            # The absent keep their notes unless they outweigh the rest, or one that no "different" removed joins them.
            absent, left = own.keys() - has, (own.keys() | joined) & (members - has)
            strayed, perhaps_strayed = ({now_in[it] for it in left - under} for under in (perhaps_fenced, fenced))
            ended = absent if _outweigh(absent, own) else {it for it in absent if now_in[it] in strayed}
            ended |= {it for it in absent if now_in[it] in perhaps_strayed and it not in now.own[entity]}
            own, merged = ({it: sides[it] for it in sides.keys() - ended} for sides in (own, merged))
            allowed = [merged] if arrived & perhaps_bound else []
            if not arrived & bound:
                allowed.append({} if joined & members and not joined & has else own)
            sampled = len(members) > SAMPLED_MENTIONS and arrived & perhaps_bound
            right = now.own[entity].items() <= merged.items() if sampled else now.own[entity] in allowed
            if not right or now.last_named[entity] != (set() if entity in after else has):
                detail = f"epoch {stream.epoch} notes {now.own[entity]} and {now.last_named[entity]} for {entity}"
                yield Violation("entity-ids", detail[:500], stream.event)


def _outweigh(some: Set[str], own: dict[str, int]) -> bool:
    """Whether these mentions of an id's own side come before all its others."""
    lead: collections.Counter[int] = collections.Counter()
    for mention, merge in own.items():
        lead[merge] += 1 if mention in some else -1
    return next((lead[merge] > 0 for merge in sorted(lead) if lead[merge]), False)


def _lines(history: History, op: str, epoch: int) -> list[str] | None:
    for slices in history.whole_listings(op):
        if slices[0]["pinned"] == epoch:
            return [line.decode() for part in slices for line in history.lines(part)]
    return None


def _ever_under_same(history: History) -> set[str]:
    mentions: set[str] = set()
    for request in history.requests("decide", "decide-entities"):
        kind, *named = request.get("ruling") or (request["binding"]["kind"], *request["binding"]["bound"])
        if kind == "same" and request["status"] not in REFUSED:
            mentions.update(named)
    return mentions


def _under(kind: str, history: History, epoch: int, every: frozenset[str]) -> tuple[set[str], set[str]]:
    """The mentions that surely are, and those that may be. The record lacks the decisions that faults make."""
    made = {it["body"]["id"]: it["binding"]["bound"] for it in history.entity_rulings if _is_made(it)}
    lines = _lines(history, "decisions", epoch)
    surely: set[str] = set()
    perhaps = set(every if lines is None else ())
    for decision in map(json.loads, lines or ()):
        if decision["kind"] == kind and decision["status"] != "revoked":
            mentions = decision["mentions"] or made.get(decision["id"], ())
            surely.update(mentions if decision["in_force"] else ())
            perhaps.update(mentions or every)
    return surely, perhaps


def _is_made(request: dict) -> bool:
    return request["op"] == "decide-entities" and request["status"] == 200


CHECKS = [the_largest_part_inherits_the_id, ids_note_whom_they_named]
