"""What operators do under load: adding and draining nodes, refitting, and getting clocks wrong."""

import glob
import itertools
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

from ..clients.api import status_of
from .moments import await_moment
from .outages import cut_node, kill_node, pause_node
from .storage import power_loss

LARGE_EPOCH = 6000
"""Mentions for each shard."""
REFIT_IN_STEPS = 12_000
"""A smaller corpus is refitted within one epoch."""
FAKETIME = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)


def add_and_drain(scene, role=None):
    """The drained node's disk is thrown away as soon as the command says that it may be."""
    cluster = scene.cluster
    leaving = scene.holder(role or scene.rng.choice(["distributor", "zookeeper-leader", "node"]))
    added = cluster.add()
    with scene.fault([added], what="added"):
        scene.expect("the new node is ready", cluster.ready)
        scene.workload.add_node(added.url)
        scene.expect_progress(cluster.nodes)
    with scene.fault([leaving], what="drained"):
        drain = subprocess.Popen(_drain(scene, leaving), stdout=subprocess.DEVNULL)
        try:
            scene.expect("the node is drained", lambda: drain.poll() is not None)
        finally:
            drain.kill()
        scene.record.probe("progress", drain.returncode == 0, "coref cluster drain succeeds")
        scene.workload.remove_node(leaving.url)
        cluster.remove(leaving)
    scene.expect_copies()


def drain_interrupted(scene):
    """The node dies while it drains, comes back, and is put back in service."""
    node = scene.any_holder()
    scene.expect_copies()
    with subprocess.Popen(_drain(scene, node), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as drain:
        try:
            scene.expect("the node drains", lambda: any(n["draining"] for n in scene.cluster.status().get("nodes", [])))
            time.sleep(scene.rng.uniform(0, 3))
        finally:
            drain.kill()
    with kill_node(scene, node, None), scene.fault([node]):
        scene.outlast(node)
    undo = [*_drain(scene, node), "--undo"]
    scene.expect("the drain is undone", lambda: subprocess.run(undo, capture_output=True).returncode == 0)
    scene.expect_copies()


def _drain(scene, node):
    return [*node.on_node, *scene.cluster.coref, "cluster", "drain", "--dir", node.folder]


def refit_and_kill(scene):
    """The distributor dies while the model is fitted anew."""
    grow(scene, REFIT_IN_STEPS)
    node = scene.holder("distributor")
    ask_for_refit(scene)
    time.sleep(scene.rng.uniform(0, 6))
    node.kill()
    with scene.fault([node]):
        scene.outlast(node)
    node.start()
    expect_no_refit(scene)


def ask_for_refit(scene):
    url = scene.holder("distributor").url
    scene.expect("a refit is accepted", lambda: status_of(url, "/v1/refit", scene.cluster.token, b"") == 202)


def expect_no_refit(scene):
    scene.expect("the refit ends", lambda: scene.cluster.status().get("snapshot", {}).get("refitting") is False)


def grow(scene, mentions):
    writers = scene.workload.writers

    def grown():
        if _resolved(scene) >= mentions:
            return True
        writers.send(scene.holder("node").url, writers.new_batch(scene.rng, 1000))
        time.sleep(1)
        return False

    scene.expect(f"the corpus grows to {mentions} mentions", grown)


def large_epoch(scene):
    """A node is lost in an epoch far larger than those that steady clients bring about."""
    node = scene.holder(scene.rng.choice(["distributor", "node", "node"]))
    harm = scene.rng.choice([kill_node, pause_node, *([cut_node] if scene.cluster.network.can_cut else [])])
    _burst(scene, LARGE_EPOCH // 2)
    time.sleep(scene.rng.uniform(0.5, 5))
    with harm(scene, node, None), scene.fault([node], what=harm.__name__):
        scene.outlast(node)


def power_loss_after_large_epoch(scene):
    """Large segments take another way to the disk than small ones."""
    wanted = _resolved(scene) + _burst(scene, LARGE_EPOCH)
    scene.expect("the large epoch is published", lambda: _resolved(scene) >= wanted)
    power_loss(scene, moment="any")


def _burst(scene, for_each_shard):
    """Sends so many new mentions at once, and returns how many were acknowledged."""
    writers, nodes = scene.workload.writers, scene.cluster.nodes
    batches = [writers.new_batch(scene.rng, 1000) for _ in range(scene.cluster.shards * for_each_shard // 1000)]
    await_moment(scene, "mid-round")  # They all arrive during one epoch, and so make the next.
    with ThreadPoolExecutor(len(nodes)) as pool:
        answers = pool.map(writers.send, itertools.cycle(node.url for node in nodes), batches)
        return 1000 * sum(answer["status"] == 200 for answer in answers)


def _resolved(scene):
    return scene.cluster.status().get("snapshot", {}).get("mentions", 0)


def ingest_command_and_kill(scene):
    """`coref ingest --wait` loses a node under it. When it returns, the newest snapshot holds the whole file."""
    cluster, record = scene.cluster, scene.record
    batch = scene.workload.writers.new_batch(scene.rng, 2000)
    file = cluster.folder / "ingest.ndjson"
    file.write_bytes(batch.data)
    node, *others = scene.any_nodes(3)
    scene.workload.writers.entrust(node.url, batch)
    command = [*cluster.coref, "ingest", file, "--wait", "--url", ",".join(n.url for n in [node, *others])]
    environment = {**os.environ, "COREF_TOKEN": cluster.token}
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as ingest:
        try:
            time.sleep(scene.rng.uniform(0.5, 4))
            with kill_node(scene, node, None), scene.fault([node]):
                scene.expect("coref ingest --wait returns", lambda: ingest.poll() is not None)
        finally:
            ingest.kill()
    record.probe("progress", ingest.returncode == 0, "coref ingest --wait succeeds")
    for line in scene.rng.sample(batch.data.splitlines(), 20):
        status = status_of(others[0].url, "/v1/mentions/" + quote(json.loads(line)["id"], safe=""), cluster.token)
        record.probe("fresh", status != 404, f"after coref ingest --wait, the snapshot holds {line}")


def clocks_apart(scene):
    """One node comes back with its clock hours ahead, and one behind. They stay so for the faults that follow."""
    for node, offset in zip(
        scene.rng.sample(scene.expect("there are voters", scene.cluster.voters), 2), ["+5h", "-3h"]
    ):
        node.kill()
        node.environment = {
            "LD_PRELOAD": FAKETIME,
            "FAKETIME": offset,
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        node.start()
        with scene.fault([node], what=offset):
            scene.recover()
