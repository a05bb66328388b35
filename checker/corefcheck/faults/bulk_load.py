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


def lose_node(injector):
    node = injector.rng.choice(injector.cluster.others(injector.node_with("distributor")))
    failure = injector.rng.choice([kill_node, pause_node, *(CUTS if injector.cluster.network.can_cut else [])])
    with failure(injector, node, None), injector.fault([node], what=failure.__name__):
        injector.await_progress_without(node)


def kill_distributor(injector):
    node = injector.node_with("distributor")
    node.signal(signal.SIGKILL, "distributor")
    with injector.fault([node]):
        injector.await_progress_without(node)


def power_loss(injector):
    storage.power_loss(injector, moment="any")


def during_load(injector, inject):
    """A gateway is killed while the base is sent, and `inject` follows once a pass is done.

    The base has repeats, conflicts and revisions under other names, so the bodies of one id fall into different passes.
    """
    cluster, workload = injector.cluster, injector.workload
    with workload.without_writes():  # So that with --base 0 the load finds the cluster empty, and with no model.
        requests = EPOCHS_WORTH * cluster.shards * cluster.backlog // REQUEST
        batches = [workload.writers.mixed_batch(injector.rng, REQUEST) for _ in range(requests)]
        injector.expect_copies()
        _send_and_kill_a_gateway(injector, batches)
    before = injector.read("/v1/snapshots/latest")["epoch"]

    def in_passes():
        return any(PASS_DONE.search(node.log("distributor")) for node in cluster.nodes)

    injector.expect("the load goes on", lambda: in_passes() or workload.readers.newest >= before + 2)
    injector.record.probe("checker", in_passes(), "the load is taken in passes")
    time.sleep(injector.rng.uniform(0, 2))
    inject(injector)
    injector.expect("the load is resolved", lambda: workload.readers.newest >= before + 2)
    workload.read_changes_since(injector.rng, before)
    workload.export(injector.rng)


def _send_and_kill_a_gateway(injector, batches):
    """Its requests are sent again when it is back, though it may have stored them."""
    nodes = injector.cluster.nodes
    victim = injector.rng.choice(injector.cluster.others(injector.node_with("distributor")))
    with ThreadPoolExecutor(len(nodes)) as pool:
        sending = pool.map(
            lambda node, share: [hard_input.send(injector, node, batch) for batch in share],
            nodes,
            [batches[first :: len(nodes)] for first in range(len(nodes))],
        )
        acknowledged_at = injector.workload.writers.acknowledged_at
        injector.expect("the gateway acknowledges a request", lambda: victim.url in acknowledged_at)
        victim.signal(signal.SIGKILL, "server")
        with injector.fault([victim], what="gateway killed"):
            list(sending)
