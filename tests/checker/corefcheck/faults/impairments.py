"""A node answers, but its link is slow or its disk hangs. The others have to leave it behind, and name it."""

import contextlib
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator

from ..testbed.node import Node
from ..waiting import wait_for
from .injector import Injector
from .succession import await_mid_day, send_day

DELAY_MILLIS, JITTER_MILLIS, LOSS_PERCENT = 150, 50, 20
NOTICED_WITHIN = 20
"""Seconds. It is judged only where speed is: see --stall."""
HELD = 15
"""Seconds for which the fault goes on after that, so that the figures show what it still costs."""

Impairment = Callable[[Injector, Node], contextlib.AbstractContextManager[None]]


def delay(injector: Injector, node: Node) -> contextlib.AbstractContextManager[None]:
    return injector.cluster.network.delaying(node, DELAY_MILLIS, JITTER_MILLIS)


def loss(injector: Injector, node: Node) -> contextlib.AbstractContextManager[None]:
    others = injector.cluster.others(node)
    return injector.cluster.network.dropping(([node], others), (others, [node]), percent=LOSS_PERCENT)


def hung_disk(injector: Injector, node: Node) -> contextlib.AbstractContextManager[None]:
    injector.managed.add(node)
    return node.disk.frozen()


def impair(injector: Injector, impairment: Impairment, role: str) -> None:
    cluster = injector.cluster
    injector.expect("no node is named as impaired", lambda: not _named(injector, cluster.nodes))
    leaders = [injector.node_with("distributor"), injector.node_with("zookeeper-leader")]
    node = injector.rng.choice(cluster.others(*leaders)) if role == "node" else injector.node_with(role)
    others, roles = cluster.others(node), injector.leading_roles(node)

    def is_left_behind() -> bool:
        status = cluster.status(others)
        posts = [(status.get("distributor") or {}).get("leader")]
        if impairment is not hung_disk:  # ZooKeeper commits without its leader's disk.
            posts.append((status.get("storage") or {}).get("zookeeper_leader"))
        return all(posts) and not {node.name, node.address} & set(posts)

    with impairment(injector, node), injector.fault([node], roles=roles, one_node_lost=True):
        began = time.monotonic()
        injector.expect(f"the status names {node.name}", lambda: node in _named(injector, others), "status")
        named = time.monotonic() - began
        injector.expect(f"{node.name} holds no post", is_left_behind)
        took = time.monotonic() - began
        injector.log(f"{node.name} is named after {named:.1f} s, and holds no post after {took:.1f} s")
        if injector.workload.stall:
            injector.record.probe(
                "progress", took <= NOTICED_WITHIN, f"{node.name} is left behind in time: {took:.1f} s"
            )
        wrongly = wait_for(lambda: set(_named(injector, others)) - {node}, HELD)
        if injector.workload.stall:
            injector.record.probe("status", not wrongly, f"the status names no sound node: {wrongly}")
        injector.await_progress_without(node)
    injector.expect("the warning ends", lambda: not _named(injector, cluster.nodes), "status")


def starve_tasks(injector: Injector) -> None:
    """Its tasks yield to anything else on their core, while the worker goes on answering."""
    cluster = injector.cluster
    leader = injector.node_with("distributor")
    node = injector.rng.choice(cluster.others(leader))
    start = len(leader.log("distributor"))
    sent = send_day(injector, cluster.others(node))
    await_mid_day(injector, leader, start, after=0)
    with _sharing_one_core(node), injector.fault([node], moment="mid-day"):
        sent()
        injector.await_progress_without(node)


@contextlib.contextmanager
def _sharing_one_core(node: Node) -> Iterator[None]:
    core = max(os.sched_getaffinity(0))
    with node.on_one_core(), subprocess.Popen([sys.executable, "-c", "while True: pass"]) as rival:
        try:
            os.sched_setaffinity(rival.pid, {core})
            yield
        finally:
            rival.kill()


def _named(injector: Injector, among: list[Node]) -> list[Node]:
    warnings = [line for line in injector.cluster.status(among).get("warnings", []) if line.startswith("On [")]
    names = {name for line in warnings for name in line[len("On [") : line.index("]")].split(", ")}
    return [node for node in injector.cluster.nodes if node.name in names]
