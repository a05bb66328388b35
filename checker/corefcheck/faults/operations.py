"""What operators do under load: adding and draining nodes, refitting, and getting clocks wrong."""

import glob
import subprocess
import time

from ..clients.api import status_of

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
        command = [*leaving.on_node, *cluster.coref, "cluster", "drain", "--dir", leaving.folder]
        drain = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        try:
            scene.expect("the node is drained", lambda: drain.poll() is not None)
        finally:
            drain.kill()
        scene.record.probe("progress", drain.returncode == 0, "coref cluster drain succeeds")
        scene.workload.remove_node(leaving.url)
        cluster.remove(leaving)
    scene.expect_copies()


def refit_and_kill(scene):
    """The distributor dies while the model is fitted anew."""
    node = scene.holder("distributor")
    scene.expect("a refit is accepted", lambda: status_of(node.url, "/v1/refit", scene.cluster.token, b"") == 202)
    time.sleep(scene.rng.uniform(0, 6))
    node.kill()
    with scene.fault([node]):
        scene.outlast(node)
    node.start()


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
