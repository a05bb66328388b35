"""Writers: new mentions, repeats, revisions, conflicts, bad requests and retries."""

import collections
import itertools
from typing import NamedTuple

from ..record import Version
from . import mentions

RECENT = 20_000


class Batch(NamedTuple):
    """The body of a request. The record lists its mentions once, however often it is sent."""

    number: int
    data: bytes


class Writers:
    """What the writers of all nodes share. A request that fails at one node is sent again at any."""

    def __init__(self, api, prefix):
        self._api = api
        self._prefix = prefix
        self._serials = itertools.count()
        self._batches = itertools.count()
        self._retries = collections.deque()
        self.sent = collections.deque(maxlen=RECENT)
        self._oldest = []
        self.avoided = set()
        """Ids that are not sent again."""
        self.acknowledged_at = {}

    def step(self, rng, url, size):
        """Sends one request of about `size` mentions."""
        if rng.random() < 0.02:
            self._send_bad_line(rng, url, size)
            return
        try:
            batch = self._retries.popleft()
        except IndexError:
            batch = self.mixed_batch(rng, size)
        # Some are given up: a refused one must never show, and one in doubt may.
        if self.send(url, batch)["status"] != 200 and rng.random() < 0.8 and len(self._retries) < 20:
            self._retries.append(batch)

    def send_and_wait(self, rng, url):
        """Sends a few new mentions with `wait=true`. Other clients may ask for them meanwhile."""
        batch = self.new_batch(rng, rng.randint(1, 5))
        self._api.call(url, "ingest", "/v1/mentions?wait=true", batch.data, timeout=35, batch=batch.number, waits=True)

    def new_batch(self, rng, size):
        return self.batch_of(rng, self._new(rng, size))

    def namesakes(self, rng, size: int) -> Batch:
        return self.batch_of(rng, [mentions.as_namesake(rng, mention) for mention in self._new(rng, size)])

    def mixed_batch(self, rng, size):
        """Mostly new mentions, and some repeats, revisions and conflicts of earlier ones."""
        return self.batch_of(rng, [self._next(rng) for _ in range(size)])

    def send(self, url, batch, **notes):
        path = "/v1/mentions" + (f"?load={notes['load']}" if "load" in notes else "")
        path += "&shared_ids=true" if notes.get("shared_ids") else ""
        exchange = self._api.call(url, "ingest", path, batch.data, timeout=15, batch=batch.number, **notes)
        if exchange["status"] == 200:
            self.acknowledged_at[url] = exchange["start"]
            # The sooner the epoch is read, the tighter the bound on when these mentions are due.
            self._api.call(url, "latest", "/v1/snapshots/latest")
        return exchange

    def record_external_send(self, url, batch):
        """Notes that another program sends the batch from now on: a request in doubt."""
        now = self._api.record.now()
        request = {"op": "ingest", "node": url, "path": "/v1/mentions", "batch": batch.number}
        self._api.record.add("exchange", **request, status=None, start=now, end=now)

    def record_external_acknowledgement(self, url: str, batch: Batch, start: float) -> None:
        """Notes that the other program, which began at `start`, has had the batch acknowledged."""
        request = {"op": "ingest", "node": url, "path": "/v1/mentions", "batch": batch.number}
        self._api.record.add("exchange", **request, status=200, external=True, start=start, end=self._api.record.now())

    def _new(self, rng, size):
        return [mentions.mention(rng, self._prefix, next(self._serials)) for _ in range(size)]

    def new_id(self):
        return f"{self._prefix}{next(self._serials)}"

    def batch_of(self, rng, content, reused=True):
        """Unless `reused`, no client asks about these mentions or revises them."""
        if reused:
            self.sent.extend(content)
            if len(self._oldest) < RECENT:
                self._oldest.extend(content)
        return self._recorded(rng, content)

    def _recorded(self, rng, content):
        batch = Batch(next(self._batches), mentions.ndjson(rng, content))
        texts = [(mention["name"], mention.get("attrs", {}).get("city")) for mention in content]
        self._api.record.add("batch", number=batch.number, versions=list(map(Version.of, content)), texts=texts)
        return batch

    def _next(self, rng):
        choice = rng.random()
        if choice < 0.88 or not self.sent:
            return self._new(rng, 1)[0]
        earlier = self.pick(rng)
        if earlier["id"] in self.avoided:
            return self._new(rng, 1)[0]
        if choice < 0.94:
            return earlier
        return mentions.revised(rng, earlier) if choice < 0.985 else mentions.conflicting(rng, earlier)

    def pick(self, rng):
        """A mention that was sent: mostly one of the last, about which the promises are hardest to keep."""
        if rng.random() < 0.2 and self._oldest:
            return rng.choice(self._oldest)
        return self.sent[-rng.randint(1, min(len(self.sent), rng.choice([300, 3000, RECENT])))]

    def _send_bad_line(self, rng, url, size):
        batch = self._new(rng, size + 1)
        line = rng.randrange(len(batch))
        batch[line]["type"] = "vessel"
        self.send(url, self._recorded(rng, batch), bad_line=line + 1)
