"""The calls of `Client` that ask how entities are linked, and who owns a company."""

import datetime
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Literal

from .reading import Reader, segment
from .records import Entity, Json, Type, parse

Direction = Literal["in", "out"]
Date = datetime.date | str | int
_MOST_LINKS_A_PAGE = 1000


@dataclass(frozen=True)
class Relation:
    """What a filing states: the mention `source` owns, directs or the like the mention `target`.

    `direction` is "out" if `source` is of the asked entity, or of the first entity of its edge or step.
    """

    kind: str
    direction: Direction
    source: str
    target: str
    share: float | None = None
    share_min: float | None = None
    share_max: float | None = None
    start: str | None = None
    end: str | None = None
    role: str | None = None
    document: str | None = None
    date: str | None = None


@dataclass(frozen=True)
class Filings:
    """How many filings link two entities, the ids of up to ten, and up to 100 of their stated relations."""

    count: int
    documents: list[str]
    relations: list[Relation] = field(default_factory=list, kw_only=True)
    relation_count: int = field(default=0, kw_only=True)


@dataclass(frozen=True)
class Link(Filings):
    """`shared_with` has the filings that name it with the second entity, if one was given."""

    entity: Entity
    shared_with: Filings | None


@dataclass(frozen=True)
class Links:
    """If `sampled`, counts may be too low, and a link may come twice. `shared_with` links the two entities."""

    epoch: int
    sampled: bool
    total: int
    links: list[Link]
    shared_with: Filings | None


@dataclass(frozen=True)
class Path:
    """`documents` and `relations` have a list for each step from one of the `entities` to the next."""

    entities: list[Entity]
    documents: list[list[str]]
    relations: list[list[Relation]]


@dataclass(frozen=True)
class Paths:
    """Unless `complete`, paths through the `skipped` entities may be missing. `more` are beyond the limit."""

    epoch: int
    complete: bool
    more: bool
    paths: list[Path]
    skipped: list[str]


@dataclass(frozen=True)
class Edge(Filings):
    """A link of a network. If its relations all point one way, it goes that way: from an owner to what it owns."""

    source: Entity
    target: Entity


@dataclass(frozen=True)
class Network:
    """`hops` is by entity id. Unless `complete`, links of the `skipped` entities are missing."""

    epoch: int
    complete: bool
    entities: list[Entity]
    hops: Mapping[str, int]
    links: list[Edge]
    skipped: list[str]


@dataclass(frozen=True)
class Owners(Network):
    """`ultimate` are the owners of which no owner is stated.

    `unknown` has, by the id of what is owned, the ownerships whose owner's mention is not stored. Those of an
    erased mention are left out, so a list may be empty.
    """

    ultimate: list[Entity]
    unknown: Mapping[str, list[Relation]]


class Linking(Reader):
    def links(
        self,
        entity: str,
        *,
        type: Type | None = None,
        shared_with: str | None = None,
        kind: str | None = None,
        direction: Direction | None = None,
        on: Date | None = None,
        date_from: Date | None = None,
        date_to: Date | None = None,
        sample: int | None = None,
        limit: int | None = 100,
    ) -> Links:
        """Those who share a filing or a stated relation with it, the most filings first; all if `limit` is None.

        With `shared_with`, those linked to both. With `kind`, `direction` or `on`, only stated relations count.
        `date_from` and `date_to` go by the filings' dates. `sample` reads only so many of the entity's mentions.
        """
        query = {"type": type, "shared_with": shared_with, "kind": kind, "direction": direction, "sample": sample}
        query |= _dates(on=on, date_from=date_from, date_to=date_to)
        links: list[Link] = []
        cursor = None
        while True:
            wanted = _MOST_LINKS_A_PAGE if limit is None else limit - len(links)
            page = self._get(f"/v1/entities/{segment(entity)}/links", limit=wanted, cursor=cursor, **query)
            for link in page["links"]:
                linked = parse(Entity, {"epoch": page["epoch"], **link["entity"]})
                links.append(Link(entity=linked, shared_with=_shared(link), **_tie(link)))
            if not (cursor := page["next"]) or len(links) == limit:
                return Links(page["epoch"], page["sampled"], page["total"], links, _shared(page))

    def paths(
        self,
        source: str,
        target: str,
        *,
        max_hops: int = 4,
        kind: str | None = None,
        on: Date | None = None,
        limit: int = 10,
    ) -> Paths:
        """How two entities are connected, the shortest way first."""
        query = {"from": source, "to": target, "max_hops": max_hops, "kind": kind, "limit": limit}
        answer = self._get("/v1/paths", **query, **_dates(on=on))
        entities = _entities(answer)
        paths = [
            Path([entities[id] for id in it["entities"]], it["documents"], list(map(_relations, it["relations"])))
            for it in answer["paths"]
        ]
        return parse(Paths, answer | {"paths": paths})

    def network(
        self,
        entity: str,
        *,
        hops: int = 2,
        type: Type | None = None,
        kind: str | None = None,
        direction: Direction | None = None,
        on: Date | None = None,
        date_from: Date | None = None,
        date_to: Date | None = None,
        limit: int | None = None,
    ) -> Network:
        """The entity, and everybody within so many hops of it. `type` limits who is listed, not who is followed."""
        query = {"hops": hops, "type": type, "kind": kind, "direction": direction, "limit": limit}
        query |= _dates(on=on, date_from=date_from, date_to=date_to)
        return parse(Network, _network(self._get(f"/v1/entities/{segment(entity)}/network", **query)))

    def owners(self, entity: str, *, on: Date | None = None, limit: int | None = None) -> Owners:
        """The entity, its stated owners, their owners, and so on. Without `on`, former owners too."""
        answer = self._get(f"/v1/entities/{segment(entity)}/owners", limit=limit, **_dates(on=on))
        entities = _entities(answer)
        ultimate = [entities[owner["id"]] for owner in answer["entities"] if owner["ultimate"]]
        unknown = {it["id"]: _relations(it["unknown_owners"]) for it in answer["entities"] if it["has_unknown_owner"]}
        return parse(Owners, _network(answer) | {"ultimate": ultimate, "unknown": unknown})


def _dates(**dates: Date | None) -> dict[str, str | None]:
    return {name: None if date is None else str(date) for name, date in dates.items()}


def _entities(answer: Json) -> dict[str, Entity]:
    return {entity["id"]: parse(Entity, {"epoch": answer["epoch"], **entity}) for entity in answer["entities"]}


def _network(answer: Json) -> Json:
    entities = _entities(answer)
    return answer | {
        "entities": list(entities.values()),
        "hops": {entity["id"]: entity["hops"] for entity in answer["entities"]},
        "links": [Edge(source=entities[it["from"]], target=entities[it["to"]], **_tie(it)) for it in answer["links"]],
    }


def _tie(link: Json) -> Json:
    relations = {"relations": _relations(link.get("relations", ())), "relation_count": link.get("relation_count", 0)}
    return {"count": link["count"], "documents": link["documents"]} | relations


def _relations(relations: Iterable[Json]) -> list[Relation]:
    return [parse(Relation, it | {"source": it["from"], "target": it["to"]}) for it in relations]


def _shared(answer: Json) -> Filings | None:
    return Filings(**_tie(answer["shared_with"])) if "shared_with" in answer else None
