"""What the cases on the replica store share."""

import collections
import contextlib
import subprocess
from collections.abc import Sequence

from disks import Nodes

QUICK_START = [f"--set={role}-java-options=-XX:TieredStopAtLevel=1" for role in ("server", "executor")]
SETTINGS = ["--set=idle-search=off", "--set=retention-seconds=5", *QUICK_START]


def sizes(service: Nodes, node: int) -> dict[str, int]:
    """The bytes of each file that the node holds."""
    found = {}
    for name in service.segment_files(node):
        with contextlib.suppress(FileNotFoundError):
            found[name] = (service.disk(node) / "bookie" / "blobs" / name).stat().st_size
    return found


def copies(service: Nodes, nodes: Sequence[int]) -> dict[int, int]:
    """For each number of copies on these nodes, how many files have it."""
    held = collections.Counter(name for node in nodes for name in service.segment_files(node))
    return dict(collections.Counter(held.values()))


def holders(service, nodes):
    found = collections.defaultdict(list)
    for node in nodes:
        for name in service.segment_files(node):
            found[name].append(node)
    return found


def epoch_of(name):
    return int(name) >> 34


def drain(service, node, via=None):
    command = [
        "./coref",
        "cluster",
        "drain",
        "--dir",
        service.disk(node if via is None else via),
        "--id",
        f"node{node}",
    ]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
