"""Workers fall silent at any stage of any kind of pass, so that other nodes run all the stages before it again.

`outages.py` strikes within a second of an epoch's start or end, so it seldom has stages run again.
"""

import contextlib
import random
import re
import signal
import time
from collections.abc import Iterator

from . import operations, purge
from .injector import Injector

PAUSE = 4.5
"""Seconds. A worker leaves after three of silence."""


@contextlib.contextmanager
def pausing_workers(injector: Injector) -> Iterator[None]:
    rng = random.Random(injector.rng.random())

    def pause_one() -> None:
        time.sleep(rng.uniform(1, 6))
        node = rng.choice(injector.cluster.nodes)
        node.signal(signal.SIGSTOP, "executor")
        time.sleep(PAUSE)
        node.signal(signal.SIGCONT, "executor")

    with injector.fault([], what="one worker after another is paused"), injector.repeating(pause_one, pause=0):
        yield


def pause_executors_at_any_stage(injector: Injector) -> None:
    """During a load, a refit and a purge."""
    before = len(_stages_run_again(injector))
    with pausing_workers(injector):
        operations.grow(injector, operations.REFIT_IN_STEPS)
        operations.ask_for_refit(injector)
        injector.expect_progress(injector.cluster.nodes, epochs=3)
        operations.expect_no_refit(injector)
        purge.purge(injector, lambda _: contextlib.nullcontext())
    reruns = _stages_run_again(injector)
    injector.log(f"shards have caught up {len(reruns)} times, on up to {max(reruns, default=0)} stages")
    injector.record.probe("checker", len(reruns) > before, "some stages were run again")


def _stages_run_again(injector: Injector) -> list[int]:
    logs = "".join(node.log("distributor") for node in injector.cluster.nodes)
    return [int(count) for count in re.findall(r"caught up on (\d+) stages", logs)]
