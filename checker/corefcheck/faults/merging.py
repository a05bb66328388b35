"""The epoch in which an idle service makes the merges that a day has put off."""

import time

from . import hard_input, operations
from .injector import Injector

MERGES_AFTER = 50
"""Seconds after the last epoch, as docs/storage-format.md says."""


def merges_after_a_day(injector: Injector) -> None:
    """It needs `--set idle-search=off`, since that search publishes epochs too."""
    cluster, workload, probe = injector.cluster, injector.workload, injector.record.probe
    operations.expect_no_refit(injector)
    operations.burst(injector, operations.LARGE_EPOCH)
    hard_input.await_due_epoch(injector)
    with workload.without_writes():
        before = _await_quiet(injector, MERGES_AFTER / 2)
        with injector.fault([], tolerated=True):
            after = injector.expect("an epoch merges", lambda: cluster.get(f"/v1/snapshots/{before['epoch'] + 1}"))
        alike = all(before[figure] == after[figure] for figure in ("mentions", "entities", "score"))
        probe("whole", alike, f"epoch {after['epoch']} only merges, and so has the figures of the one before")
        workload.readers.changes_with_both_sides(injector.rng, after["epoch"])
        workload.export(injector.rng)


def _await_quiet(injector: Injector, seconds: float) -> dict:
    """The snapshot that has been the newest for so long."""
    newest, since, deadline = {"epoch": -1}, time.monotonic(), time.monotonic() + injector.timeout
    while time.monotonic() - since < seconds:
        if time.monotonic() > deadline:
            injector.give_up("epochs stop when nobody writes")
        if (latest := injector.cluster.get("/v1/snapshots/latest")).get("epoch", -1) > newest["epoch"]:
            newest, since = latest, time.monotonic()
        time.sleep(0.05)
    return newest
