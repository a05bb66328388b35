"""Spark's masters, workers, executors and driver. `outages.py` fails each alone; these need several."""

import contextlib
import signal
import time

from ..waiting import wait_for
from .outages import kill_role, pause_role
from .timing import MOMENTS, await_moment

LONG_PAUSE = 38
"""Seconds. A pause of all masters for this long once left the next one in recovery for good."""


def master_and_distributor(injector, failure):
    """Epochs need no master until the next driver asks for executors, so only this shows that another takes over."""
    master, distributor = injector.node_with("master"), injector.node_with("distributor")
    moment = await_moment(injector, injector.rng.choice(list(MOMENTS)))
    with failure(injector, master, "master"), injector.fault([master, distributor], moment=moment):
        time.sleep(injector.rng.uniform(0, 3))
        distributor.signal(signal.SIGKILL, "distributor")
        injector.await_progress_without(master, distributor)


def kill_every(injector, role):
    injector.node_with("master")
    moment = await_moment(injector, "mid-round")
    killed = [node for node in injector.cluster.nodes if node.signal(signal.SIGKILL, role)]
    injector.record.probe("checker", killed, f"some node runs a {role}")
    with injector.fault([], moment=moment, what=f"{len(killed)} killed"):
        injector.await_progress_without()


def pause_every_master(injector, seconds=(15, 30)):
    """An executor dies meanwhile, and nobody can replace it until they wake."""
    injector.node_with("master")
    masters = [node for node in injector.cluster.nodes if "master" in node.roles()]
    with contextlib.ExitStack() as failures:
        failures.enter_context(kill_role(injector, injector.node_with("node"), "executor"))
        for node in masters:
            failures.enter_context(pause_role(injector, node, "master"))
        with injector.fault([]):
            time.sleep(injector.rng.uniform(*seconds))


def pause_every_master_and_kill_distributor(injector):
    """The masters wake with lost sessions, and with an application whose driver is gone."""
    injector.node_with("master")
    distributor = injector.node_with("distributor")
    with contextlib.ExitStack() as failures:
        for node in [node for node in injector.cluster.nodes if "master" in node.roles()]:
            failures.enter_context(pause_role(injector, node, "master"))
        with injector.fault([]):
            before = injector.rng.uniform(0, 30)
            time.sleep(before)
            distributor.signal(signal.SIGKILL, "distributor")
            time.sleep(LONG_PAUSE - before)


def no_master_while_writes_fail(injector):
    """Spark wants to replace the executors whose writes failed, and that request is lost."""
    nodes = injector.cluster.nodes
    with contextlib.ExitStack() as failures:
        for node in injector.any_nodes(len(nodes) - 2):
            failures.enter_context(pause_role(injector, node, "bookie"))
        with injector.fault(nodes, under_three=nodes, voters_are_well=True):
            for _ in range(30):
                for node in nodes:
                    node.signal(signal.SIGKILL, "master")
                time.sleep(1)
    injector.expect_progress(nodes, epochs=4)


def deposed_master_wakes(injector):
    """It wakes just after a new driver has registered with its successor. Then the executors are replaced."""
    cluster = injector.cluster
    master, distributor = injector.node_with("master"), injector.node_with("distributor")

    def registrations():
        return sum(node.log("master").count("Registered app") for node in cluster.others(master))

    with pause_role(injector, master, "master"), injector.fault([master, distributor]):
        before = registrations()
        distributor.signal(signal.SIGKILL, "distributor")
        wait_for(lambda: registrations() > before, 120, every=0.1)
        time.sleep(injector.rng.uniform(0.5, 5))
    time.sleep(8)
    injector.expect_progress(cluster.nodes, epochs=1)
    kill_every(injector, "executor")


def paused_driver(injector):
    """Its executors must end while it is still paused, or they would hold the cores for good."""
    driver = injector.node_with("distributor")
    injector.expect("every node has an executor", lambda: all(_executors(injector).values()))
    before = set(_executors(injector).values())
    moment = await_moment(injector, "mid-round")
    with pause_role(injector, driver, "distributor"), injector.fault([driver], moment=moment, roles=["distributor"]):
        injector.expect("a paused driver loses its executors", lambda: not before & set(_executors(injector).values()))
        injector.await_progress_without(driver)


def _executors(injector):
    return {node: node.roles().get("executor") for node in injector.cluster.nodes}
