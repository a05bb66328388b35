"""A cluster that an older version founded and filled is started with this one, while its clients go on."""

import signal
import string
import time
from functools import partial

from ..waiting import wait_for
from . import hard_input
from .outages import kill_together

GROUPS = 12
SIZES = (3, 2, 2)
FORGETTING = "ForgetIdsStage"


def upgrade_under_kills(injector):
    cluster, workload = injector.cluster, injector.workload
    injector.expect_progress(cluster.nodes, epochs=6)
    old_format = injector.read("/v1/status").get("format")
    # Only the version that wrote a snapshot can recompute its score.
    with workload.without_exports():
        kill_together(cluster.nodes)
        before = workload.readers.newest
        with injector.fault(cluster.nodes, what="upgraded"):
            cluster.upgrade()
            # The earlier version may have published one more epoch than any client has seen.
            injector.record.add("upgrade", end=injector.record.now(), epoch=before + 1)
            injector.expect(
                "the conversion begins, unless the format is the same",
                lambda: cluster.rebuilds() > 0 or cluster.status().get("format", "") == old_format,
            )
            time.sleep(injector.rng.uniform(0, 2))
        with injector.fault(cluster.nodes, what="distributor killed"):
            rebuilds = cluster.rebuilds()
            for node in cluster.nodes:
                node.signal(signal.SIGKILL, "distributor")
            _await_conversion(injector, rebuilds, published=before + 1)
        with injector.fault(cluster.nodes, what="all killed"):
            kill_together(cluster.nodes)
            for node in cluster.nodes:
                node.start()
            injector.expect_progress(cluster.nodes)
        workload.coref = cluster.coref
    workload.use_current_version()
    workload.read_changes_since(injector.rng, before)


def upgrade_killed_in_recount(injector):
    """Ids in use forget mentions that are elsewhere, and their histories are counted again. Each try of that fails."""
    cluster, workload = injector.cluster, injector.workload
    _leave_ids_with_smaller_parts(injector)
    with workload.without_exports():
        kill_together(cluster.nodes)
        before = workload.readers.newest
        for node in cluster.nodes:
            node.environment["COREF_STAGE_LOG"] = "debug"
        with injector.fault(cluster.nodes, what="upgraded"):
            cluster.upgrade()
            injector.record.add("upgrade", end=injector.record.now(), epoch=before + 1)
            _await_recount(injector).signal(signal.SIGKILL, "executor")
            for node in cluster.nodes:
                node.signal(signal.SIGKILL, "distributor")
            _await_recount(injector)
            kill_together(cluster.nodes)
            for node in cluster.nodes:
                node.start()
            _await_recount(injector).signal(signal.SIGKILL, "executor")
            injector.expect_progress(cluster.nodes)
        workload.coref = cluster.coref
    workload.use_current_version()
    workload.read_changes_since(injector.rng, before)


def _leave_ids_with_smaller_parts(injector):
    """An entity of three is joined to two of two, and both decisions are revoked."""
    rng, workload, url = injector.rng, injector.workload, injector.cluster.nodes[0].url

    def company(size):
        name = "".join(rng.choices(string.ascii_lowercase, k=14))
        body = {"type": "company", "name": name + " Ltd", "attrs": {"identifier": name, "email": f"{name}@example.com"}}
        return [{"id": workload.writers.new_id(), **body} for _ in range(size)]

    groups = [[company(size) for size in SIZES] for _ in range(GROUPS)]
    hard_input.resolve(injector, [mention for group in groups for part in group for mention in part], reused=False)
    made = []
    for other in range(1, len(SIZES)):
        for group in groups:
            for mention in group[other]:
                ruling = ["same", *sorted([group[0][0]["id"], mention["id"]])]
                decision = injector.expect("it is ruled", partial(workload.analysts.rule, rng, url, ruling))
                made.append((decision, ruling))
        hard_input.await_due_epoch(injector)
    with workload.without_writes():
        for decision, ruling in made:
            injector.expect("it is revoked", partial(workload.analysts.revoke, url, decision, ruling))
    hard_input.await_due_epoch(injector)


def _await_recount(injector):
    """A node whose worker has just had mentions forget an id."""
    time.sleep(1)
    known = {node: node.log("executor").count(FORGETTING) for node in injector.cluster.nodes}
    found = wait_for(
        lambda: [node for node, count in known.items() if node.log("executor").count(FORGETTING) > count],
        injector.timeout,
        every=0.002,
    )
    if not found:
        injector.give_up("the upgrade counts some id's history again", "checker")
    injector.log(f"{found[0].name} is about to count histories again")
    return found[0]


def _await_conversion(injector, rebuilds, published):
    """Returns a little after an attempt at it has begun, or once it is surely over."""
    injector.expect(
        "the conversion begins",
        lambda: injector.cluster.rebuilds() > rebuilds or injector.workload.readers.newest > published,
    )
    time.sleep(injector.rng.uniform(0, 2))
