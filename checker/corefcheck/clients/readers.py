"""Readers: what analysts ask, and the paging and streaming of whole snapshots."""

import collections
import itertools
from typing import NamedTuple
from urllib.parse import quote, urlencode


class Found(NamedTuple):
    id: str
    type: str
    entity: str


class Readers:
    def __init__(self, api, writers, urls):
        self._api = api
        self._writers = writers
        self._urls = urls
        self._listings = itertools.count()
        self.found = collections.deque(maxlen=5000)
        self.newest = 0

    def step(self, rng, url):
        """Asks one question at random."""
        questions = {
            self.latest: 20,
            self._mention: 40,
            self._explanation: 2,
            self._entity: 14,
            self.search: 12,
            self._snapshot: 7,
            self._backlog: 4.5,
        }
        questions[self._some_conflicts] = 0.5
        rng.choices(list(questions), list(questions.values()))[0](rng, url)

    def latest(self, _rng, url):
        exchange = self._api.call(url, "latest", "/v1/snapshots/latest")
        self.newest = max(self.newest, exchange.get("epoch", 0))
        return exchange

    def snapshot(self, url, epoch):
        return self._api.call(url, "snapshot", f"/v1/snapshots/{epoch}", pinned=epoch)

    def conflicts(self, rng, url, limit=1000, pages=1000):
        """Whether the listing reached its end."""
        return self._pages(rng, url, "conflicts", "/v1/conflicts", limit, pages)

    def changes(self, rng, epoch):
        """Those that this one epoch made."""
        span = {"from": epoch - 1, "to": epoch}
        self._pages(rng, rng.choice(self._urls), "changes", "/v1/changes", rng.choice([50, 1000]), 200, span)

    def stream(self, rng, what, epoch):
        """Reads a snapshot's assignments, mentions or decisions in slices from any nodes. Whether all came."""
        parts = rng.choice([1, 1, 2, 5])
        listing = next(self._listings)
        for part in range(parts):
            path = f"/v1/snapshots/{epoch}/{what}" + (f"?part={part}&parts={parts}" if parts > 1 else "")
            notes = {"pinned": epoch, "listing": listing, "parts": parts}
            if self._api.call(rng.choice(self._urls), what, path, timeout=30, stream=True, **notes)["status"] != 200:
                return False
        return True

    def _snapshot(self, rng, url):
        self.snapshot(url, max(0, self.newest + rng.choice([1, 1, 0, 0, -1, -2, -rng.randrange(40)])))

    def _backlog(self, _rng, url):
        self._api.call(url, "backlog", "/v1/backlog")

    def _some_conflicts(self, rng, url):
        self.conflicts(rng, url, limit=50, pages=3)

    def _mention(self, rng, url):
        if not self._writers.sent:
            return
        wanted = self._writers.pick(rng)["id"]
        exchange = self._api.call(url, "mention", "/v1/mentions/" + quote(wanted, safe=""), id=wanted)
        if exchange["status"] == 200:
            self.found.append(Found(wanted, exchange["body"]["mention"].type, exchange["body"]["entity"]))

    def _explanation(self, rng, url):
        if self._writers.sent:
            wanted = self._writers.pick(rng)["id"]
            self._api.call(url, "explanation", f"/v1/mentions/{quote(wanted, safe='')}/explanation", id=wanted)

    def _entity(self, rng, url):
        if self.found:
            wanted = rng.choice(self.found).entity
            self._pages(
                rng, url, "entity", "/v1/entities/" + quote(wanted, safe=""), rng.choice([2, 20, 200]), 6, id=wanted
            )

    def search(self, rng, url):
        if not self._writers.sent:
            return
        mention = self._writers.pick(rng)
        query = {
            "name": mention["name"],
            **rng.choice([{}, {"type": mention["type"]}, {"attr.city": mention["attrs"]["city"]}]),
        }
        self._api.call(url, "search", "/v1/search?" + urlencode(query), query=query, id=mention["id"])

    def _pages(self, rng, url, op, path, limit, pages, parameters=(), **notes):
        """Follows a cursor, each page at another node. Whether the listing reached its end."""
        notes["listing"] = next(self._listings)
        query = dict(parameters, limit=limit)
        for _ in range(pages):
            page = self._api.call(url, op, f"{path}?{urlencode(query)}", **notes)
            if page["status"] != 200:
                return False
            if page["body"]["next"] is None:
                return True
            query["cursor"] = page["body"]["next"]
            if op != "changes":  # Their history is kept for good, and any later epoch may answer for it.
                notes.setdefault("pinned", page["epoch"])
            url = rng.choice(self._urls)
        return False
