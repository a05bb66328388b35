"""Faults in the idle search, which publishes epochs while nobody writes."""

import json
import tempfile
import time
from pathlib import Path

from ..lab.sandbox import sh
from . import hard_input
from .moments import await_moment
from .outages import kill_node, kill_role, pause_role

MENTIONS = 30_000
"""Of the mixed profile. On the checker's own mentions the idle search gains too little to publish."""
MAX_CORPORA = 3
HOLD = 15


def kill_distributor(scene):
    distributor = scene.holder("distributor")
    with kill_role(scene, distributor, "distributor"), scene.fault([distributor]):
        time.sleep(HOLD)


def depose_distributor(scene):
    distributor = scene.holder("distributor")
    moment = await_moment(scene, "before-publishing")
    with pause_role(scene, distributor, "distributor"), scene.fault([distributor], moment=moment):
        scene.expect("another distributor is elected", lambda: scene.cluster.distributor() not in (None, distributor))
        time.sleep(HOLD)


def kill_any_node(scene):
    node = scene.holder("node")
    with kill_node(scene, node, "node"), scene.fault([node]):
        time.sleep(HOLD)


def interrupt(scene):
    """New mentions arrive in the middle of a slice."""
    with scene.fault([]):
        hard_input.send(scene, scene.holder("node"), scene.workload.writers.new_batch(scene.rng, 100))
        scene.expect("they are resolved", lambda: scene.cluster.status().get("waiting") == 0)


def while_idle(scene, strike):
    """Whether the search finds anything depends on the data, so this strikes again until it has published."""
    published = any(_strike_a_pass(scene, strike) for _ in range(MAX_CORPORA))
    scene.record.probe("checker", published, "an epoch was published while idle")


def _strike_a_pass(scene, strike):
    """Strikes just after a pass has begun. The search must go on, and then stop. Whether it published."""
    workload, readers = scene.workload, scene.workload.readers

    def progress():
        return scene.read("/v1/status")["idle_search"]

    scene.recover()
    hard_input.resolve(scene, _generated(scene), reused=False)
    before = progress()
    with workload.without_writes():
        scene.expect("the idle search begins", lambda: progress()["pass"] > before["pass"])
        first = readers.newest
        time.sleep(scene.rng.uniform(0, 1))
        strike(scene)
        while not (now := progress())["converged"] and now["pass"] < before["pass"] + 10:
            scene.expect("the idle search goes on", lambda now=now: progress() != now)
        scene.record.probe("progress", now["converged"], f"the idle search stops within ten passes: {now}")
        last = scene.read("/v1/snapshots/latest")["epoch"]
        scene.say(f"{last - first} epochs while idle: {now}")
        workload.read_changes_since(scene.rng, first)
        workload.export(scene.rng)
        quiet = scene.read("/v1/snapshots/latest")["epoch"] == last
        scene.record.probe("progress", quiet, "no epoch is published once the idle search has converged")
    return now["epochs"] > before["epochs"]


def _generated(scene):
    with tempfile.TemporaryDirectory(dir=scene.cluster.folder) as folder:
        options = ["--profile", "mixed", "--mentions", MENTIONS, "--days", 0, "--seed", scene.rng.randrange(10**6)]
        sh(*scene.cluster.coref, "generate", *options, "--out", folder)
        lines = Path(folder, "base.ndjson").read_bytes().splitlines()
    return [{**json.loads(line), "id": scene.workload.writers.new_id()} for line in lines]
