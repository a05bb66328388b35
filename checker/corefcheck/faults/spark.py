"""Spark's masters, workers, executors and driver. `outages.py` strikes each alone; these need several."""

import contextlib
import signal
import time

from .moments import MOMENTS, await_moment
from .outages import kill_role, pause_role

LONG_PAUSE = 38
"""Seconds. A pause of all masters for this long once left the next one in recovery for good."""


def master_and_distributor(scene, harm):
    """Epochs need no master until the next driver asks for executors, so only this shows that another takes over."""
    master, distributor = scene.holder("master"), scene.holder("distributor")
    moment = await_moment(scene, scene.rng.choice(list(MOMENTS)))
    with harm(scene, master, "master"), scene.fault([master, distributor], moment=moment):
        time.sleep(scene.rng.uniform(0, 3))
        distributor.signal(signal.SIGKILL, "distributor")
        scene.outlast(master, distributor)


def kill_every(scene, role):
    scene.holder("master")
    moment = await_moment(scene, "mid-round")
    killed = [node for node in scene.cluster.nodes if node.signal(signal.SIGKILL, role)]
    scene.record.probe("checker", killed, f"some node runs a {role}")
    with scene.fault([], moment=moment, what=f"{len(killed)} killed"):
        scene.outlast()


def pause_every_master(scene, seconds=(15, 30)):
    """An executor dies meanwhile, and nobody can replace it until they wake."""
    scene.holder("master")
    masters = [node for node in scene.cluster.nodes if "master" in node.roles()]
    with contextlib.ExitStack() as harms:
        harms.enter_context(kill_role(scene, scene.holder("node"), "executor"))
        for node in masters:
            harms.enter_context(pause_role(scene, node, "master"))
        with scene.fault([]):
            time.sleep(scene.rng.uniform(*seconds))


def pause_every_master_and_kill_distributor(scene):
    """The masters wake with lost sessions, and with an application whose driver is gone."""
    scene.holder("master")
    distributor = scene.holder("distributor")
    with contextlib.ExitStack() as harms:
        for node in [node for node in scene.cluster.nodes if "master" in node.roles()]:
            harms.enter_context(pause_role(scene, node, "master"))
        with scene.fault([]):
            before = scene.rng.uniform(0, 30)
            time.sleep(before)
            distributor.signal(signal.SIGKILL, "distributor")
            time.sleep(LONG_PAUSE - before)


def paused_driver(scene):
    """Its executors must end while it is still paused, or they would hold the cores for good."""
    driver = scene.holder("distributor")
    scene.expect("every node has an executor", lambda: all(_executors(scene).values()))
    before = set(_executors(scene).values())
    moment = await_moment(scene, "mid-round")
    with pause_role(scene, driver, "distributor"), scene.fault([driver], moment=moment, roles=["distributor"]):
        scene.expect("a paused driver loses its executors", lambda: not before & set(_executors(scene).values()))
        scene.outlast(driver)


def _executors(scene):
    return {node: node.roles().get("executor") for node in scene.cluster.nodes}
