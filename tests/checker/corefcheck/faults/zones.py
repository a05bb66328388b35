"""All nodes of one zone fail together. With nine nodes that is three, which only the spreading of copies survives."""

from .outages import kill_together


def lose_zone(injector):
    """Disks and all. New machines take their addresses once the others have carried on."""
    nodes = _a_zone(injector)
    kill_together(nodes)
    with injector.fault(nodes):
        for node in nodes:
            node.wipe()
        injector.await_progress_without(*nodes)
    for node in nodes:
        node.start()


def cut_zone(injector):
    nodes = _a_zone(injector)
    others = injector.cluster.others(*nodes)
    with injector.cluster.network.dropping((nodes, others), (others, nodes)), injector.fault(nodes, minority=nodes):
        injector.await_progress_without(*nodes)


def _a_zone(injector):
    """Once the status says that any one may be lost."""
    injector.expect_copies()
    injector.expect("the status has no warning", lambda: injector.cluster.status().get("warnings") == [])
    zone = injector.any_leader_or_node().zone
    return [node for node in injector.cluster.nodes if node.zone == zone]
