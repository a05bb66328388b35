"""An epoch that is being exported outlasts the retention, whoever distributes meanwhile."""

from ..clients.exports import export_and_verify
from .injector import Injector
from .outages import kill_node

HOLD_EVERY = 3
"""Seconds, as in `coref export`."""


def export_outlasts_retention(injector: Injector) -> None:
    """A program pauses between its streams until later epochs are retired, and the distributor's node is killed."""
    cluster, workload, rng = injector.cluster, injector.workload, injector.rng
    api, readers, probe = workload.api, workload.readers, injector.record.probe
    node = injector.node_with("distributor")
    urls = [other.url for other in cluster.others(node)]
    epoch = injector.read("/v1/snapshots/latest")["epoch"]
    injector.expect("the epoch is streamed", lambda: readers.stream(rng, "assignments", epoch))
    statuses = set()

    def hold() -> None:
        held = api.call(rng.choice(urls), "snapshot", f"/v1/snapshots/{epoch}?hold=true", pinned=epoch)
        statuses.add(held["status"])

    def is_retired(later: int) -> bool:
        return readers.snapshot(rng.choice(urls), later)["status"] == 410

    with injector.repeating(hold, HOLD_EVERY):
        injector.expect_progress(cluster.nodes)
        with kill_node(injector, node, None), injector.fault([node], what=f"while epoch {epoch} is held"):
            injector.await_progress_without(node)
        injector.expect("the epoch after the held one is retired", lambda: is_retired(epoch + 1), "retention")
    probe("retention", 200 in statuses and 410 not in statuses, f"the held epoch {epoch} is kept: {statuses}")
    # Before the export, whose verification can take longer than the retention, and holds nothing.
    injector.expect("it is streamed again", lambda: readers.stream(rng, "assignments", epoch), "retention")
    injector.expect(
        "the held epoch is exported",
        lambda: export_and_verify(api, workload.coref, urls, epoch, workload.erasers.ids),
        "retention",
    )
