"""Readers: what analysts ask, and the paging and streaming of whole snapshots."""

import collections
import itertools
from functools import partial
from typing import NamedTuple
from urllib.parse import quote, urlencode

from ..id_feed import FOLLOWING, RETIRING
from ..record import Version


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
        self._asked = collections.deque(maxlen=40)
        self._retired = collections.deque(maxlen=300)
        self.merges_read_to = 0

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
            self._again: 25,
            self._retired_entity: 3,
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
        return self.pages(rng, url, "conflicts", "/v1/conflicts", limit, pages)

    def changes(self, rng, epoch):
        """Those that this one epoch made."""
        span = {"from": epoch - 1, "to": epoch}
        self.pages(rng, rng.choice(self._urls), "changes", "/v1/changes", rng.choice([50, 1000]), 200, span)

    def changes_with_both_sides(self, rng, epoch):
        """All that is needed to judge one epoch's feed."""
        self.stream(rng, "assignments", epoch - 1)
        self.stream(rng, "assignments", epoch)
        self.changes(rng, epoch)

    def follow_merges(self, rng):
        """Reads which ids were split, retired or redirected since the last call. Whether it is at the newest epoch."""
        span = {"from": self.merges_read_to, "to": self.newest, "kind": ",".join(RETIRING)}
        if span["from"] >= span["to"]:
            return True
        url = rng.choice(self._urls)
        if not self.pages(
            rng, url, "splits", "/v1/changes", 1000, 1000, span | {"kind": ",".join(["split", *FOLLOWING])}
        ):
            return False
        pages = self.pages(rng, url, "merges", "/v1/changes", 1000, 1000, span)
        if pages:
            self._retired.extend(change["entity"] for page in pages for change in page["changes"])
            self.merges_read_to = span["to"]
        return bool(pages)

    def erased_mentions(self, rng, since: int, epoch: int) -> bool:
        """Reads all that the feed of changes names as erased. Whether the listing reached its end."""
        span = {"from": since, "to": epoch, "kind": "mention_erased"}
        return bool(self.pages(rng, rng.choice(self._urls), "erased-mentions", "/v1/changes", 1000, 1000, span))

    def stream(self, rng, what, epoch):
        """Reads one of a snapshot's streams in slices from any nodes. Whether all came."""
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

    def _again(self, rng, url):
        """A recent question, so that whatever keeps answers in memory is asked across epochs. Some stay for long."""
        if self._asked:
            self._ask(url, rng.choice(self._asked.copy()))

    def _ask(self, url, question):
        self._asked.append(question)
        question(url)

    def _mention(self, rng, url):
        if self._writers.sent:
            self._ask(url, partial(self.look_up, self._writers.pick(rng)["id"]))

    def look_up(self, wanted, url, shared=True):
        """Unless it is `shared`, no other client learns of the mention."""
        exchange = self._api.call(url, "mention", "/v1/mentions/" + quote(wanted, safe=""), id=wanted)
        if shared and exchange["status"] == 200:
            self.found.append(Found(wanted, exchange["body"]["mention"].type, exchange["body"]["entity"]))
        return exchange

    def _explanation(self, rng, url):
        if self._writers.sent:
            self._ask(url, partial(self.explain, self._writers.pick(rng)["id"]))

    def explain(self, wanted, url):
        exchange = self._api.call(url, "explanation", f"/v1/mentions/{quote(wanted, safe='')}/explanation", id=wanted)
        if exchange["status"] == 422:
            self._show_entity_of(wanted, url)
        return exchange

    def _show_entity_of(self, wanted, url):
        """Puts the mention's entity, and some of its other mentions, into the record."""
        for _ in range(3):
            if (found := self.look_up(wanted, url))["status"] == 200:
                entity = found["body"]["entity"]
                path = f"/v1/entities/{entity}?limit=100"
                if self._api.call(url, "entity", path, id=entity, listing=next(self._listings))["status"] == 200:
                    return

    def is_answered_in_every_way(self, rng, url):
        """Whether the node answers look-ups on several shards, an explanation and a search."""
        if not self._writers.sent:
            return True
        mentions = [self._writers.pick(rng) for _ in range(8)]
        questions = [partial(self.look_up, mention["id"]) for mention in mentions]
        questions += [partial(self.explain, mentions[0]["id"]), self._search_for(mentions[0], {})]
        return all(question(url)["status"] not in (None, 503) for question in questions)

    def _entity(self, rng, url):
        if self.found:
            self._list_entity(rng, url, rng.choice(self.found).entity)

    def _retired_entity(self, rng, url):
        if self._retired:
            self._list_entity(rng, url, rng.choice(self._retired))

    def _list_entity(self, rng, url, wanted):
        path, limit = "/v1/entities/" + quote(wanted, safe=""), rng.choice([2, 20, 200])
        self._ask(url, partial(self.pages, rng, op="entity", path=path, limit=limit, max_pages=6, id=wanted))

    def search(self, rng, url):
        if not self._writers.sent:
            return
        mention = self._writers.pick(rng)
        options = {
            **rng.choice([{}, {"type": mention["type"]}, {"attr.city": mention["attrs"]["city"]}]),
            **rng.choice([{}, {}, {"similar": "true"}]),
        }
        self._ask(url, self._search_for(mention, options))

    def _search_for(self, mention, options):
        query = {"name": mention["name"], **options}
        notes = {"query": query, "id": mention["id"], "named": Version.of(mention)}
        return partial(self._api.call, op="search", path="/v1/search?" + urlencode(query), **notes)

    def pages(self, rng, url, op, path, limit, max_pages, parameters=(), **notes):
        """Follows a cursor, each page at another node. The pages, or None if the listing did not reach its end."""
        notes["listing"] = next(self._listings)
        query, pages = dict(parameters, limit=limit), []
        for _ in range(max_pages):
            page = self._api.call(url, op, f"{path}?{urlencode(query)}", **notes)
            if page["status"] != 200:
                return None
            pages.append(page["body"])
            if page["body"]["next"] is None:
                return pages
            query["cursor"] = page["body"]["next"]
            if path not in ("/v1/changes", "/v1/audit"):  # They are kept for good, and belong to no one epoch.
                notes.setdefault("pinned", page["epoch"])
            url = rng.choice(self._urls)
        return None
