"""Disks that are swapped, foreign, or lost in greater numbers than a majority of ZooKeeper's voters can bear."""

import json
import shutil
import signal
import time

from ..clients.api import status_of
from ..waiting import wait_for
from . import outages, storage
from .timing import MOMENTS, await_moment

MISTAKE = 45
"""Seconds until an operator puts it right. The nodes may refuse to start meanwhile, or answer 503."""


def swapped_disks(injector, count=None):
    """All stop, and two nodes or all of them start on each other's folders."""
    cluster = injector.cluster
    injector.expect_copies()
    nodes = injector.any_nodes(count or len(cluster.nodes))
    _on_wrong_folders(injector, {node: other.folder for node, other in zip(nodes, [*nodes[1:], nodes[0]])}, True)


def run_an_earlier_cluster(cluster, timeout):
    """With the same addresses and secret, and more elections than the next will have. Its folders stay."""
    cluster.found(cluster.size)
    mention = json.dumps({"id": "of-an-earlier-cluster", "type": "person", "name": "Old Timer"}).encode()
    for _ in range(4):
        wait_for(lambda: status_of(cluster.nodes[0].url, "/v1/mentions", cluster.token, mention) == 200, timeout)
        wait_for(lambda: cluster.has_all_copies(cluster.nodes), timeout)
        wait_for(cluster.zookeeper_leader, timeout).signal(signal.SIGKILL, "voter")
    wait_for(lambda: cluster.has_all_copies(cluster.nodes), timeout)
    outages.kill_together(cluster.nodes)
    for node in cluster.nodes:
        node.folder.rename(node.disk.path / "earlier")


def foreign_disk(injector):
    """One voter starts on its folder of an earlier cluster, and the others have an election."""
    injector.expect_copies()
    spared = injector.node_with("zookeeper-leader")
    node = injector.rng.choice([v for v in injector.cluster.voters() or injector.cluster.nodes if v is not spared])

    def election():
        time.sleep(15)
        spared.signal(signal.SIGKILL, "voter")

    _on_wrong_folders(injector, {node: node.disk.path / "earlier"}, False, election)


def most_disks_stale(injector, old, count=None):
    """Most voters start on empty folders or old copies. Nothing may be answered or deleted on their word."""
    cluster = injector.cluster
    injector.expect_copies()
    voters = injector.expect("there are voters", cluster.voters)
    nodes = cluster.nodes if count == "all" else injector.rng.sample(voters, len(voters) // 2 + 1)
    folders = {node: node.disk.path / "stale" for node in nodes}
    if old:
        for node in nodes:
            shutil.move(storage.copy_disk(injector, node), folders[node])
        injector.expect_progress(cluster.nodes, epochs=4)
    # What was rightly acknowledged on those folders would be lost by putting the others back.
    with injector.workload.without_writes():
        time.sleep(3)
        _on_wrong_folders(injector, folders, injector.rng.random() < 0.5)
    for folder in folders.values():
        shutil.rmtree(folder, ignore_errors=True)


def _on_wrong_folders(injector, folders, restart_all, meanwhile=lambda: None):
    cluster = injector.cluster
    restarted = cluster.nodes if restart_all else list(folders)
    outages.kill_together(restarted)
    what = ", ".join(f"{node.name} on {folder.parent.name}/{folder.name}" for node, folder in folders.items())
    with injector.fault(cluster.nodes, what=what):
        try:
            for node in restarted:
                node.start(folders.get(node))
            meanwhile()
            time.sleep(MISTAKE)
        finally:
            outages.kill_together(restarted)
            for node, folder in folders.items():
                node.save_logs(folder)
    for node in restarted:
        node.start()


def two_disks_and_a_late_voter(injector):
    """Two disks are lost. A third node is intact, but its voter was paused for the last seconds."""
    cluster, readers = injector.cluster, injector.workload.readers
    injector.expect_copies()
    leader = injector.node_with("zookeeper-leader")
    late, second, *_ = injector.rng.sample(cluster.others(leader), 2)
    with outages.pause_role(injector, late, "voter"), injector.fault([late], what="voter paused"):
        time.sleep(8)
        wait_for(lambda newest=readers.newest: readers.newest >= newest + 2, 15)
        outages.kill_together(cluster.nodes)
    _empty_and_start_all(injector, [leader, second])


def power_loss_and_two_empty_disks(injector):
    """The one copy that is left has to have been fsynced."""
    nodes = injector.cluster.nodes
    injector.expect_copies()
    await_moment(injector, injector.rng.choice(list(MOMENTS)))
    storage.cut_power(nodes)
    _empty_and_start_all(injector, injector.any_nodes(2))


def empty_disks_without_margin(injector):
    """The second is lost as soon as the first node is ready again, whatever the status says."""
    injector.expect_copies()
    for node in injector.any_nodes(2):
        node.kill()
        with injector.fault([node]):
            node.wipe()
        node.start()
        injector.expect("it is ready", lambda node=node: status_of(node.url, "/readyz") == 200)
    injector.recover()
    injector.expect_copies()


def _empty_and_start_all(injector, lost):
    with injector.fault(injector.cluster.nodes, what=f"{[node.name for node in lost]} emptied"):
        for node in lost:
            node.wipe()
    for node in injector.cluster.nodes:
        node.start()
    storage.declare_lost_if_most(injector, lost)
    injector.recover()
    injector.expect_copies()


def replaced_voter_returns(injector):
    """A founder that was voted out, and the two others on empty disks, are all the voters that it knows of."""
    cluster = injector.cluster
    injector.expect_copies()
    replaced, *founders = injector.any_nodes(3)
    replaced.kill()
    with injector.fault([replaced], what="replaced"):
        with injector.fault(founders, what=f"{replaced.name} is declared lost"):
            outages.kill_together(founders)
            for node in founders:
                node.start()
            cluster.declare_lost([replaced], founders[0])
            added = _grow(injector)
        injector.expect_copies(cluster.others(replaced))
        injector.expect_progress(cluster.others(replaced), epochs=4)
    outages.kill_together(cluster.nodes)
    with injector.fault(cluster.nodes, what="the founders return, two of them empty"):
        for node in founders:
            node.wipe()
        for node in [*founders, replaced]:
            node.start()
        time.sleep(60)
    for node in added:
        node.start()
    injector.recover()
    injector.expect_copies()


def seeds_replaced(injector):
    """The three founders are lost in turn, and start together on empty disks. They know only of each other."""
    cluster = injector.cluster
    founders = list(cluster.nodes)
    with injector.fault(cluster.nodes, what="added"):
        added = _grow(injector)
    injector.expect_copies()
    for count, node in enumerate(founders, 1):
        node.kill()
        with injector.fault(founders[:count]):
            node.wipe()
            injector.expect_copies(cluster.others(*founders[:count]))
    with injector.fault(founders, what="empty"):
        for node in founders:
            node.start()
        time.sleep(MISTAKE)
        injector.await_progress_without(*founders)
    for node in founders:
        if status_of(node.url, "/readyz") != 200:  # That is right too, until it is told of a live member.
            node.kill()
            node.command[node.command.index("--seeds") + 1] = ",".join(seed.address for seed in added[:3])
            node.start()
    injector.recover()
    injector.expect_copies()


def _grow(injector):
    added = [injector.cluster.add() for _ in range(injector.cluster.size - len(injector.cluster.nodes))]
    for node in added:
        injector.expect(f"{node.name} is ready", lambda node=node: status_of(node.url, "/readyz") == 200)
        injector.workload.add_node(node.url)
    return added


def lost_voter_declared(injector):
    """All stop, one voter never returns, and the others are told so."""
    cluster = injector.cluster
    injector.expect_copies()
    gone = injector.node_with(injector.rng.choice(["zookeeper-leader", "voter"]))
    await_moment(injector, injector.rng.choice(list(MOMENTS)))
    outages.kill_together(cluster.nodes)
    with injector.fault(cluster.nodes, what=f"{gone.name} is declared lost"):
        gone.wipe()
        for node in cluster.others(gone):
            node.start()
        cluster.declare_lost([gone], cluster.others(gone)[0])
        injector.await_progress_without(gone)
        injector.expect_copies(cluster.others(gone))
    gone.start()
    injector.recover()
    injector.expect_copies()
