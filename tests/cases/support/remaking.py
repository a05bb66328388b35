"""What the cases on decisions that are revoked and made again share: a snapshot that falls between the two."""

import time
from collections.abc import Callable

from answers import Client
from harness import MissedMoment, birth_date, ndjson, person, person_name, require

FEEDS = {"a": 30_000, "b": 60_000, "c": 60_000}
"""So many mentions keep an epoch going for several times as long as the requests meanwhile take."""


def feeds() -> list[bytes]:
    return [
        ndjson(person(f"{name}-{i}", person_name(), birth_date=birth_date()) for i in range(size))
        for name, size in FEEDS.items()
    ]


def publish_between(server: Client, sent: list[bytes], revoke: Callable[[], None], make: Callable[[], None]) -> int:
    """Returns the newest epoch, which has the revocations. What was made since waits for the next, a long one."""

    def latest() -> int:
        return server.get("/v1/snapshots/latest")["epoch"]

    def expect(number: int, moment: str) -> None:
        if (newest := latest()) != number:
            raise MissedMoment(f"{moment}, the newest epoch was {newest} and not {number}")

    def await_epoch(number: int) -> None:
        _await(lambda: latest() >= number, "no epoch came")
        expect(number, "at the next look")

    def await_cut(feed: str, after: int) -> None:
        _await(lambda: server.get("/v1/base")["resolving"] >= FEEDS[feed] or latest() > after, "no epoch began")

    _await(lambda: server.settle()["queued_expansions"] == 0, "expansions stayed queued")
    epoch = latest()
    server.send(sent[0])
    await_cut("a", epoch)
    server.send(sent[1])
    revoke()
    expect(epoch, "after the revocations")
    await_epoch(epoch + 1)
    await_cut("b", epoch + 1)
    make()
    server.send(sent[2])
    expect(epoch + 1, "after the decisions")
    await_epoch(epoch + 2)
    return epoch + 2


def _await(condition: Callable[[], bool], complaint: str) -> None:
    """Looks often, since an epoch may last only a second."""
    deadline = time.monotonic() + 300
    while not condition():
        require(time.monotonic() < deadline, complaint)
        time.sleep(0.01)
