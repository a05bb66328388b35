"""Clients that erase mentions, and then try to read them and to bring them back."""

import collections
from urllib.parse import quote

from . import mentions


class Erasers:
    def __init__(self, api, writers, readers, analysts):
        self._api = api
        self._writers = writers
        self._readers = readers
        self._analysts = analysts
        self._retries = collections.deque()
        self._targets = []
        self.under_way = []
        self.ids = set()
        """Those of every request that was sent, whatever its answer."""

    def step(self, rng, url):
        """Erases a recent mention, which may still wait for a snapshot; an old one; or one that a decision names."""
        try:
            mention_id = self._retries.popleft()
        except IndexError:
            if not self._writers.sent:
                return
            mention = self._writers.pick(rng)
            decided = self._analysts.decided_mention(rng) if rng.random() < 0.2 else None
            mention_id = decided or mention["id"]
            if not decided:
                self._targets.append(mention)
        # Some that are in doubt are given up: they may take effect or not, but never by halves.
        if self.erase(url, mention_id) not in (200, 404) and rng.random() < 0.8:
            self._retries.append(mention_id)

    def erase(self, url, mention_id):
        """The status of the request."""
        self.ids.add(mention_id)
        path = "/v1/mentions/" + quote(mention_id, safe="")
        self.under_way.append(path)
        status = self._api.call(url, "erase", path, method="DELETE", id=mention_id)["status"]
        self.under_way.remove(path)
        if status == 200:
            self._readers.latest(None, url)
        return status

    def mistype(self, _rng, url):
        """Erases an id that nobody ever sends."""
        self._api.call(url, "erase-unknown", f"/v1/mentions/{self._writers.new_id()}-mistyped", method="DELETE")

    def revisit(self, rng, url):
        """Asks for a mention that was erased."""
        if self._targets:
            mention = rng.choice(self._targets[-rng.choice([5, 50, len(self._targets)]) :])
            (self._readers.look_up if rng.random() < 0.7 else self._readers.explain)(mention["id"], url)

    def send_again(self, rng, url):
        """Sends a mention that was erased: as it was, revised, or with another body."""
        if self._targets:
            mention = rng.choice(self._targets[-rng.choice([3, len(self._targets)]) :])
            body = rng.choice([mention, mentions.revised(rng, mention), mentions.conflicting(rng, mention)])
            self._writers.send(url, self._writers.batch_of(rng, [body], reused=False))
