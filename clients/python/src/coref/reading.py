"""Reads answers and listings, for all of `Client`'s calls."""

from collections.abc import Iterable, Iterator
from urllib.parse import quote

from .records import Json
from .transport import Transport

_PAGE = 1000
_MENTIONS_A_STREAM = 250_000
_MOST_STREAMS = 65536


class Reader:
    _transport: Transport

    def _get(self, path: str, /, **query: object) -> Json:
        return self._transport.send("GET", path, query).json()

    def _items(self, path: str, field: str, /, **query: object) -> Iterator[Json]:
        return (item for page in self._pages(path, **query) for item in page[field])

    def _pages(self, path: str, /, **query: object) -> Iterator[Json]:
        cursor = end = None
        while True:
            page = self._get(path, limit=_PAGE, cursor=cursor, **query)
            yield page
            end = end or page.get("end")  # Of the audit trail, which may grow faster than it is read.
            if not (cursor := page["next"]) or (end and int(cursor) >= end):
                return


def streams_for(mentions: int) -> int:
    """A stream that breaks is fetched again from its start, so none should be long."""
    return min(1 + mentions // _MENTIONS_A_STREAM, _MOST_STREAMS)


def source_filter(sources: str | Iterable[str] | None) -> str | None:
    """An empty list gives an empty filter, which the service refuses."""
    return sources if sources is None or isinstance(sources, str) else ",".join(sources)


def segment(id: str) -> str:
    """Dots too, or a proxy would take the id ".." for a step up."""
    return quote(id, safe="").replace(".", "%2E")
