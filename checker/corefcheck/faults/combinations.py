"""Several faults at once. There may be too many for progress meanwhile, but never too many for a right answer."""

import contextlib
import time

from ..waiting import wait_for
from . import outages, storage
from .moments import MOMENTS, await_moment

# The executor comes first: it ends by itself once the others are struck.
ROLES = ["executor", "worker", "master", "distributor", "server", "bookie", "zookeeper-leader", "node"]


def several_at_once(scene):
    """Three or four harms, each to another role on another node. They begin and end at different times."""
    _strike(scene, _draw(scene, scene.rng.randint(3, 4), scene.cluster.nodes), [])


def stale_disk_among_outages(scene):
    """A node comes back with an old or an empty disk while two or three others are in trouble."""
    scene.expect_copies()
    node = scene.any_holder()
    copy = storage.copy_disk(scene, node) if scene.rng.random() < 0.7 else None
    scene.expect_progress(scene.cluster.nodes)
    harms = _draw(scene, scene.rng.randint(2, 3), scene.cluster.others(node))
    _strike(scene, harms, [node], lambda: _restart_from(node, copy))
    scene.recover()
    scene.expect_copies()


def power_loss_among_outages(scene):
    """Two nodes lose power while two others are in trouble."""
    nodes = scene.any_nodes(2)
    harms = _draw(scene, 2, scene.cluster.others(*nodes))
    _strike(scene, harms, nodes, lambda: storage.cycle_power(nodes))


def old_disks_and_a_late_voter(scene):
    """Two voters are down. Then all are. A minority returns with old disks, and those who know better are late."""
    cluster = scene.cluster
    scene.expect_copies()
    voters = scene.rng.sample(scene.expect("there are voters", cluster.voters), 5)
    down, copies = voters[:2], {node: storage.copy_disk(scene, node) for node in voters[2:4]}
    outages.kill_together(down)
    with scene.fault(down, what="two voters down"):
        if len(cluster.nodes) > len(voters):
            scene.expect_progress(cluster.others(*down))
        else:
            # With no spare node, the voters would shrink to three after --lost-after, of which only one may be stale.
            epoch = scene.workload.readers.newest
            wait_for(lambda: scene.workload.readers.newest >= epoch + 2, 24)
    outages.kill_together(cluster.nodes)
    late = cluster.others(*voters[:4])
    with scene.fault(cluster.nodes, what="two old disks"):
        for node, copy in copies.items():
            storage.restore_disk(node, copy)
        for node in voters[:4]:
            node.start()
        scene.expect("the voters listen", lambda: all(node.ports_of("voter") for node in copies))
        time.sleep(45)
        refusals = " ".join(cluster.refusal(node) for node in voters[:4])
        scene.record.probe("status", voters[4].address in refusals, f"the status names the awaited voter: {refusals}")
    for node in late:
        node.start()
    scene.recover()
    scene.expect_copies()


def _restart_from(node, copy):
    node.kill()
    storage.restore_disk(node, copy)
    node.start()


def _draw(scene, count, nodes):
    """(harm, node, role) for so many different nodes."""
    cuts = outages.CUTS if scene.cluster.network.can_cut else ()
    drawn = {}
    for role in scene.rng.sample(ROLES, len(ROLES)):
        free = [node for node in nodes if node not in drawn]
        leads = role in ("master", "distributor", "zookeeper-leader")
        if len(drawn) < count and (node := scene.holder(role) if leads else scene.rng.choice(free)) in free:
            harms = [outages.kill_node, outages.pause_node, *cuts]
            if role != "node":
                harms += [outages.kill_role, outages.pause_role] * 2
            drawn[node] = scene.rng.choice(harms), node, role
    return sorted(drawn.values(), key=lambda harm: ROLES.index(harm[2]))


def _strike(scene, harms, more_nodes, meanwhile=lambda: None):
    what = [f"{harm.__name__} {role} {node.name}" for harm, node, role in harms]
    moment = await_moment(scene, scene.rng.choice(list(MOMENTS)))
    healings = [contextlib.ExitStack() for _ in harms]
    try:
        for healing, (harm, node, role) in zip(healings, harms):
            healing.enter_context(harm(scene, node, role))
            time.sleep(scene.rng.choice([0, 0, 1, 4]))
        with scene.fault([*more_nodes, *(node for _, node, _ in harms)], moment=moment, what=what):
            meanwhile()
            time.sleep(scene.rng.uniform(8, 25))
    finally:
        for healing in scene.rng.sample(healings, len(healings)):
            healing.close()
            time.sleep(scene.rng.choice([0, 0, 2, 5]))
