"""Faults in the idle search, which publishes epochs while nobody writes."""

import json
import tempfile
import time
from pathlib import Path

from ..testbed.sandbox import sh
from ..waiting import wait_for
from . import hard_input
from .outages import kill_node, kill_role, pause_role
from .succession import blobs
from .timing import await_moment

MENTIONS = 30_000
"""Of the mixed profile. On the checker's own mentions the idle search gains too little to publish."""
MAX_CORPORA = 3
HOLD = 15


def kill_distributor(injector):
    distributor = injector.node_with("distributor")
    with kill_role(injector, distributor, "distributor"), injector.fault([distributor]):
        time.sleep(HOLD)


def depose_distributor(injector):
    distributor = injector.node_with("distributor")
    moment = await_moment(injector, "before-publishing")
    with pause_role(injector, distributor, "distributor"), injector.fault([distributor], moment=moment):
        injector.expect(
            "another distributor is elected", lambda: injector.cluster.distributor() not in (None, distributor)
        )
        time.sleep(HOLD)


def kill_any_node(injector):
    node = injector.node_with("node")
    with kill_node(injector, node, "node"), injector.fault([node]):
        time.sleep(HOLD)


def interrupt(injector):
    """New mentions arrive in the middle of a slice."""
    with injector.fault([]):
        hard_input.send(injector, injector.node_with("node"), injector.workload.writers.new_batch(injector.rng, 100))
        injector.expect("they are resolved", lambda: injector.cluster.status().get("waiting") == 0)


def interrupt_writing(injector):
    """They arrive as the slice stores its first file."""
    known = blobs(injector)
    writing = wait_for(lambda: blobs(injector) - known, HOLD, every=0.002)
    interrupt(injector)
    injector.log(f"the slice was {'writing' if writing else 'not writing'}")


def while_idle(injector, inject):
    """Whether the search finds anything depends on the data, so this repeats the fault until it has published."""
    published = any(_inject_into_a_pass(injector, inject) for _ in range(MAX_CORPORA))
    injector.record.probe("checker", published, "an epoch was published while idle")


def _inject_into_a_pass(injector, inject):
    """Injects the fault just after a pass has begun. The search must go on, and then stop. Whether it published."""
    workload, readers = injector.workload, injector.workload.readers

    def progress():
        return injector.read("/v1/status")["idle_search"]

    injector.recover()
    hard_input.resolve(injector, _generated(injector), reused=False)
    before = progress()
    with workload.without_writes():
        injector.expect("the idle search begins", lambda: progress()["pass"] > before["pass"])
        first = readers.newest
        time.sleep(injector.rng.uniform(0, 1))
        inject(injector)
        while not (now := progress())["converged"] and now["pass"] < before["pass"] + 10:
            injector.expect("the idle search goes on", lambda now=now: progress() != now)
        injector.record.probe("progress", now["converged"], f"the idle search stops within ten passes: {now}")
        last = injector.read("/v1/snapshots/latest")["epoch"]
        injector.log(f"{last - first} epochs while idle: {now}")
        workload.read_changes_since(injector.rng, first)
        workload.export(injector.rng)
        quiet = injector.read("/v1/snapshots/latest")["epoch"] == last
        injector.record.probe("progress", quiet, "no epoch is published once the idle search has converged")
    return now["epochs"] > before["epochs"]


def _generated(injector):
    with tempfile.TemporaryDirectory(dir=injector.cluster.folder) as folder:
        options = ["--profile", "mixed", "--mentions", MENTIONS, "--days", 0, "--seed", injector.rng.randrange(10**6)]
        sh(*injector.cluster.coref, "generate", *options, "--out", folder)
        lines = Path(folder, "base.ndjson").read_bytes().splitlines()
    return [{**json.loads(line), "id": injector.workload.writers.new_id()} for line in lines]
