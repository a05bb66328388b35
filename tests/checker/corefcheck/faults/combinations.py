"""Several faults at once. There may be too many for progress meanwhile, but never too many for a right answer."""

import contextlib
import time

from ..waiting import wait_for
from . import outages, storage
from .timing import MOMENTS, await_moment

# The executor comes first: it ends by itself once the others have failed.
ROLES = ["executor", "supervisor", "successor", "distributor", "server", "bookie", "zookeeper-leader", "node"]


def several_at_once(injector):
    """Three or four failures, each to another role on another node. They begin and end at different times."""
    _inject(injector, _draw(injector, injector.rng.randint(3, 4), injector.cluster.nodes), [])


def stale_disk_among_outages(injector):
    """A node comes back with an old or an empty disk while two or three others are in trouble."""
    injector.expect_copies()
    node = injector.any_leader_or_node()
    copy = storage.copy_disk(injector, node) if injector.rng.random() < 0.7 else None
    injector.expect_progress(injector.cluster.nodes)
    failures = _draw(injector, injector.rng.randint(2, 3), injector.cluster.others(node))
    _inject(injector, failures, [node], lambda: _restart_from(node, copy))
    injector.recover()
    injector.expect_copies()


def power_loss_among_outages(injector):
    """Two nodes lose power while two others are in trouble."""
    nodes = injector.any_nodes(2)
    failures = _draw(injector, 2, injector.cluster.others(*nodes))
    _inject(injector, failures, nodes, lambda: storage.cycle_power(nodes))


def old_disks_and_a_late_voter(injector):
    """Two voters are down. Then all are. A minority returns with old disks, and those who know better are late."""
    cluster = injector.cluster
    injector.expect_copies()
    voters = injector.rng.sample(injector.expect("there are voters", cluster.voters), 5)
    down, copies = voters[:2], {node: storage.copy_disk(injector, node) for node in voters[2:4]}
    outages.kill_together(down)
    with injector.fault(down, what="two voters down"):
        if len(cluster.nodes) > len(voters):
            injector.expect_progress(cluster.others(*down))
        else:
            # With no spare node, the voters would shrink to three after --lost-after, of which only one may be stale.
            epoch = injector.workload.readers.newest
            wait_for(lambda: injector.workload.readers.newest >= epoch + 2, 24)
    outages.kill_together(cluster.nodes)
    late = cluster.others(*voters[:4])
    with injector.fault(cluster.nodes, what="two old disks"):
        for node, copy in copies.items():
            storage.restore_disk(node, copy)
        for node in voters[:4]:
            node.start()
        injector.expect("the voters listen", lambda: all(node.ports_of("voter") for node in copies))
        time.sleep(45)
        refusals = " ".join(cluster.refusal(node) for node in voters[:4])
        injector.record.probe(
            "status", voters[4].address in refusals, f"the status names the awaited voter: {refusals}"
        )
    for node in late:
        node.start()
    injector.recover()
    injector.expect_copies()


def _restart_from(node, copy):
    node.kill()
    storage.restore_disk(node, copy)
    node.start()


def _draw(injector, count, nodes):
    """(failure, node, role) for so many different nodes."""
    cuts = outages.CUTS if injector.cluster.network.can_cut else ()
    drawn = {}
    for role in injector.rng.sample(ROLES, len(ROLES)):
        free = [node for node in nodes if node not in drawn]
        leads = role in ("successor", "distributor", "zookeeper-leader")
        if len(drawn) < count and (node := injector.node_with(role) if leads else injector.rng.choice(free)) in free:
            failures = [outages.kill_node, outages.pause_node, *cuts]
            if role != "node":
                failures += [outages.kill_role, outages.pause_role] * 2
            drawn[node] = injector.rng.choice(failures), node, role
    return sorted(drawn.values(), key=lambda failure: ROLES.index(failure[2]))


def _inject(injector, failures, more_nodes, meanwhile=lambda: None):
    what = [f"{failure.__name__} {role} {node.name}" for failure, node, role in failures]
    moment = await_moment(injector, injector.rng.choice(list(MOMENTS)))
    healings = [contextlib.ExitStack() for _ in failures]
    try:
        for healing, (failure, node, role) in zip(healings, failures):
            healing.enter_context(failure(injector, node, role))
            time.sleep(injector.rng.choice([0, 0, 1, 4]))
        with injector.fault([*more_nodes, *(node for _, node, _ in failures)], moment=moment, what=what):
            meanwhile()
            time.sleep(injector.rng.uniform(8, 25))
    finally:
        for healing in injector.rng.sample(healings, len(healings)):
            healing.close()
            time.sleep(injector.rng.choice([0, 0, 2, 5]))
