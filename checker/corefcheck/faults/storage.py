"""Disks that are lost, old, corrupt, full, slow or without power."""

import contextlib
import shutil
import signal
import time

from ..lab.sandbox import sh
from .moments import MOMENTS, await_moment

RESERVE_MB = 512
"""With less free, gateways take no mentions."""


def empty_disk(scene, count=1):
    """Two at once leave one copy of three, and so show that there were three."""
    scene.expect_copies()
    first = scene.any_holder()
    _empty(scene, [first, *scene.rng.sample(scene.cluster.others(first), count - 1)])


def _empty(scene, victims):
    for node in victims:
        node.signal(signal.SIGKILL)
    with scene.fault(victims):
        for node in victims:
            node.kill()
            node.wipe()
        time.sleep(scene.rng.uniform(0, 5))
    for node in victims:
        node.start()


def old_disk(scene):
    scene.expect_copies()
    node = scene.any_holder()
    copy = copy_disk(scene, node)
    scene.expect_progress(scene.cluster.nodes, epochs=4)
    node.kill()
    with scene.fault([node]):
        restore_disk(node, copy)
    node.start()


def forgetful_voter(scene, empty):
    """Two voters fall behind. A third forgets what they missed, and joins them: a majority that must not serve."""
    cluster = scene.cluster
    scene.expect_copies()
    forgetful, *behind = scene.rng.sample(scene.expect("there are voters", cluster.voters), 3)
    copy = None if empty else copy_disk(scene, forgetful)
    ahead = cluster.others(forgetful, *behind)
    with cluster.network.dropping((behind, ahead), (ahead, behind)):
        with cluster.network.dropping((behind, [forgetful]), ([forgetful], behind)):
            scene.outlast(*behind)
            forgetful.kill()
        restore_disk(forgetful, copy)
        with cluster.network.dropping((ahead, [forgetful]), ([forgetful], ahead)), scene.fault(cluster.nodes):
            forgetful.start()
            time.sleep(25)


def corrupt_segments(scene, while_running):
    """Every segment that a node has, be it its bookie's or one that it fetched."""
    scene.expect_copies()
    node = scene.holder("node")
    if not while_running:
        node.kill()
    with scene.fault([node]):
        files = sorted([*node.folder.glob("segments/*.segment"), *node.folder.glob("bookie/blobs/*")])
        scene.record.probe("checker", files, "there are segments to corrupt")
        for file in files:
            _corrupt(scene.rng, file, may_truncate=not while_running)
        if while_running:
            scene.outlast()
    # Copies that nobody reads are promised to be checked only daily, and at a start.
    node.kill()
    node.start()
    scene.recover()
    scene.expect_copies()


def corrupt_files_of(scene, role):
    """Half of the files of a bookie or a voter. The node must come back with its full margin."""
    scene.expect_copies()
    node = scene.holder(role)
    node.kill()
    with scene.fault([node]):
        for file in sorted((node.folder / role).rglob("*")):
            if file.is_file() and scene.rng.random() < 0.5:
                _corrupt(scene.rng, file, may_truncate=True)
    node.start()
    scene.recover()
    scene.expect_copies()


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


def lose_all_segments(scene):
    """Nodes may answer from copies of segments that they fetched, which can hide that the ledgers have lost one."""
    nodes = scene.cluster.nodes
    for node in nodes:
        node.kill()
    with scene.fault(nodes):
        for node in nodes:
            shutil.rmtree(node.folder / "segments", ignore_errors=True)
    for node in nodes:
        node.start()


def three_gone_for_good(scene, roles):
    """One after another. New machines take their addresses only afterwards."""
    cluster, gone = scene.cluster, []
    scene.expect_copies()
    for role in roles:
        node = scene.holder(role)
        leading = scene.leading_roles(node)
        node.kill()
        gone.append(node)
        with scene.fault(gone, one_node_lost=True, roles=leading):
            node.wipe()
            scene.outlast(*gone)
            scene.expect_copies(cluster.others(*gone))
    if "master" in roles:  # No first master is left, and the next driver needs one.
        with scene.fault(gone, what="distributor killed"):
            scene.holder("distributor").signal(signal.SIGKILL, "distributor")
            scene.outlast(*gone)
    for node in gone:
        node.start()


def gone_from_cramped_disks(scene):
    """Its copies may have to wait for room. Ingest and epochs may not, and the copies are made once there is room."""
    scene.expect_copies()
    node = scene.any_holder()
    others = scene.cluster.others(node)
    node.kill()
    with scene.fault([node]):
        node.wipe()
        with cramped(scene, others, 100, 300):
            time.sleep(45)
            scene.outlast(node)
        scene.expect_copies(others)
    node.start()


@contextlib.contextmanager
def cramped(scene, nodes, least_mb, most_mb):
    """Each disk has only so much free beyond the reserve."""
    with contextlib.ExitStack() as filled:
        for node in nodes:
            node.disk.fill_but((RESERVE_MB + scene.rng.randint(least_mb, most_mb)) << 20)
            filled.callback(node.disk.unfill)
        yield


def power_loss(scene, count=None, moment=None):
    nodes = scene.any_nodes(count or len(scene.cluster.nodes))
    moment = await_moment(scene, moment or scene.rng.choice(list(MOMENTS)))
    # Stopped first: a process that sees its disk fail is another fault.
    for node in nodes:
        node.signal(signal.SIGSTOP)
    with scene.fault(nodes, moment=moment):
        cycle_power(nodes)


def cycle_power(nodes):
    for node in nodes:
        node.signal(signal.SIGSTOP)
    for node in nodes:
        node.disk.cut_power()
    for node in nodes:
        node.kill()
        node.disk.power_on()
    for node in nodes:
        node.start()


def power_loss_while_recovering(scene):
    power_loss(scene, moment="any")
    time.sleep(scene.rng.uniform(5, 25))
    power_loss(scene, moment="any")


def power_loss_while_refilling(scene):
    """A node that is half refilled must not pass for whole: two others lose their disks once it says that it is."""
    scene.expect_copies()
    node = scene.any_holder()
    node.kill()
    with scene.fault([node]):
        node.wipe()
        node.start()
        scene.expect("its bookie is up", lambda: node.ports_of("bookie"))
        time.sleep(scene.rng.uniform(0, 4))
        node.signal(signal.SIGSTOP)
        node.disk.cut_power()
        node.kill()
        node.disk.power_on()
    node.start()
    scene.recover()
    scene.expect_copies()
    _empty(scene, scene.rng.sample(scene.cluster.others(node), 2))


def all_disks_full(scene):
    with contextlib.ExitStack() as full:
        for node in scene.cluster.nodes:
            full.callback(node.disk.unfill)
            full.enter_context(scene.again_and_again(node.disk.fill, pause=0.2))
        with scene.fault(scene.cluster.nodes):
            time.sleep(scene.rng.uniform(10, 30))


def full_disk_then_power_loss(scene):
    """What a full disk did to a node's files shows only when they are read again."""
    full_disk(scene, scene.holder(scene.rng.choice(["zookeeper-leader", "voter"])))
    scene.recover()
    scene.expect_copies()
    power_loss(scene)


def full_disk(scene, node=None):
    node = node or scene.any_holder()
    try:
        with scene.again_and_again(node.disk.fill, pause=0.2), scene.fault([node]):
            time.sleep(10)
            scene.outlast(node)
    finally:
        node.disk.unfill()


def slow_disk(scene):
    """The disk stands still for two seconds at a time."""
    node = scene.any_holder()

    def stall():
        with node.disk.frozen():
            time.sleep(2)

    with scene.again_and_again(stall, pause=0.1), scene.fault([node]):
        time.sleep(5)
        scene.outlast(node)


def copy_disk(scene, node):
    """As a snapshot of the volume would be: of one moment, with the node running."""
    copy = scene.cluster.folder / "disks" / f"copy-of-{node.name}"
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
