"""Roles and nodes that are killed, paused or cut off. No disk is harmed."""

import contextlib
import signal
import time

from ..clients.api import status_of
from .moments import MOMENTS, await_moment

PROCESS_OF = {"zookeeper-leader": "voter", "node": None}


@contextlib.contextmanager
def kill_role(scene, node, role):
    """The node's supervisor starts a role again; the supervisor itself is for an operator to start."""
    process = PROCESS_OF.get(role, role)
    scene.expect(f"{node.name} runs its {role}", lambda: node.signal(signal.SIGKILL, process))
    yield
    if role == "supervisor":
        scene.expect("the children die with their supervisor", node.is_gone)
        node.kill()
        node.start()


@contextlib.contextmanager
def pause_role(scene, node, role):
    process = PROCESS_OF.get(role, role)
    scene.expect(f"{node.name} runs its {role}", lambda: node.signal(signal.SIGSTOP, process))
    try:
        yield
    finally:
        node.signal(signal.SIGCONT)


@contextlib.contextmanager
def block_role(scene, node, role):
    """The role's own ports hear nothing from other nodes, while the rest of its node is well."""
    process = PROCESS_OF.get(role, role)
    ports = scene.expect(f"the {role} listens", lambda: node.ports_of(process))
    with scene.cluster.network.dropping((scene.cluster.others(node), [node], ports)):
        yield


@contextlib.contextmanager
def kill_node(_scene, node, _role):
    node.kill()
    try:
        yield
    finally:
        node.start()


@contextlib.contextmanager
def stop_node(scene, node, _role):
    node.signal(signal.SIGTERM, "supervisor")
    yield
    scene.expect("a node stops on SIGTERM, and leaves no process", node.is_gone)
    node.start()


def pause_node(scene, node, _role):
    return pause_role(scene, node, "node")


def cut_node(scene, node, _role):
    others = scene.cluster.others(node)
    return scene.cluster.network.dropping(([node], others), (others, [node]))


def deafen_node(scene, node, _role):
    return scene.cluster.network.dropping((scene.cluster.others(node), [node]))


def mute_node(scene, node, _role):
    return scene.cluster.network.dropping(([node], scene.cluster.others(node)))


CUTS = (cut_node, deafen_node, mute_node)


def outage(scene, harm, role, moment=None):
    """One harm to one holder of the role. Mostly it ends only after the cluster has moved on."""
    node = scene.holder(role)
    leading = scene.leading_roles(node)
    length = scene.rng.choices(["brief", "usual", "long"], [0 if moment else 15, 70, 15])[0]
    brief = length == "brief"
    # A usual one outlasts the node's ZooKeeper sessions, however fast the others move on. A long one ends at about
    # the time when the node is given up for lost, or after.
    seconds = scene.rng.uniform(*{"brief": (0.5, 6), "usual": (10, 12), "long": (30, 45)}[length])
    notes = {"roles": leading, "moment": await_moment(scene, moment or scene.rng.choice(["any", *MOMENTS]))}
    if harm in CUTS:
        notes.update(minority=[node], under_three=[node])
    if harm in (kill_node, stop_node, pause_node, *CUTS):
        notes.update(one_node_lost=not brief)
    with harm(scene, node, role), scene.fault([node], **notes):
        time.sleep(seconds)
        if not brief:
            scene.outlast(node)


def two_at_once(scene):
    harms = [kill_node, pause_node, kill_role, pause_role, *(CUTS if scene.cluster.network.can_cut else [])]
    roles = [scene.rng.choice(["distributor", "zookeeper-leader"]), scene.rng.choice(["bookie", "server", "executor"])]
    first = scene.holder(roles[0])
    second = scene.rng.choice(scene.cluster.others(first))
    chosen = scene.rng.choices(harms, k=2)
    what = [f"{harm.__name__} {role}" for harm, role in zip(chosen, roles)]
    moment = await_moment(scene, scene.rng.choice(list(MOMENTS)))
    with chosen[0](scene, first, roles[0]), chosen[1](scene, second, roles[1]):
        with scene.fault([first, second], moment=moment, what=what):
            scene.outlast(first, second)


def split(scene):
    """The distributor and ZooKeeper's leader end up on a side of two, which still hear each other."""
    leaders = [scene.holder("distributor"), scene.holder("zookeeper-leader"), *scene.any_nodes(2)]
    minority = list(dict.fromkeys(leaders))[:2]
    majority = scene.cluster.others(*minority)
    with scene.cluster.network.dropping((minority, majority), (majority, minority)):
        with scene.fault(minority, minority=minority, under_three=minority):
            scene.outlast(*minority)


def broken_link(scene):
    """The distributor's node and one other do not hear each other. Both hear all the rest."""
    first = scene.holder("distributor")
    second = scene.rng.choice(scene.cluster.others(first))
    with scene.cluster.network.dropping(([first], [second]), ([second], [first])), scene.fault([first, second]):
        scene.outlast(first, second)


def restart_while_cut_off(scene):
    """The node has only its disk to go by, and the epoch on that grows old."""
    node = scene.any_holder()
    with cut_node(scene, node, None), scene.fault([node], minority=[node], under_three=[node]):
        node.kill()
        node.start()
        scene.outlast(node)
        scene.expect("it listens", lambda: status_of(node.url, "/healthz") == 200)
        scene.outlast(node)


def crash_loop(scene):
    """Each kill falls on another step of the node's start, or of its catching up."""
    node = scene.any_holder()
    with scene.fault([node]):
        for _ in range(4):
            node.kill()
            node.start()
            time.sleep(scene.rng.uniform(1, 10))


def kill_successors(scene):
    """Three distributors in a row, each as soon as it is elected."""
    killed = []
    with scene.fault(scene.cluster.nodes):
        for _ in range(3):
            node = scene.expect("another is elected", lambda: (n := scene.cluster.distributor()) not in killed and n)
            time.sleep(scene.rng.uniform(0, 4))
            node.signal(signal.SIGKILL, "distributor")
            killed.append(node)


def only_two_left(scene):
    dead = scene.any_nodes(len(scene.cluster.nodes) - 2)
    kill_together(dead)
    with scene.fault(scene.cluster.nodes, under_three=scene.cluster.others(*dead)):
        time.sleep(8)
    for node in dead:
        node.start()


def only_two_bookies(scene):
    """ZooKeeper is well, so only the count of copies can refuse a write."""
    with contextlib.ExitStack() as paused:
        for node in scene.any_nodes(len(scene.cluster.nodes) - 2):
            paused.enter_context(pause_role(scene, node, "bookie"))
        with scene.fault(scene.cluster.nodes, under_three=scene.cluster.nodes):
            time.sleep(10)


def kill_all(scene):
    nodes = scene.cluster.nodes
    moment = await_moment(scene, scene.rng.choice(list(MOMENTS)))
    kill_together(nodes)
    with scene.fault(nodes, moment=moment):
        time.sleep(1)
    for node in nodes:
        node.start()


def kill_together(nodes):
    for node in nodes:
        node.signal(signal.SIGKILL)
    for node in nodes:
        node.kill()
