"""The calls of `Client` that search, read filings, and put an entity's facts together."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from datetime import date

from .reading import Reader, segment, source_filter
from .records import Entity, Json, Mention, Resolved, Type, parse

_MOST_HITS_A_PAGE = 100


class Hits(list[Entity]):
    """The entities that a search gave. It matches `total` in all, or at least so many unless `total_is_exact`."""

    total: int = 0
    total_is_exact: bool = True


@dataclass(frozen=True)
class Value:
    """`first` and `last` are of the dates of its mentions, as yyyy-mm-dd, yyyy-mm or yyyy."""

    value: str
    mentions: int
    first: str | None
    last: str | None


@dataclass(frozen=True)
class Profile:
    epoch: int
    id: str
    size: int
    sampled: bool
    names: list[Value]
    attrs: Mapping[str, list[Value]]


class Analysis(Reader):
    def search(
        self,
        name: str | None = None,
        *,
        type: Type | None = None,
        attrs: Mapping[str, str] = {},
        limit: int = 10,
        similar: bool = True,
        sources: str | Iterable[str] | None = None,
    ) -> Hits:
        """The distinct people or companies of this name and these values, the best first, from one snapshot.

        An identifier, a `phone`, an `email` or an `address` needs no name beside it. A date may be "1970..1980".
        With `similar=False`, similar names are tried only if nobody has the very name, which is quicker.
        With `sources`, each entity has a mention of one of them.
        """
        query = {"name": name, "type": type, "similar": str(similar).lower(), "source": source_filter(sources)}
        query |= {f"attr.{key}": value for key, value in attrs.items()}
        hits, cursor = Hits(), None
        while True:
            page = self._get("/v1/search", limit=min(limit - len(hits), _MOST_HITS_A_PAGE), cursor=cursor, **query)
            hits.extend(parse(Entity, {"epoch": page["epoch"], **hit}) for hit in page["entities"])
            hits.total, hits.total_is_exact = max(page["total"], len(hits)), page["total_is_exact"]
            if not (cursor := page["next"]) or len(hits) >= limit:
                return hits

    def document(self, id: str) -> Iterator[Resolved]:
        """The mentions of a filing, each with its entity."""
        for page in self._pages(f"/v1/documents/{segment(id)}"):
            yield from (parse(Resolved, {"epoch": page["epoch"], **named}) for named in page["mentions"])

    def profile(self, entity: str) -> Profile:
        """Its names and values, the commonest first, with the spellings of each counted together."""
        answer = self._get(f"/v1/entities/{segment(entity)}/profile")
        attrs = {key: _values(values) for key, values in answer["attrs"].items()}
        return parse(Profile, answer | {"names": _values(answer["names"]), "attrs": attrs})

    def timeline(
        self, entity: str, *, date_from: date | str | None = None, date_to: date | str | None = None
    ) -> list[Mention]:
        """Its mentions by `date`, the undated last. Of an entity with over 1,000, a sample."""
        items = self._items(
            f"/v1/entities/{segment(entity)}", "mentions", order="date", date_from=date_from, date_to=date_to
        )
        return [parse(Mention, item) for item in items]


def _values(values: Iterable[Json]) -> list[Value]:
    return [parse(Value, value) for value in values]
