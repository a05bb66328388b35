"""A node is lost while the set of voters is being formed or changed."""

import time

from .outages import CUTS, kill_node, pause_node


def lose_founder(scene):
    """As soon as all nodes serve, with no wait for the full margin."""
    _lose(scene, scene.any_holder())


def grow_from_three(scene):
    """The three were the only voters. One is lost once the others serve, while those get their votes."""
    cluster = scene.cluster
    founders = list(cluster.nodes)
    _add(scene, cluster.size - len(founders))
    _lose(scene, scene.rng.choice([scene.holder("zookeeper-leader"), *founders]))


def add_and_lose(scene):
    """Any node is lost while shards move to a new one. That then goes for good, undrained."""
    cluster = scene.cluster
    (added,) = _add(scene, 1)
    _lose(scene, scene.rng.choice([added, scene.any_holder(), scene.any_holder()]))
    scene.recover()
    scene.expect_copies()
    scene.workload.remove_node(added.url)
    cluster.remove(added)
    with scene.fault([added], what="removed"):
        scene.expect_copies()


def lose_voter_while_one_joins(scene):
    """The second is lost at about the time when the vote of the first is given to a spare node."""
    scene.expect_copies()
    first = scene.holder("voter")
    with kill_node(scene, first, None), scene.fault([first]):
        time.sleep(scene.rng.uniform(30, 42))
        voters = scene.expect("there are voters", scene.cluster.voters)
        second = scene.rng.choice([scene.holder("zookeeper-leader"), *(v for v in voters if v is not first)])
        _lose(scene, second, first)


def _add(scene, count):
    added = [scene.cluster.add() for _ in range(count)]
    with scene.fault(added, what="added"):
        scene.expect("the new nodes are ready", scene.cluster.ready)
    for node in added:
        scene.workload.add_node(node.url)
    return added


def _lose(scene, node, *already_lost):
    harm = scene.rng.choice([kill_node, pause_node, *(CUTS if scene.cluster.network.can_cut else [])])
    with harm(scene, node, None), scene.fault([node, *already_lost], what=harm.__name__):
        scene.outlast(node, *already_lost)
