"""What the cases on long rebuilds share: a cluster whose workers can be made so slow that a small rebuild takes
minutes.
"""

import contextlib
import signal
import time

from disks import cluster
from harness import generate, log, require, wait_for
from replicas import holders, sizes

RETENTION = 5
REBUILD_BEGINS = "going on without"


@contextlib.contextmanager
def cluster_with_slow_workers(folder, nodes, mentions):
    """It keeps two copies of the derived tables. Once it is loaded, its workers are restarted with -Xint."""
    options = folder / "worker-options"
    options.write_text("-XX:TieredStopAtLevel=1\n")
    settings = [
        "derived-copies=2",
        f"retention-seconds={RETENTION}",
        "idle-search=off",
        f"executor-java-options=-XX:VMOptionsFile={options}",
        "server-java-options=-XX:TieredStopAtLevel=1",
    ]
    sizes = ["--cores=1", "--memory=2500", f"--shards={2 * nodes}"]
    with cluster(folder, nodes, *sizes, *(f"--set={it}" for it in settings)) as service:
        service.ingest(generate(folder, mentions))
        service.await_full_margin(service.everyone())
        log("loaded")
        options.write_text("-Xint\n")
        for node in service.everyone():
            service.signal_child(node, "executor", signal.SIGKILL)
        time.sleep(8)
        back = wait_for(lambda: len(distributor(service).get("executors", [])) == nodes, 120)
        require(back, f"the workers did not return: {service.status()}")
        yield service


def distributor(service, node=0):
    return service.status(node).get("distributor") or {}


def logged(service, text):
    """The lines of all distributors' logs that have this text, oldest first."""
    logs = [service.disk(node) / "logs" / "distributor.log" for node in service.everyone()]
    lines = [line for file in logs if file.exists() for line in file.read_text(errors="replace").splitlines()]
    return sorted(line for line in lines if text in line)


def lose_a_derived_file(service):
    """Deletes both copies of the largest."""
    derived = {name: nodes for name, nodes in holders(service, service.everyone()).items() if len(nodes) == 2}
    largest = max(derived, key=lambda name: sizes(service, derived[name][0]).get(name, 0))
    for node in derived[largest]:
        (service.disk(node) / "bookie" / "blobs" / largest).unlink()
