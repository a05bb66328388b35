"""A cluster that an older version founded and filled is started with this one, while its clients go on."""

import signal
import time

from .outages import kill_together


def upgrade_under_kills(scene):
    cluster, workload = scene.cluster, scene.workload
    scene.expect_progress(cluster.nodes, epochs=6)
    # Only the version that wrote a snapshot can recompute its score.
    with workload.without_exports():
        kill_together(cluster.nodes)
        before = workload.readers.newest
        with scene.fault(cluster.nodes, what="upgraded"):
            cluster.upgrade()
            scene.record.add("upgrade", end=scene.record.now())
            _await_conversion(scene, 0)
        with scene.fault(cluster.nodes, what="distributor killed"):
            rebuilds = cluster.rebuilds()
            for node in cluster.nodes:
                node.signal(signal.SIGKILL, "distributor")
            _await_conversion(scene, rebuilds, published=before + 1)
        with scene.fault(cluster.nodes, what="all killed"):
            kill_together(cluster.nodes)
            for node in cluster.nodes:
                node.start()
            scene.expect_progress(cluster.nodes)
        workload.coref = cluster.coref
    workload.read_changes_since(scene.rng, before)


def _await_conversion(scene, rebuilds, published=float("inf")):
    """Returns a little after an attempt at it has begun, or once it is surely over."""
    scene.expect(
        "the conversion begins",
        lambda: scene.cluster.rebuilds() > rebuilds or scene.workload.readers.newest > published,
    )
    time.sleep(scene.rng.uniform(0, 2))
