"""Processes and disks that hang, and are not healed: the cluster has to notice that they are alive but useless."""

import signal
import time
from urllib.parse import quote

from ..clients.api import status_of
from ..waiting import wait_for
from .outages import PROCESS_OF, kill_together

GIVEN_UP = 70
"""Seconds: more than twice --lost-after."""


def hang(injector, role):
    """The supervisor is that of the successor's node. The process never wakes."""
    node = injector.node_with("successor" if role == "supervisor" else role)
    leading = injector.leading_roles(node)
    pid = _stop(injector, node, PROCESS_OF.get(role, role))
    with injector.fault([node], roles=leading):
        _go_on_without(injector, node, new_distributor=role in ("supervisor", "successor"))
    if role == "supervisor":
        _restart(node)
    else:
        _end(node, pid)


def hang_two_servers(injector):
    """The first has to be given up, or the shards that the two share are never answered again."""
    cluster = injector.cluster
    injector.expect_copies()
    first, second = injector.any_nodes(2)
    pids = {first: _stop(injector, first, "server")}
    with injector.fault([first]):
        time.sleep(GIVEN_UP)
        hidden = cluster.has_all_copies(cluster.nodes) and first.roles().get("server") == pids[first]
        injector.record.probe("status", not hidden, "the status shows no full margin while a server hangs")
        injector.await_progress_without(first)
    pids[second] = _stop(injector, second, "server")
    with injector.fault([first, second]):
        paths = ["/v1/mentions/" + quote(found.id, safe="") for found in list(injector.workload.readers.found)[-100:]]
        url = cluster.others(first, second)[0].url
        injector.expect(
            "every shard is answered for",
            lambda: all(status_of(url, path, cluster.token) in (200, 410) for path in paths),
            "available",
        )
        injector.await_progress_without(first, second)
    for node, pid in pids.items():
        _end(node, pid)


def hang_every_executor(injector):
    """So does each one that replaces them. No epoch can come, and the status has to say so."""
    nodes = injector.cluster.nodes

    def says_so():
        epochs = injector.cluster.get("/v1/status/epochs").get("epochs", {})
        return epochs.get("stalled") or epochs.get("failing")

    try:
        with injector.repeating(lambda: [node.signal(signal.SIGSTOP, "executor") for node in nodes], pause=0.2):
            with injector.fault([]):
                injector.record.probe("status", wait_for(says_so, 90), "the status says that no epoch comes")
    finally:
        for node in nodes:
            node.signal(signal.SIGCONT)


def freeze_disk(injector, role):
    """Every write waits, as on a volume that is out of reach. It thaws only when the others have gone on."""
    node = injector.node_with(role)
    leading = injector.leading_roles(node)
    injector.managed.add(node)
    with node.disk.frozen(), injector.fault([node], roles=leading):
        _go_on_without(injector, node, new_distributor=role == "successor" and "distributor" not in leading)


def freeze_two_disks(injector):
    """Neither is the distributor's, so what hangs is tasks."""
    nodes = injector.rng.sample(injector.cluster.others(injector.node_with("distributor")), 2)
    injector.managed.update(nodes)
    with nodes[0].disk.frozen(), nodes[1].disk.frozen(), injector.fault(nodes):
        time.sleep(10)
        injector.await_progress_without(*nodes)


def _go_on_without(injector, node, new_distributor):
    """Only the end of the distributor shows whether a hung successor is passed over."""
    if new_distributor:
        injector.node_with("distributor").signal(signal.SIGKILL, "distributor")
    time.sleep(10)
    injector.await_progress_without(node)


def _stop(injector, node, role):
    pid = injector.expect(f"{node.name} runs its {role}", lambda: node.roles().get(role))
    node.signal(signal.SIGSTOP, role)
    return pid


def _end(node, pid):
    """Unless the node has done so itself."""
    for role in [role for role, running in node.roles().items() if running == pid]:
        node.signal(signal.SIGKILL, role)


def _restart(node):
    kill_together([node])
    node.start()
