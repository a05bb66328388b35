"""What the cases on decisions that are revoked and made again share: a snapshot that falls between the two."""

import time
from collections.abc import Callable

from answers import Client
from harness import MissedMoment, birth_date, ndjson, person, person_name, require, wait_for

FEED = 30_000
"""So many mentions keep an epoch going for seconds."""


def feeds() -> list[bytes]:
    return [ndjson(person(f"{n}-{i}", person_name(), birth_date=birth_date()) for i in range(FEED)) for n in "abc"]


def publish_between(server: Client, sent: list[bytes], revoke: Callable[[], None], make: Callable[[], None]) -> int:
    """Returns the newest epoch, which has the revocations. What was made since waits for the next, a long one."""

    def latest() -> int:
        return server.get("/v1/snapshots/latest")["epoch"]

    def expect(number: int, moment: str) -> None:
        if (newest := latest()) != number:
            raise MissedMoment(f"{moment}, the newest epoch was {newest} and not {number}")

    def await_epoch(number: int) -> None:
        require(wait_for(lambda: latest() >= number, 90), "no epoch came")
        expect(number, "at the next look")

    require(wait_for(lambda: server.settle()["queued_expansions"] == 0, 90), "expansions stayed queued")
    epoch = latest()
    server.send(sent[0])
    time.sleep(1)
    server.send(sent[1])
    revoke()
    expect(epoch, "after the revocations")
    await_epoch(epoch + 1)
    time.sleep(1)  # By then the next has begun, with the revocations.
    make()
    server.send(sent[2])
    expect(epoch + 1, "after the decisions")
    await_epoch(epoch + 2)
    return epoch + 2
