"""A table without revisions that is corrected and sent again and again, each time as a new load."""

import collections

from . import mentions

ROWS = 60
RENAMED_ROWS = 40
"""These name another party from load to load, which needs `shared_ids`. The others are sent without it."""
SLICE = 10
READINGS = 4
"""A row has so many bodies, so that a load often leaves it unchanged, or brings an old body back."""


class Loaders:
    def __init__(self, api, writers, urls, prefix):
        self._api = api
        self._writers = writers
        self._urls = urls
        self._ids = [f"{prefix}table:{row}" for row in range(ROWS)]
        self._unsent: collections.deque[tuple[int, object, bool]] = collections.deque(maxlen=5 * ROWS // SLICE)

    def step(self, rng) -> None:
        """Begins a load, or sends a slice of one of the last few. So slices and their retries overtake each other."""
        if len(self._unsent) < ROWS // SLICE or rng.random() < 0.1:
            self._begin(rng)
            return
        load, batch, shared_ids = part = rng.choice(self._unsent)
        sent = self._writers.send(rng.choice(self._urls), batch, load=load, shared_ids=shared_ids)
        if sent["status"] == 200 and rng.random() < 0.8:
            self._unsent.remove(part)

    def look_up(self, rng) -> None:
        wanted = rng.choice(self._ids)
        self._api.call(rng.choice(self._urls), "mention", "/v1/mentions/" + wanted, id=wanted)

    def _begin(self, rng) -> None:
        begun = self._api.call(rng.choice(self._urls), "load", "/v1/loads", b"")
        if begun["status"] != 200:
            return
        rows = [self._row(number, rng.randrange(READINGS)) for number in range(ROWS)]
        for start in range(0, ROWS, SLICE):
            batch = self._writers.batch_of(rng, rows[start : start + SLICE], reused=False)
            self._unsent.append((begun["body"]["load"], batch, start < RENAMED_ROWS))

    def _row(self, number: int, reading: int) -> dict:
        renamed = number < RENAMED_ROWS and reading % 2
        kind, name, attrs = mentions.subject(10 + number + ROWS * renamed)
        return {"id": self._ids[number], "type": kind, "name": name, "attrs": attrs, "context": f"reading {reading}"}
