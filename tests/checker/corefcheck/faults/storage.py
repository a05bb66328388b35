"""Disks that are lost, old, corrupt, full, slow or without power."""

import contextlib
import shutil
import signal
import time

from ..testbed.sandbox import sh
from ..waiting import wait_for
from .outages import kill_together
from .timing import MOMENTS, await_moment

RESERVE_MB = 512
"""With less free, gateways take no mentions."""


def empty_disk(injector, count=1):
    """Two at once leave one copy of three, and so show that there were three."""
    injector.expect_copies()
    first = injector.any_leader_or_node()
    _empty(injector, [first, *injector.rng.sample(injector.cluster.others(first), count - 1)])


def _empty(injector, victims):
    for node in victims:
        node.signal(signal.SIGKILL)
    with injector.fault(victims):
        for node in victims:
            node.kill()
            node.wipe()
        time.sleep(injector.rng.uniform(0, 5))
    for node in victims:
        node.start()
    declare_lost_if_most(injector, victims)


def declare_lost_if_most(injector, emptied):
    """Empty disks make no majority. So two of three may wait for an operator, who does as operations.md says."""
    cluster = injector.cluster
    if 2 * len(emptied) > len(cluster.nodes):
        with injector.fault(cluster.nodes, what="the empty voters may wait to be declared lost"):
            if not wait_for(cluster.ready, 40):
                kill_together(cluster.nodes)
                for node in cluster.nodes:
                    node.start()
                cluster.declare_lost(emptied, cluster.nodes[0])


def old_disk(injector):
    injector.expect_copies()
    node = injector.any_leader_or_node()
    copy = copy_disk(injector, node)
    injector.expect_progress(injector.cluster.nodes, epochs=4)
    node.kill()
    with injector.fault([node]):
        restore_disk(node, copy)
    node.start()


def stale_voter(injector, empty):
    """Two voters fall behind. A third forgets what they missed, and joins them: a majority that must not serve."""
    cluster = injector.cluster
    injector.expect_copies()
    stale, *behind = injector.rng.sample(injector.expect("there are voters", cluster.voters), 3)
    copy = None if empty else copy_disk(injector, stale)
    ahead = cluster.others(stale, *behind)
    with cluster.network.dropping((behind, ahead), (ahead, behind)):
        with cluster.network.dropping((behind, [stale]), ([stale], behind)):
            injector.await_progress_without(*behind)
            stale.kill()
        restore_disk(stale, copy)
        with cluster.network.dropping((ahead, [stale]), ([stale], ahead)), injector.fault(cluster.nodes):
            stale.start()
            time.sleep(25)


def corrupt_segments(injector, while_running):
    """Every segment that a node has, be it its bookie's or one that it fetched."""
    injector.expect_copies()
    node = injector.node_with("node")
    if not while_running:
        node.kill()
    with injector.fault([node]):
        files = sorted([*node.folder.glob("segments/*.segment"), *node.folder.glob("bookie/blobs/*")])
        injector.record.probe("checker", files, "there are segments to corrupt")
        for file in files:
            _corrupt(injector.rng, file, may_truncate=not while_running)
        if while_running:
            injector.await_progress_without()
    # Copies that nobody reads are promised to be checked only daily, and at a start.
    node.kill()
    node.start()
    injector.recover()
    injector.expect_copies()


def corrupt_files_of(injector, role):
    """Half of the files of a bookie or a voter. The node must come back with its full margin."""
    injector.expect_copies()
    node = injector.node_with(role)
    node.kill()
    with injector.fault([node]):
        for file in sorted((node.folder / role).rglob("*")):
            if file.is_file() and injector.rng.random() < 0.5:
                _corrupt(injector.rng, file, may_truncate=True)
    node.start()
    injector.recover()
    injector.expect_copies()


def _corrupt(rng, path, may_truncate):
    """Flips bits, or cuts the file short. Zeros at its end are room to grow, where a flip would mean nothing."""
    with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
        content = file.read().rstrip(b"\0")
        if may_truncate and rng.random() < 0.2:
            file.truncate(len(content) // 2)
            return
        for position in rng.sample(range(len(content)), min(len(content), rng.choice([1, 1, 20]))):
            file.seek(position)
            file.write(bytes([content[position] ^ 1 << rng.randrange(8)]))


def lose_all_segments(injector):
    """Nodes may answer from copies of segments that they fetched, which can hide that the ledgers have lost one."""
    nodes = injector.cluster.nodes
    for node in nodes:
        node.kill()
    with injector.fault(nodes):
        for node in nodes:
            shutil.rmtree(node.folder / "segments", ignore_errors=True)
    for node in nodes:
        node.start()


def three_gone_for_good(injector, roles):
    """One after another. New machines take their addresses only afterwards."""
    cluster, gone = injector.cluster, []
    injector.expect_copies()
    for role in roles:
        node = injector.node_with(role)
        leading = injector.leading_roles(node)
        node.kill()
        gone.append(node)
        with injector.fault(gone, one_node_lost=True, roles=leading):
            node.wipe()
            injector.await_progress_without(*gone)
            injector.expect_copies(cluster.others(*gone))
    if "successor" in roles:  # Only the end of the distributor shows that a candidate is left.
        with injector.fault(gone, what="distributor killed"):
            injector.node_with("distributor").signal(signal.SIGKILL, "distributor")
            injector.await_progress_without(*gone)
    for node in gone:
        node.start()


def gone_from_nearly_full_disks(injector):
    """Its copies may have to wait for room. Ingest and epochs may not, and the copies are made once there is room."""
    injector.expect_copies()
    node = injector.any_leader_or_node()
    others = injector.cluster.others(node)
    node.kill()
    with injector.fault([node]):
        node.wipe()
        with nearly_full(injector, others, 100, 300):
            time.sleep(45)
            injector.await_progress_without(node)
        injector.expect_copies(others)
    node.start()


@contextlib.contextmanager
def nearly_full(injector, nodes, min_mb, max_mb):
    """Each disk has only so much free beyond the reserve."""
    with contextlib.ExitStack() as filled:
        for node in nodes:
            node.disk.fill_but((RESERVE_MB + injector.rng.randint(min_mb, max_mb)) << 20)
            filled.callback(node.disk.unfill)
        yield


def power_loss(injector, count=None, moment=None):
    nodes = injector.any_nodes(count or len(injector.cluster.nodes))
    moment = await_moment(injector, moment or injector.rng.choice(list(MOMENTS)))
    # Stopped first: a process that sees its disk fail is another fault.
    for node in nodes:
        node.signal(signal.SIGSTOP)
    with injector.fault(nodes, moment=moment):
        cycle_power(nodes)


def cycle_power(nodes):
    cut_power(nodes)
    for node in nodes:
        node.start()


def cut_power(nodes):
    for node in nodes:
        node.signal(signal.SIGSTOP)
    for node in nodes:
        node.save_logs()  # They are not synced, and are searched at the end.
    for node in nodes:
        node.disk.cut_power()
    for node in nodes:
        node.kill()
        node.disk.power_on()


def power_loss_while_recovering(injector):
    power_loss(injector, moment="any")
    time.sleep(injector.rng.uniform(5, 25))
    power_loss(injector, moment="any")


def power_loss_while_refilling(injector):
    """A node that is half refilled must not pass for whole: two others lose their disks once it says that it is."""
    injector.expect_copies()
    node = injector.any_leader_or_node()
    node.kill()
    with injector.fault([node]):
        node.wipe()
        node.start()
        injector.expect("its bookie is up", lambda: node.ports_of("bookie"))
        time.sleep(injector.rng.uniform(0, 4))
        node.signal(signal.SIGSTOP)
        node.disk.cut_power()
        node.kill()
        node.disk.power_on()
    node.start()
    injector.recover()
    injector.expect_copies()
    _empty(injector, injector.rng.sample(injector.cluster.others(node), 2))


def all_disks_full(injector):
    with contextlib.ExitStack() as full:
        for node in injector.cluster.nodes:
            full.callback(node.disk.unfill)
            full.enter_context(injector.repeating(node.disk.fill, pause=0.2))
        with injector.fault(injector.cluster.nodes):
            time.sleep(injector.rng.uniform(10, 30))


def full_disk_then_power_loss(injector):
    """What a full disk did to a node's files shows only when they are read again."""
    full_disk(injector, injector.rng.choice(["zookeeper-leader", "voter"]))
    injector.recover()
    injector.expect_copies()
    power_loss(injector)


def full_disk(injector, role=None):
    node = injector.node_with(role) if role else injector.any_leader_or_node()
    try:
        with injector.repeating(node.disk.fill, pause=0.2), injector.fault([node]):
            time.sleep(10)
            injector.await_progress_without(node)
    finally:
        node.disk.unfill()


def slow_disk(injector):
    """The disk stands still for two seconds at a time."""
    node = injector.any_leader_or_node()

    def stall():
        with node.disk.frozen():
            time.sleep(2)

    with injector.repeating(stall, pause=0.1), injector.fault([node]):
        time.sleep(5)
        injector.await_progress_without(node)


def copy_disk(injector, node):
    """As a snapshot of the volume would be: of one moment, with the node running."""
    copy = injector.cluster.folder / "disks" / f"copy-of-{node.name}"
    node.signal(signal.SIGSTOP)
    try:
        time.sleep(0.1)
        sh("cp", "-a", "--sparse=always", node.folder, copy)
    finally:
        node.signal(signal.SIGCONT)
    return copy


def restore_disk(node, copy):
    node.wipe()
    if copy:
        sh("cp", "-a", copy, node.folder)
        shutil.rmtree(copy)
