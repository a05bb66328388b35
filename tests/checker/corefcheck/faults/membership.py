"""A node is lost while the set of voters is being formed or changed."""

import time

from .outages import CUTS, kill_node, pause_node


def lose_founder(injector):
    """As soon as all nodes serve, with no wait for the full margin."""
    _lose(injector, injector.any_leader_or_node())


def grow_from_three(injector):
    """The three were the only voters. One is lost once the others serve, while those get their votes."""
    cluster = injector.cluster
    founders = list(cluster.nodes)
    _add(injector, cluster.size - len(founders))
    _lose(injector, injector.rng.choice([injector.node_with("zookeeper-leader"), *founders]))


def add_and_lose(injector):
    """Any node is lost while shards move to a new one. That then goes for good, undrained."""
    cluster = injector.cluster
    (added,) = _add(injector, 1)
    _lose(injector, injector.rng.choice([added, injector.any_leader_or_node(), injector.any_leader_or_node()]))
    injector.recover()
    injector.expect_copies()
    injector.workload.remove_node(added.url)
    cluster.remove(added)
    with injector.fault([added], what="removed"):
        injector.expect_copies()


def lose_voter_while_one_joins(injector):
    """The second is lost at about the time when the vote of the first is given to a spare node."""
    injector.expect_copies()
    first = injector.node_with("voter")
    with kill_node(injector, first, None), injector.fault([first]):
        time.sleep(injector.rng.uniform(30, 42))
        voters = injector.expect("there are voters", injector.cluster.voters)
        second = injector.rng.choice([injector.node_with("zookeeper-leader"), *(v for v in voters if v is not first)])
        _lose(injector, second, first)


def _add(injector, count):
    added = [injector.cluster.add() for _ in range(count)]
    with injector.fault(added, what="added"):
        injector.expect("the new nodes are ready", injector.cluster.ready)
    for node in added:
        injector.workload.add_node(node.url)
    return added


def _lose(injector, node, *already_lost):
    failure = injector.rng.choice([kill_node, pause_node, *(CUTS if injector.cluster.network.can_cut else [])])
    with failure(injector, node, None), injector.fault([node, *already_lost], what=failure.__name__):
        injector.await_progress_without(node, *already_lost)
