"""A feed and an analyst that never pause, for the cases on a cluster that changes while it serves."""

import contextlib
import itertools
import threading
import time
from collections import Counter, deque
from collections.abc import Iterator

from disks import Nodes, people
from harness import ndjson
from upkeep import path_of


class Traffic:
    """Each request goes to the next node, and on to the others if it fails, as those of coref's clients do."""

    def __init__(self, service: Nodes) -> None:
        self.service = service
        self.done = threading.Event()
        self.turns = itertools.count()
        self.unseen: deque[tuple[float, str]] = deque()
        self.failed: Counter[str] = Counter()
        self.requests = 0
        self.longest_wait = 0.0

    def ask(self, path: str, body: bytes | None = None, expected: tuple[int, ...] = (200,)) -> int | None:
        first, count = next(self.turns), len(self.service.urls)
        self.requests += 1
        for node in range(first, first + count):
            status: int | None = self.service.request(path, body, node % count, timeout=20).status
            if status in expected:
                return status
            if status not in (None, 503):
                break
        self.failed[f"{'ingest' if body else 'look-up'} {status}"] += 1
        return None

    def feed(self) -> None:
        while not self.done.wait(0.5):
            batch = people(f"feed{next(self.turns)}", 10)
            if self.ask("/v1/mentions", ndjson(batch)):
                self.service.acknowledged.update(mention["id"] for mention in batch)
                self.unseen.append((time.monotonic(), batch[0]["id"]))

    def read(self) -> None:
        """A mention that has been seen once must be found from then on."""
        seen = None
        while not self.done.wait(0.1):
            if seen:
                self.ask(path_of(seen))
            while self.unseen:
                acknowledged, mention = self.unseen[0]
                self.longest_wait = max(self.longest_wait, time.monotonic() - acknowledged)
                if self.ask(path_of(mention), expected=(200, 404)) != 200:
                    break
                seen = self.unseen.popleft()[1]

    def __str__(self) -> str:
        return (
            f"of {self.requests} requests {dict(self.failed) or 'none'} failed, longest wait {self.longest_wait:.0f} s"
        )


@contextlib.contextmanager
def traffic(service: Nodes) -> Iterator[Traffic]:
    running = Traffic(service)
    threads = [threading.Thread(target=job) for job in (running.feed, running.read)]
    for thread in threads:
        thread.start()
    try:
        yield running
    finally:
        running.done.set()
        for thread in threads:
            thread.join()
