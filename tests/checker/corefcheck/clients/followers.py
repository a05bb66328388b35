"""Clients that follow the changes of mentions: a warehouse, readers of long spans, watchlists and histories."""

import itertools
import json
import random
from urllib.parse import quote, urlencode

from .api import Api
from .readers import Readers
from .writers import Writers

MAX_LAG = 40
"""Epochs. A warehouse that is further behind catches up in one step."""
MAX_SPAN = 300
WATCHED = 60
TIMEOUT = 120


class Followers:
    def __init__(self, api: Api, writers: Writers, readers: Readers, urls: list[str]) -> None:
        self._api = api
        self._writers = writers
        self._readers = readers
        self._urls = urls
        self._listings = itertools.count()
        self._followed: list[int] = []
        """The epochs that the warehouse has reached since it last began from the empty one."""

    def follow(self, rng: random.Random) -> bool:
        """Reads each epoch's changes in turn. Whether it has come to the newest."""
        newest = self._readers.newest
        while (reached := self._followed[-1] if self._followed else 0) < newest:
            to = reached + 1 if reached and newest - reached <= MAX_LAG else None
            last = self._read(rng, reached, to, follows=True)
            if last["status"] == 410 and "earliest" not in last["body"]:
                last = self._read(rng, reached, None, follows=True)
            if last["status"] == 410 and "earliest" in last["body"]:
                self._followed = []
            if last["status"] != 200:
                return False
            self._followed.append(last["epoch"])
        return True

    def read_span(self, rng: random.Random) -> None:
        if len(epochs := self._followed[-MAX_SPAN:]) >= 2:
            self._read(rng, *sorted(rng.sample(epochs, 2)), follows=False)

    def read_whole_run(self, rng: random.Random) -> bool:
        """Whether one span leads from the warehouse's first epoch to a later one, through all faults."""
        epochs = self._followed
        return len(epochs) >= 2 and self._read(rng, epochs[0], epochs[-1], follows=False)["status"] == 200

    def watch(self, rng: random.Random) -> None:
        entities = sorted({found.entity for found in self._readers.found.copy()})
        if entities and (epochs := self._followed[-MAX_SPAN:]):
            asked = {"from": rng.choice(epochs), "entities": rng.sample(entities, min(WATCHED, len(entities)))}
            self._api.call(rng.choice(self._urls), "watch", "/v1/changes", json.dumps(asked).encode(), asked=asked)

    def ask_for_history(self, rng: random.Random) -> None:
        if self._writers.sent:
            wanted = self._writers.pick(rng)["id"]
            path = f"/v1/mentions/{quote(wanted, safe='')}/history"
            self._api.call(rng.choice(self._urls), "mention-history", path, id=wanted)

    def _read(self, rng: random.Random, since: int, to: int | None, follows: bool) -> dict:
        """One span, in slices from any nodes. Returns the exchange of the last slice, or of the one that failed."""
        parts = rng.choice([1, 1, 1, 2, 5])
        notes = {"since": since, "follows": follows, "listing": next(self._listings), "parts": parts}
        for part in range(parts):
            query = {"from": since, "part": part, "parts": parts}
            if to is not None:
                query["to"] = notes["pinned"] = to
            url, path = rng.choice(self._urls), "/v1/changes/mentions?" + urlencode(query)
            exchange = self._api.call(url, "mention-changes", path, timeout=TIMEOUT, stream=True, **notes)
            if exchange["status"] != 200:
                break
            to = exchange["epoch"]
        return exchange
