"""Judges links, paths, networks and owners by what follows from a snapshot's mentions and its assignment."""

import collections
import itertools
import json
import random
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from date_ranges import filing_date

Json = dict[str, Any]
LISTED_FILINGS, LISTED_RELATIONS = 10, 100
KINDS = ("owns", "owns", "directs")
DATES = ("2019", "2020-03", "2020-03-15", "2020-11-02", "2022-01-31")
TERMS = ("share", "start", "end", "role")


def first_day(date: str | None) -> str:
    return (date or "0000") + "-01-01"[len(date or "0000") - 4 :]


def last_day(date: str | None) -> str:
    return (date or "9999") + "-12-31"[len(date or "9999") - 4 :]


def overlap(one: tuple[str | None, str | None], other: tuple[str | None, str | None]) -> bool:
    return max(first_day(one[0]), first_day(other[0])) <= min(last_day(one[1]), last_day(other[1]))


def random_relation(chance: random.Random, other: str) -> Json:
    start, end = sorted(chance.sample(DATES, 2))
    terms = {"share": chance.choice((100, 60, 12.5)), "start": start, "end": end, "role": "é <b>"}
    stated = {key: value for key, value in terms.items() if chance.random() < 0.4}
    return {chance.choice(("to", "to", "from")): other, "kind": chance.choice(KINDS)} | stated


@dataclass
class Tie:
    """`relations` are JSON texts, as the entity at the near end is shown them."""

    filings: set[str] = field(default_factory=set)
    relations: set[str] = field(default_factory=set)

    def matches(self, documents: list[str], relations: list[Json]) -> bool:
        shown = {json.dumps(relation, sort_keys=True) for relation in relations}
        listed = len(relations) == len(shown) == min(len(self.relations), LISTED_RELATIONS) and shown <= self.relations
        return listed and documents == sorted(self.filings)[:LISTED_FILINGS]

    def describes(self, link: Json) -> bool:
        counted = (link["count"], link["relation_count"]) == (len(self.filings), len(self.relations))
        return counted and self.matches(link["documents"], link["relations"])


class Graph:
    """`ties[a][b]` is what links a to b under the filter, which has the API's parameters."""

    def __init__(self, mentions: Mapping[str, Json], entity_of: Mapping[str, str], **wanted: str) -> None:
        self.wanted = wanted
        self.ties: dict[str, dict[str, Tie]] = collections.defaultdict(lambda: collections.defaultdict(Tie))
        named = collections.defaultdict(set)
        for mention in mentions.values():
            named[mention.get("doc")].add(entity_of[mention["id"]])
        for mention in mentions.values():
            if not self.is_dated_right(mention):
                continue
            own = entity_of[mention["id"]]
            if "doc" in mention and not wanted.keys() & {"kind", "direction", "on"}:
                for other in named[mention["doc"]] - {own}:
                    self.ties[own][other].filings.add(mention["doc"])
            for relation in mention.get("relations", ()):
                self.add_relation(mention, relation, entity_of)

    def is_dated_right(self, mention: Json) -> bool:
        dates, date = (self.wanted.get("date_from"), self.wanted.get("date_to")), filing_date(mention)
        return not any(dates) or (date is not None and overlap(dates, (date, date)))

    def add_relation(self, mention: Json, relation: Json, entity_of: Mapping[str, str]) -> None:
        ends = {end: str(relation.get(end, mention["id"])) for end in ("from", "to")}
        source, target, on = entity_of.get(ends["from"]), entity_of.get(ends["to"]), self.wanted.get("on")
        if not source or not target or source == target or self.wanted.get("kind") not in (None, relation["kind"]):
            return
        if not overlap((on, on), (relation.get("start"), relation.get("end"))):
            return
        shown = ends | {key: relation[key] for key in ("kind", *TERMS) if key in relation}
        shown |= {name: it for name, it in (("document", mention.get("doc")), ("date", filing_date(mention))) if it}
        for direction, near, far in (("out", source, target), ("in", target, source)):
            if self.wanted.get("direction") in (None, direction):
                self.ties[near][far].relations.add(json.dumps(shown | {"direction": direction}, sort_keys=True))
                self.ties[near][far].filings.update([mention["doc"]] if "doc" in mention else [])

    def distances(self, start: str, hops: int) -> dict[str, int]:
        found, level = {start: 0}, {start}
        for hop in range(1, hops + 1):
            level = {other for entity in level for other in self.ties[entity]} - found.keys()
            found |= dict.fromkeys(level, hop)
        return found

    def paths(self, start: str, end: str, hops: int) -> Iterator[list[str]]:
        """Those that pass nobody twice, the shortest first and then by their ids."""
        to_end = self.distances(end, hops)

        def extend(path: list[str], left: int) -> Iterator[list[str]]:
            if path[-1] == end:
                yield from [path] if left == 0 else []
                return
            for other in sorted(self.ties[path[-1]]):
                if other not in path and to_end.get(other, left) < left:
                    yield from extend([*path, other], left - 1)

        for length in range(hops + 1):
            yield from extend([start], length)


@dataclass
class LinkChecker:
    """Asks about one snapshot. `get` gives an answer, `pages` all items of a listing and its last page."""

    mentions: Mapping[str, Json]
    entity_of: Mapping[str, str]
    get: Callable[..., Json]
    pages: Callable[..., tuple[list[Json], Json]]
    expect: Callable[[bool, str, object], bool]
    chance: random.Random
    erased: Collection[str] = ()

    def __post_init__(self) -> None:
        self.sizes = collections.Counter(self.entity_of.values())
        self.types = {self.entity_of[mention["id"]]: mention["type"] for mention in self.mentions.values()}

    def graph(self, **wanted: str) -> Graph:
        return Graph(self.mentions, self.entity_of, **wanted)

    def random_graph(self, *names: str) -> Graph:
        first, last = sorted(self.chance.sample(DATES, 2))
        values = {"kind": self.chance.choice(KINDS), "direction": self.chance.choice(("in", "out"))}
        values |= {"on": self.chance.choice(DATES), "date_from": first, "date_to": last}
        return self.graph(**{name: values[name] for name in names if self.chance.random() < 0.2})

    def some_of(self, graph: Graph, entities: list[str]) -> list[str]:
        linked = [entity for entity in entities if graph.ties[entity]]
        related = [entity for entity in linked if any(tie.relations for tie in graph.ties[entity].values())]
        some = [*self.chance.sample(linked, min(2, len(linked))), *self.chance.sample(related, min(5, len(related)))]
        return [*some, self.chance.choice(entities)]

    def check(self, entities: list[str]) -> None:
        graph = self.random_graph("kind", "direction", "on", "date_from", "date_to")
        for entity in self.some_of(graph, entities):
            self.check_links(graph, entity, self.chance.choice((None, None, "person", "company")))
            self.check_network(graph, entity, self.chance.randint(1, 3), self.chance.choice((None, None, "company")))
        graph = self.random_graph("kind", "on")
        for start, end in itertools.pairwise(self.some_of(graph, entities)):
            self.check_paths(graph, start, end, self.chance.randint(1, 5), self.chance.choice((1, 10, 200)))
        on = self.chance.choice(({}, {"on": self.chance.choice(DATES)}))
        graph = self.graph(kind="owns", direction="in", **on)
        owned_by_erased = sorted(self.missing_owners(None, self.erased.__contains__))
        for entity in self.some_of(graph, entities) + owned_by_erased[:3]:
            self.check_owners(graph, entity, on)

    def check_table(self, rows: Iterable[Mapping[str, str]]) -> None:
        """The rows of `coref export --links`, as CSV."""
        filed = {id: {k: v for k, v in it.items() if k != "relations"} for id, it in self.mentions.items()}
        right: list[tuple[str, ...]] = []
        for near, ties in Graph(filed, self.entity_of).ties.items():
            for far, tie in ties.items():
                listed = ";".join(sorted(tie.filings)[:LISTED_FILINGS])
                right += [(near, far, "named_with", str(len(tie.filings)), listed, "", "", "", "")] * (near < far)
        for mention in self.mentions.values():
            for it in map(json.loads, {json.dumps(it, sort_keys=True) for it in mention.get("relations", ())}):
                ends = [self.entity_of.get(str(it.get(end, mention["id"])), "") for end in ("from", "to")]
                terms = [str(it.get(key, "")) for key in TERMS]
                if all(ends) and ends[0] != ends[1]:
                    right.append((ends[0], ends[1], it["kind"], "1", mention.get("doc", ""), *terms))
        got = [tuple(row[key] for key in ("from", "to", "kind", "count", "documents", *TERMS)) for row in rows]
        self.expect(sorted(got) == sorted(right), "table of links", sorted(set(got) ^ set(right))[:3])

    def check_links(self, graph: Graph, entity: str, wanted_type: str | None) -> None:
        links, page = self.pages(f"/v1/entities/{entity}/links", "links", type=wanted_type, **graph.wanted)
        ties = graph.ties[entity]
        right = [other for other in ties if wanted_type in (None, self.types[other])]
        right.sort(key=lambda other: (-len(ties[other].filings), self.sizes[other], other))
        got = [link["entity"]["id"] for link in links]
        same = (got, page["total"], page["sampled"]) == (right, len(right), False)
        if self.expect(same, "links", f"{entity} {graph.wanted}: {got[:9]}, not {right[:9]}"):
            for link in links:
                tie = ties[link["entity"]["id"]]
                self.expect(tie.describes(link), "a link's filings or relations", f"{entity}: {link}, not {tie}")

    def check_paths(self, graph: Graph, start: str, end: str, hops: int, limit: int) -> None:
        asked = {"from": start, "to": end, "max_hops": hops, "limit": limit} | graph.wanted
        answer = self.get("/v1/paths", **asked)
        right = list(itertools.islice(graph.paths(start, end, hops), limit + 1))
        got = [path["entities"] for path in answer["paths"]]
        same = (got, answer["more"], answer["complete"]) == (right[:limit], len(right) > limit, True)
        if self.expect(same, "paths", f"{asked}: {got[:4]} ({answer['skipped']}), not {right[:4]}"):
            named = {entity["id"] for entity in answer["entities"]}
            self.expect(named == {start, end}.union(*got), "entities of paths", asked)
            for path in answer["paths"]:
                steps = zip(itertools.pairwise(path["entities"]), path["documents"], path["relations"], strict=True)
                for (near, far), documents, relations in steps:
                    self.expect(graph.ties[near][far].matches(documents, relations), "a step of a path", (asked, path))

    def check_network(self, graph: Graph, entity: str, hops: int, wanted_type: str | None) -> None:
        answer = self.get(f"/v1/entities/{entity}/network", hops=hops, type=wanted_type, limit=20_000, **graph.wanted)
        reached = graph.distances(entity, hops).items()
        listed = {other: hop for other, hop in reached if hop == 0 or wanted_type in (None, self.types[other])}
        self.compare_network(graph, answer, listed, [other for other in listed if listed[other] < hops], "network")

    def check_owners(self, graph: Graph, entity: str, on: Mapping[str, str]) -> None:
        answer = self.get(f"/v1/entities/{entity}/owners", **on)
        owners = graph.distances(entity, 32)
        self.compare_network(graph, answer, owners, owners, "owners")
        unknown = self.missing_owners(on.get("on"), lambda id: id not in self.erased)
        erased = self.missing_owners(None, self.erased.__contains__)
        for owner in answer["entities"]:
            id = owner["id"]
            lacks = bool(unknown[id] or erased[id])
            right = (id != entity and not graph.ties[id] and not lacks, lacks, unknown[id])
            got = (owner["ultimate"], owner["has_unknown_owner"], {it["from"] for it in owner["unknown_owners"]})
            self.expect(got == right, "ultimate and unknown owners", (owner, right))

    def missing_owners(self, on: str | None, is_wanted: Callable[[str], bool]) -> dict[str, set[str]]:
        """By the owned entity, the ids of its owners' mentions that the snapshot lacks."""
        missing = collections.defaultdict(set)
        for mention in self.mentions.values():
            for it in mention.get("relations", ()):
                owner = it.get("from", mention["id"])
                holds = it["kind"] == "owns" and overlap((on, on), (it.get("start"), it.get("end")))
                if holds and owner not in self.mentions and is_wanted(owner):
                    missing[self.entity_of[mention["id"]]].add(owner)
        return missing

    def compare_network(
        self, graph: Graph, answer: Json, listed: Mapping[str, int], followed: Iterable[str], kind: str
    ) -> None:
        about = f"{answer['id']} {graph.wanted}"
        got = [(entity["id"], entity["hops"]) for entity in answer["entities"]]
        in_order = got == sorted(got, key=lambda it: it[1]) and answer["complete"]
        self.expect(in_order and sorted(got) == sorted(listed.items()), kind, f"{about}: {got[:9]}, not {listed}")
        right: dict[tuple[str, str], Tie] = {}
        for near in followed:
            for far in graph.ties[near].keys() & listed.keys():
                tie, way = graph.ties[near][far], graph.wanted.get("direction")
                is_reversed = way == "in" or (not way and far < near)
                both = right.setdefault((far, near) if is_reversed else (near, far), Tie())
                both.filings |= tie.filings
                both.relations |= reversed_tie(tie).relations if is_reversed else tie.relations
        pairs = []
        for link in answer["links"]:
            is_reversed = "direction" not in graph.wanted and link["to"] < link["from"]
            pairs.append((link["to"], link["from"]) if is_reversed else (link["from"], link["to"]))
            tie = right.get(pairs[-1], Tie())
            tie = reversed_tie(tie) if is_reversed else tie
            points_right = not tie.relations or any(json.loads(it)["direction"] == "out" for it in tie.relations)
            self.expect(tie.describes(link) and points_right, f"a link of {kind}", f"{about}: {link}, not {tie}")
        self.expect(sorted(pairs) == sorted(right), f"links of {kind}", f"{about}: {set(pairs) ^ right.keys()}")


def reversed_tie(tie: Tie) -> Tie:
    relations = map(json.loads, tie.relations)
    turned = (it | {"direction": "in" if it["direction"] == "out" else "out"} for it in relations)
    return Tie(tie.filings, {json.dumps(it, sort_keys=True) for it in turned})
