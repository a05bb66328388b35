"""A mention and kills interrupt the epochs in which an idle service makes the merges that its days have put off."""

import contextlib
import itertools
import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..waiting import wait_for
from . import hard_input, operations
from .injector import Injector

MERGES_AFTER = 50
"""Seconds after the last epoch, as docs/storage-format.md says."""
QUIET = MERGES_AFTER / 2
TIER = 13
"""So many layers are merged together, and each day adds one."""
MAX_ROUNDS = 4
MERGED_FILE_BYTES = 128 << 10
"""An idle service that finds no merge due writes only smaller files."""


def interrupt_merges(injector: Injector) -> None:
    """It needs `--set idle-search=off`, since that search publishes epochs too."""
    cluster, workload = injector.cluster, injector.workload
    with workload.without_writes():
        before = _send_days_until_merging(injector, days=TIER + 1)
        node = injector.node_with("distributor")
        with injector.fault([node], what="distributor killed", tolerated=True):
            node.signal(signal.SIGKILL, "distributor")
            _signal_workers(injector, signal.SIGCONT)
            injector.expect("another leads", lambda: cluster.distributor() not in (None, node))
        _expect_alike(injector, before, injector.read("/v1/snapshots/latest"))

        _send_days_until_merging(injector, days=1)
        _interrupt_by_a_mention(injector)
        before = _await_quiet(injector)
        if not _pause_workers_while_merging(injector, injector.timeout):
            injector.give_up("the abandoned merges begin again")
        with injector.fault(cluster.nodes, what="workers killed", tolerated=True):
            _signal_workers(injector, signal.SIGKILL)
            after = injector.expect("an epoch merges", lambda: cluster.get(f"/v1/snapshots/{before['epoch'] + 1}"))
        _expect_alike(injector, before, after)
        workload.readers.changes_with_both_sides(injector.rng, after["epoch"])
        workload.export(injector.rng)


def _send_days_until_merging(injector: Injector, days: int) -> dict:
    """Returns the newest snapshot, with the workers paused in the merges that follow it."""
    for _ in range(MAX_ROUNDS):
        for _ in range(days):
            _send_day(injector)
        operations.expect_no_refit(injector)
        newest = _await_quiet(injector)
        if _pause_workers_while_merging(injector, MERGES_AFTER):
            return newest
        injector.log(f"no merges were due after {days} more days")
        days = TIER // 2
    return injector.give_up(f"merges follow one of {MAX_ROUNDS} rounds of days")


def _send_day(injector: Injector) -> None:
    cluster, writers = injector.cluster, injector.workload.writers
    batches = [writers.new_batch(injector.rng, 1000) for _ in range(cluster.shards * operations.LARGE_EPOCH // 1000)]
    with ThreadPoolExecutor(len(cluster.nodes)) as pool:
        list(pool.map(partial(hard_input.send, injector), itertools.cycle(cluster.nodes), batches))
    for node in cluster.nodes:
        injector.expect("the day is resolved", lambda node=node: cluster.get("/v1/backlog", [node]).get("waiting") == 0)


def _interrupt_by_a_mention(injector: Injector) -> None:
    node = injector.node_with("distributor")

    def abandoned() -> int:
        return node.log("distributor").count("idle service are abandoned")

    before = abandoned()
    with injector.fault([], what="a mention", tolerated=True):
        hard_input.send(injector, node, injector.workload.writers.new_batch(injector.rng, 1))
        wait_for(lambda: abandoned() > before, 3)
        _signal_workers(injector, signal.SIGCONT)
        injector.expect("a mention ends the merges", lambda: abandoned() > before)


def _pause_workers_while_merging(injector: Injector, seconds: float) -> bool:
    """Whether a merged file appeared in time. Merges take a tenth of a second here, so the workers run in steps."""
    workers = _workers(injector)
    known, deadline = set(_large_files(injector)), time.monotonic() + seconds
    while time.monotonic() < deadline:
        time.sleep(0.005)
        _signal_all(workers, signal.SIGSTOP)
        if not known.issuperset(_large_files(injector)):
            return True
        _signal_all(workers, signal.SIGCONT)
    return False


def _signal_workers(injector: Injector, number: int) -> None:
    _signal_all(_workers(injector), number)


def _workers(injector: Injector) -> list[int]:
    return [pid for node in injector.cluster.nodes if (pid := node.roles().get("executor"))]


def _signal_all(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def _large_files(injector: Injector) -> Iterator[str]:
    for node in injector.cluster.nodes:
        for file in node.folder.glob("bookie/blobs/*"):
            with contextlib.suppress(FileNotFoundError):
                if file.stat().st_size >= MERGED_FILE_BYTES:
                    yield file.name


def _expect_alike(injector: Injector, before: dict, after: dict) -> None:
    alike = all(before[figure] == after[figure] for figure in ("mentions", "entities", "score"))
    injector.record.probe("whole", alike, f"merges leave epoch {after['epoch']} the figures of {before['epoch']}")


def _await_quiet(injector: Injector) -> dict:
    """The snapshot that has been the newest for half of the time after which merges begin."""
    newest, since, deadline = {"epoch": -1}, time.monotonic(), time.monotonic() + injector.timeout
    while time.monotonic() - since < QUIET:
        if time.monotonic() > deadline:
            injector.give_up("epochs stop when nobody writes")
        if (latest := injector.cluster.get("/v1/snapshots/latest")).get("epoch", -1) > newest["epoch"]:
            newest, since = latest, time.monotonic()
        time.sleep(0.05)
    return newest
