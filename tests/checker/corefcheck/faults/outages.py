"""Roles and nodes that are killed, paused or cut off. No disk is damaged."""

import contextlib
import signal
import time

from ..clients.api import status_of
from .timing import MOMENTS, await_moment

PROCESS_OF = {"zookeeper-leader": "voter", "successor": "distributor", "node": None}
WORKER_PORT = 8
"""Counted from a node's first port."""


@contextlib.contextmanager
def kill_role(injector, node, role):
    """The node's supervisor starts a role again; the supervisor itself is for an operator to start."""
    process = PROCESS_OF.get(role, role)
    injector.expect(f"{node.name} runs its {role}", lambda: node.signal(signal.SIGKILL, process))
    yield
    if role == "supervisor":
        injector.expect("the children die with their supervisor", node.is_gone)
        node.kill()
        node.start()


@contextlib.contextmanager
def pause_role(injector, node, role):
    process = PROCESS_OF.get(role, role)
    injector.expect(f"{node.name} runs its {role}", lambda: node.signal(signal.SIGSTOP, process))
    try:
        yield
    finally:
        node.signal(signal.SIGCONT)


@contextlib.contextmanager
def block_role(injector, node, role):
    """The role's own ports hear nothing from other nodes, while the rest of its node is well.

    A distributor has no port, so its node loses the way to the others' workers instead.
    """
    if role == "distributor":
        others = injector.cluster.others(node)
        with injector.cluster.network.dropping(([node], others, {other.port + WORKER_PORT for other in others})):
            yield
        return
    process = PROCESS_OF.get(role, role)
    ports = injector.expect(f"the {role} listens", lambda: node.ports_of(process))
    with injector.cluster.network.dropping((injector.cluster.others(node), [node], ports)):
        yield


@contextlib.contextmanager
def kill_node(_injector, node, _role):
    node.kill()
    try:
        yield
    finally:
        node.start()


@contextlib.contextmanager
def stop_node(injector, node, _role):
    node.signal(signal.SIGTERM, "supervisor")
    yield
    injector.expect("a node stops on SIGTERM, and leaves no process", node.is_gone)
    node.start()


def pause_node(injector, node, _role):
    return pause_role(injector, node, "node")


def cut_node(injector, node, _role):
    others = injector.cluster.others(node)
    return injector.cluster.network.dropping(([node], others), (others, [node]))


def drop_inbound(injector, node, _role):
    return injector.cluster.network.dropping((injector.cluster.others(node), [node]))


def drop_outbound(injector, node, _role):
    return injector.cluster.network.dropping(([node], injector.cluster.others(node)))


CUTS = (cut_node, drop_inbound, drop_outbound)


def outage(injector, failure, role, moment=None):
    """One failure to one node with the role. Mostly it ends only after the cluster has moved on."""
    node = injector.node_with(role)
    leading = injector.leading_roles(node)
    length = injector.rng.choices(["brief", "usual", "long"], [0 if moment else 15, 70, 15])[0]
    brief = length == "brief"
    # A usual one outlasts the node's ZooKeeper sessions, however fast the others move on. A long one ends at about
    # the time when the node is given up for lost, or after.
    seconds = injector.rng.uniform(*{"brief": (0.5, 6), "usual": (10, 12), "long": (30, 45)}[length])
    notes = {"roles": leading, "moment": await_moment(injector, moment or injector.rng.choice(["any", *MOMENTS]))}
    if failure in CUTS:
        notes.update(minority=[node], under_three=[node])
    if failure in (kill_node, stop_node, pause_node, *CUTS):
        notes.update(one_node_lost=not brief and len(injector.cluster.nodes) > 3)
    if failure in (kill_node, pause_node, *CUTS) and len(injector.cluster.nodes) == 3:
        notes.update(under_three=injector.cluster.nodes)
    on_a_role = failure in (pause_role, block_role) and role not in ("bookie", "voter", "zookeeper-leader")
    their_disks_serve = (on_a_role or failure is kill_role) and role != "supervisor"
    with failure(injector, node, role), injector.fault([node], **notes):
        time.sleep(seconds)
        if not brief:
            injector.await_progress_without(node, their_disks_serve=their_disks_serve)


def two_at_once(injector):
    failures = [kill_node, pause_node, kill_role, pause_role, *(CUTS if injector.cluster.network.can_cut else [])]
    roles = [
        injector.rng.choice(["distributor", "zookeeper-leader"]),
        injector.rng.choice(["bookie", "server", "executor"]),
    ]
    first = injector.node_with(roles[0])
    second = injector.rng.choice(injector.cluster.others(first))
    chosen = injector.rng.choices(failures, k=2)
    what = [f"{failure.__name__} {role}" for failure, role in zip(chosen, roles)]
    moment = await_moment(injector, injector.rng.choice(list(MOMENTS)))
    with chosen[0](injector, first, roles[0]), chosen[1](injector, second, roles[1]):
        with injector.fault([first, second], moment=moment, what=what):
            injector.await_progress_without(first, second)


def split(injector):
    """The distributor and ZooKeeper's leader end up on a side of two, which still hear each other."""
    leaders = [injector.node_with("distributor"), injector.node_with("zookeeper-leader"), *injector.any_nodes(2)]
    minority = list(dict.fromkeys(leaders))[: 2 if len(injector.cluster.nodes) > 4 else 1]
    majority = injector.cluster.others(*minority)
    with injector.cluster.network.dropping((minority, majority), (majority, minority)):
        with injector.fault(minority, minority=minority, under_three=minority):
            injector.await_progress_without(*minority)


def broken_link(injector):
    """The distributor's node and one other do not hear each other. Both hear all the rest."""
    first = injector.node_with("distributor")
    second = injector.rng.choice(injector.cluster.others(first))
    with injector.cluster.network.dropping(([first], [second]), ([second], [first])), injector.fault([first, second]):
        injector.await_progress_without(first, second)


def restart_while_cut_off(injector):
    """The node has only its disk to go by, and the epoch on that grows old."""
    node = injector.any_leader_or_node()
    with cut_node(injector, node, None), injector.fault([node], minority=[node], under_three=[node]):
        node.kill()
        node.start()
        injector.await_progress_without(node)
        injector.expect("it listens", lambda: status_of(node.url, "/healthz") == 200)
        injector.await_progress_without(node)


def crash_loop(injector):
    """Each kill falls on another step of the node's start, or of its catching up."""
    node = injector.any_leader_or_node()
    with injector.fault([node]):
        for _ in range(4):
            node.kill()
            node.start()
            time.sleep(injector.rng.uniform(1, 10))


def kill_successors(injector):
    """Three distributors in a row, each as soon as it is elected."""
    killed = []
    with injector.fault(injector.cluster.nodes):
        for _ in range(3):
            node = injector.expect(
                "another is elected", lambda: (n := injector.cluster.distributor()) not in killed and n
            )
            time.sleep(injector.rng.uniform(0, 4))
            node.signal(signal.SIGKILL, "distributor")
            killed.append(node)


def only_two_left(injector):
    dead = injector.any_nodes(len(injector.cluster.nodes) - 2)
    kill_together(dead)
    with injector.fault(injector.cluster.nodes, under_three=injector.cluster.others(*dead)):
        time.sleep(8)
    for node in dead:
        node.start()


def only_two_bookies(injector):
    """ZooKeeper is well, so only the count of copies can refuse a write."""
    with contextlib.ExitStack() as paused:
        for node in injector.any_nodes(len(injector.cluster.nodes) - 2):
            paused.enter_context(pause_role(injector, node, "bookie"))
        with injector.fault(injector.cluster.nodes, under_three=injector.cluster.nodes, voters_are_well=True):
            time.sleep(10)


def kill_all(injector):
    nodes = injector.cluster.nodes
    moment = await_moment(injector, injector.rng.choice(list(MOMENTS)))
    kill_together(nodes)
    with injector.fault(nodes, moment=moment):
        time.sleep(1)
    for node in nodes:
        node.start()


def kill_together(nodes):
    for node in nodes:
        node.signal(signal.SIGKILL)
    for node in nodes:
        node.kill()
