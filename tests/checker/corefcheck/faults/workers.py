"""The workers, the distributor and its successor. `outages.py` fails each alone; these need several."""

import contextlib
import signal
import time

from ..waiting import wait_for
from .outages import kill_role, pause_role
from .timing import MOMENTS, await_moment

LONG_PAUSE = 38
"""Seconds. It outlasts every session, and a supervisor's wait for its worker."""


def successor_and_distributor(injector, failure):
    """Epochs need no successor until the distributor fails, so only this shows that a third candidate takes over."""
    successor, distributor = injector.node_with("successor"), injector.node_with("distributor")
    moment = await_moment(injector, injector.rng.choice(list(MOMENTS)))
    with failure(injector, successor, "successor"), injector.fault([successor, distributor], moment=moment):
        time.sleep(injector.rng.uniform(0, 3))
        distributor.signal(signal.SIGKILL, "distributor")
        injector.await_progress_without(successor, distributor)


def kill_every(injector, role):
    injector.node_with("distributor")
    moment = await_moment(injector, "mid-round")
    killed = [node for node in injector.cluster.nodes if node.signal(signal.SIGKILL, role)]
    injector.record.probe("checker", killed, f"some node runs a {role}")
    with injector.fault([], moment=moment, what=f"{len(killed)} killed"):
        injector.await_progress_without()


def pause_every_distributor(injector, seconds=(15, 30)):
    """A worker dies meanwhile, and nobody can move its shards until the candidates wake."""
    injector.node_with("distributor")
    candidates = [node for node in injector.cluster.nodes if "distributor" in node.roles()]
    with contextlib.ExitStack() as failures:
        failures.enter_context(kill_role(injector, injector.node_with("node"), "executor"))
        for node in candidates:
            failures.enter_context(pause_role(injector, node, "distributor"))
        with injector.fault([]):
            time.sleep(injector.rng.uniform(*seconds))


def pause_every_executor_and_kill_distributor(injector):
    """The workers hold an attempt whose distributor is gone, and its successor begins without any of them."""
    distributor = injector.node_with("distributor")
    with contextlib.ExitStack() as failures:
        for node in injector.cluster.nodes:
            failures.enter_context(pause_role(injector, node, "executor"))
        with injector.fault([]):
            before = injector.rng.uniform(0, 30)
            time.sleep(before)
            distributor.signal(signal.SIGKILL, "distributor")
            time.sleep(LONG_PAUSE - before)


def executors_die_while_writes_fail(injector):
    """One worker goes on to fail at its writes, and the others die again and again. All have to be taken back."""
    nodes, spared = injector.cluster.nodes, injector.node_with("node")
    with contextlib.ExitStack() as failures:
        for node in injector.any_nodes(len(nodes) - 2):
            failures.enter_context(pause_role(injector, node, "bookie"))
        with injector.fault(nodes, under_three=nodes, voters_are_well=True):
            for _ in range(30):
                for node in injector.cluster.others(spared):
                    node.signal(signal.SIGKILL, "executor")
                time.sleep(1)
    injector.expect_progress(nodes, epochs=4)
    _expect_every_worker(injector)


def deposed_distributor_wakes(injector):
    """It wakes just after its successor was elected, and both call the workers. Then those are replaced."""
    cluster, distributor = injector.cluster, injector.node_with("distributor")

    def elections():
        return sum(node.log("distributor").count("Elected as") for node in cluster.others(distributor))

    before = elections()
    with pause_role(injector, distributor, "distributor"), injector.fault([distributor]):
        wait_for(lambda: elections() > before, 120, every=0.1)
        time.sleep(injector.rng.uniform(0.5, 5))
    time.sleep(8)
    injector.expect_progress(cluster.nodes, epochs=1)
    kill_every(injector, "executor")


def paused_distributor_loses_workers(injector):
    """The same processes must work for its successor while it is still paused."""
    paused = injector.node_with("distributor")
    _expect_every_worker(injector)
    before = _workers(injector)
    moment = await_moment(injector, "mid-round")
    with pause_role(injector, paused, "distributor"), injector.fault([paused], moment=moment, roles=["distributor"]):
        injector.expect("another is elected", lambda: injector.cluster.distributor() not in (paused, None))
        _expect_every_worker(injector)
        injector.await_progress_without(paused)
    injector.record.probe("progress", _workers(injector) == before, "the workers outlive a distributor")


def _expect_every_worker(injector):
    def answering():
        return (injector.cluster.status().get("distributor") or {}).get("executors", [])

    injector.expect("every node's worker answers", lambda: len(answering()) == len(injector.cluster.nodes))


def _workers(injector):
    return {node: node.roles().get("executor") for node in injector.cluster.nodes}
