"""Nodes that are neither well nor gone, and so may never be given up."""

import signal
import time

from .outages import cut_node, pause_node


def lossy_node(injector):
    node = injector.any_leader_or_node()
    others, percent = injector.cluster.others(node), injector.rng.choice([5, 20, 40])
    with injector.cluster.network.dropping(([node], others), (others, [node]), percent=percent):
        with injector.fault([node], what=f"{percent}%"):
            time.sleep(10)
            injector.await_progress_without(node)


def flapping_node(injector):
    """Away and back, for about as long as the time-outs that decide whether it counts as away."""
    node = injector.any_leader_or_node()
    with injector.fault([node]):
        for _ in range(4):
            with injector.rng.choice([cut_node, pause_node])(injector, node, None):
                time.sleep(injector.rng.uniform(2, 12))
            time.sleep(injector.rng.uniform(0.2, 4))


def slow_node(injector, role=None):
    """It runs for a tenth of the time."""
    node = injector.node_with(role) if role else injector.any_leader_or_node()

    def stall():
        node.signal(signal.SIGSTOP)
        time.sleep(0.45)
        node.signal(signal.SIGCONT)

    with injector.repeating(stall, pause=0.05), injector.fault([node]):
        time.sleep(10)
        injector.await_progress_without(node)
