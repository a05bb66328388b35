"""Faults in a bulk load: one long epoch that takes a new cluster's base in passes by name."""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from . import hard_input, storage
from .outages import CUTS, kill_node, pause_node

SETTING = "bulk-load=on"
EPOCHS_WORTH = 8
"""Four times what a cluster acknowledges without the setting."""
REQUEST = 4000
"""Mentions in each, which makes about a megabyte."""
PASS_DONE = re.compile(r"epoch \d+: pass \d+ of \d+ is done")


def lose_node(scene):
    node = scene.rng.choice(scene.cluster.others(scene.holder("distributor")))
    harm = scene.rng.choice([kill_node, pause_node, *(CUTS if scene.cluster.network.can_cut else [])])
    with harm(scene, node, None), scene.fault([node], what=harm.__name__):
        scene.outlast(node)


def kill_distributor(scene):
    node = scene.holder("distributor")
    node.signal(signal.SIGKILL, "distributor")
    with scene.fault([node]):
        scene.outlast(node)


def power_loss(scene):
    storage.power_loss(scene, moment="any")


def during_load(scene, strike):
    """A gateway is killed while the base is sent, and `strike` follows once a pass is done.

    The base has repeats, conflicts and revisions under other names, so the bodies of one id fall into different passes.
    """
    cluster, workload = scene.cluster, scene.workload
    with workload.without_writes():  # So that with --base 0 the load finds the cluster empty, and with no model.
        requests = EPOCHS_WORTH * cluster.shards * cluster.backlog // REQUEST
        batches = [workload.writers.mixed_batch(scene.rng, REQUEST) for _ in range(requests)]
        scene.expect_copies()
        _send_and_kill_a_gateway(scene, batches)
    before = scene.read("/v1/snapshots/latest")["epoch"]

    def in_passes():
        return any(PASS_DONE.search(node.log("distributor")) for node in cluster.nodes)

    scene.expect("the load goes on", lambda: in_passes() or workload.readers.newest >= before + 2)
    scene.record.probe("checker", in_passes(), "the load is taken in passes")
    time.sleep(scene.rng.uniform(0, 2))
    strike(scene)
    scene.expect("the load is resolved", lambda: workload.readers.newest >= before + 2)
    workload.read_changes_since(scene.rng, before)
    workload.export(scene.rng)


def _send_and_kill_a_gateway(scene, batches):
    """Its requests are sent again when it is back, though it may have stored them."""
    nodes = scene.cluster.nodes
    victim = scene.rng.choice(scene.cluster.others(scene.holder("distributor")))
    with ThreadPoolExecutor(len(nodes)) as pool:
        sending = pool.map(
            lambda node, share: [hard_input.send(scene, node, batch) for batch in share],
            nodes,
            [batches[first :: len(nodes)] for first in range(len(nodes))],
        )
        acknowledged_at = scene.workload.writers.acknowledged_at
        scene.expect("the gateway acknowledges a request", lambda: victim.url in acknowledged_at)
        victim.signal(signal.SIGKILL, "server")
        with scene.fault([victim], what="gateway killed"):
            list(sending)
