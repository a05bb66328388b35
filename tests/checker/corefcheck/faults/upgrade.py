"""A cluster that an older version founded and filled is started with this one, while its clients go on."""

import signal
import time

from .outages import kill_together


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


def _await_conversion(injector, rebuilds, published):
    """Returns a little after an attempt at it has begun, or once it is surely over."""
    injector.expect(
        "the conversion begins",
        lambda: injector.cluster.rebuilds() > rebuilds or injector.workload.readers.newest > published,
    )
    time.sleep(injector.rng.uniform(0, 2))
