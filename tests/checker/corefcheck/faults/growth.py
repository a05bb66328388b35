"""The shards are doubled, nodes join and leave, and the cluster is restarted, all under load."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from urllib.parse import urlencode

from ..clients.api import status_of
from ..testbed.node import Node
from . import commands, hard_input, operations, purge, storage
from .injector import Injector
from .outages import cut_node, kill_node, pause_role
from .timing import MOMENTS, await_moment


def no_fault(injector: Injector) -> None:
    with injector.fault([], tolerated=True):
        injector.expect_progress(injector.cluster.nodes, epochs=4)


def kill_distributor(injector: Injector) -> None:
    """Twice, so that its successor dies in the first epoch that it builds."""
    for moment in (injector.rng.choice(list(MOMENTS)), "mid-round"):
        node = injector.node_with("distributor")
        moment = await_moment(injector, moment)
        node.signal(signal.SIGKILL, "distributor")
        with injector.fault([node], moment=moment, what="distributor killed", tolerated=True):
            injector.expect("another leads", lambda node=node: injector.cluster.distributor() not in (None, node))


def depose_distributor(injector: Injector) -> None:
    node = injector.node_with("distributor")
    moment = await_moment(injector, "before-publishing")
    with pause_role(injector, node, "distributor"), injector.fault([node], moment=moment, what="distributor paused"):
        injector.await_progress_without(node, their_disks_serve=True)


def lose_node(injector: Injector) -> None:
    """It returns when the shards that it knew are gone."""
    node = injector.any_leader_or_node()
    with kill_node(injector, node, None), injector.fault([node], what="node killed"):
        injector.await_progress_without(node)


def lose_power(injector: Injector) -> None:
    storage.power_loss(injector, moment="after-publishing")


def double_shards(injector: Injector, fault: Callable[[Injector], None]) -> None:
    with _doubling(injector):
        fault(injector)


@contextlib.contextmanager
def _doubling(injector: Injector) -> Iterator[None]:
    """It is entered once the cluster has the request. However often that is repeated, the shards double once."""
    cluster, before = injector.cluster, _shards(injector)
    purge.ask(injector, f"/v1/split?shards={2 * before}")
    yield
    command = ["cluster", "split", "--shards", 2 * before]
    injector.record.probe("progress", commands.output(injector, *command), "coref cluster split succeeds")
    cluster.shards = _shards(injector)
    injector.record.probe("status", cluster.shards == 2 * before, f"{before} shards have become {cluster.shards}")


def _shards(injector: Injector) -> int:
    return injector.read("/v1/snapshots/latest")["shards"]


def erase_across_a_split(injector: Injector) -> None:
    """What was indexed under the old shards is erased under the new ones, and leaves no search and no disk."""
    word, marked = purge.resolve_marked(injector)
    double_shards(injector, no_fault)
    with injector.workload.without_erasures():
        for mention in marked:
            hard_input.erase(injector, mention["id"])
        hard_input.await_due_epoch(injector)
        for query in ({"name": marked[0]["name"], "similar": "true"}, {"attr.email": marked[0]["attrs"]["email"]}):
            found = injector.read("/v1/search?" + urlencode(query))["entities"]
            injector.record.probe("erasure", word not in str(found), f"{query} finds no erased mention")
        purge.purge_and_wait(injector, purge.kill_distributor)
    purge.expect_nowhere(injector, word)


def grow_and_lose_disks(injector: Injector) -> None:
    """A node joins while the shards double. At the full margin two disks are lost, and then a node is drained."""
    cluster = injector.cluster
    injector.expect_copies()
    added = cluster.add()
    with injector.fault([added], what="added", tolerated=True):
        injector.expect("the new node is ready", cluster.ready)
    injector.workload.add_node(added.url)
    double_shards(injector, lose_node)
    injector.recover()
    storage.empty_disk(injector, count=2)
    injector.recover()
    operations.drain_and_remove(injector, injector.rng.choice(cluster.others(added)))


def rebalance_under_faults(injector: Injector) -> None:
    """While shards and files move to a new node, it is killed with the distributor, and then an old one is cut off."""
    cluster = injector.cluster
    injector.expect_copies()
    leader, added = injector.node_with("distributor"), cluster.add()
    injector.expect("a file moves to the new node", lambda: any(added.folder.glob("bookie/blobs/*")))
    leader.signal(signal.SIGKILL, "distributor")
    with kill_node(injector, added, None), injector.fault([added, leader], what="new node and distributor killed"):
        time.sleep(1)
    injector.expect("the new node is ready", cluster.ready)
    injector.workload.add_node(added.url)
    old = injector.rng.choice(cluster.others(added))
    with cut_node(injector, old, None), injector.fault([old], what="cut off", minority=[old], under_three=[old]):
        injector.await_progress_without(old)
    injector.recover()
    storage.empty_disk(injector, count=2)


def grow_without_stopping(injector: Injector) -> None:
    """The nodes double, the shards double twice, the cluster is restarted, and two nodes are drained. Nothing fails."""
    cluster, start = injector.cluster, injector.record.now()
    for _ in range(len(cluster.nodes)):
        added = cluster.add()
        with injector.fault([added], what="added", tolerated=True):
            injector.expect("the new node is ready", cluster.ready)
        injector.workload.add_node(added.url)
    for _ in range(2):
        double_shards(injector, no_fault)
    restart_cluster(injector)
    for node in injector.any_nodes(2):
        operations.drain_and_remove(injector, node)
    injector.record.add("maintenance", start=start, end=injector.record.now())


def restart_cluster(injector: Injector) -> None:
    """One command gives every node new children. Epochs have to go on, and all but one node have to answer."""
    cluster, (via,) = injector.cluster, injector.any_nodes(1)
    injector.expect_copies()
    before, unready = _children(injector), []

    def count_unready() -> None:
        silent = [node for node in cluster.nodes if status_of(node.url, "/readyz") != 200]
        unready.append(sum(status_of(node.url, "/readyz") != 200 for node in silent))

    command = [*via.on_node, *cluster.coref, "cluster", "restart", "--dir", via.folder, f"--timeout={injector.timeout}"]
    with (
        injector.fault(cluster.nodes, tolerated=True),
        injector.repeating(count_unready, pause=0.5),
        contextlib.ExitStack() as watching,
    ):
        for node in cluster.nodes:
            watching.enter_context(_recording_restart(injector, node))
        done = subprocess.run(command, capture_output=True, text=True)
    injector.record.probe("progress", done.returncode == 0, f"coref cluster restart succeeds: {done.stderr[-500:]}")
    injector.record.probe("status", not before & _children(injector), "every process is a new one")
    injector.record.probe("available", max(unready) <= 1, f"{max(unready)} nodes were not ready at once")


@contextlib.contextmanager
def _recording_restart(injector: Injector, node: Node) -> Iterator[None]:
    """Records the time from when its old server was last ready until its new one first was."""
    old, times = node.roles().get("server"), {"start": injector.record.now()}

    def look() -> None:
        asked_at = injector.record.now()
        if "end" not in times and status_of(node.url, "/readyz") == 200:
            if (server := node.roles().get("server")) == old:
                times["start"] = asked_at
            elif server:
                times["end"] = injector.record.now()

    with injector.repeating(look, pause=0.5):
        yield
    injector.record.add("restart", nodes=[node.url], **{"end": injector.record.now(), **times})


def _children(injector: Injector) -> set[int]:
    return {pid for node in injector.cluster.nodes for role, pid in node.roles().items() if role != "supervisor"}
