"""Nodes that are neither well nor gone, and so may never be given up."""

import signal
import time

from .outages import cut_node, pause_node


def lossy_node(scene):
    node = scene.any_holder()
    others, percent = scene.cluster.others(node), scene.rng.choice([5, 20, 40])
    with scene.cluster.network.dropping(([node], others), (others, [node]), percent=percent):
        with scene.fault([node], what=f"{percent}%"):
            time.sleep(10)
            scene.outlast(node)


def flapping_node(scene):
    """Away and back, for about as long as the time-outs that decide whether it counts as away."""
    node = scene.any_holder()
    with scene.fault([node]):
        for _ in range(4):
            with scene.rng.choice([cut_node, pause_node])(scene, node, None):
                time.sleep(scene.rng.uniform(2, 12))
            time.sleep(scene.rng.uniform(0.2, 4))


def slow_node(scene):
    """It runs for a tenth of the time."""
    node = scene.any_holder()

    def stall():
        node.signal(signal.SIGSTOP)
        time.sleep(0.45)
        node.signal(signal.SIGCONT)

    with scene.again_and_again(stall, pause=0.05), scene.fault([node]):
        time.sleep(10)
        scene.outlast(node)
