"""The gateways that write for all others fail: in a cluster of up to five, those of its first two nodes."""

import signal
import time

from . import storage
from .injector import Injector
from .outages import cut_node, pause_role

STALLS = 4
BACKOFF = 10
"""Seconds for which a gateway writes for itself after its writer has failed."""


def lose_shared_writers(injector: Injector) -> None:
    """They stall for about as long as the others wait for them. Then they are paused, cut off, and lose power."""
    writers = injector.cluster.nodes[:2]
    with injector.fault(writers, what="servers stall", tolerated=True):
        for _ in range(STALLS):
            with pause_role(injector, writers[0], "server"), pause_role(injector, writers[1], "server"):
                time.sleep(injector.rng.uniform(0.6, 2))
            time.sleep(BACKOFF + 1)
    for node, failure in zip(writers, injector.rng.sample([pause_role, cut_node], 2), strict=True):
        notes = {"minority": [node], "under_three": [node]} if failure is cut_node else {}
        with failure(injector, node, "server"), injector.fault([node], what=failure.__name__, **notes):
            time.sleep(BACKOFF + 2)
            injector.await_progress_without(node)
        injector.recover()
    time.sleep(BACKOFF)
    for node in writers:
        node.signal(signal.SIGSTOP)
    with injector.fault(writers, what="power lost"):
        storage.cycle_power(writers)
