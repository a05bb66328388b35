"""A file system in memory for each node of a cluster, which can be made full. The case has to call `own_mounts`."""

import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from upkeep import leave_free


@contextlib.contextmanager
def own_disks(home: Path, nodes: int) -> Iterator[None]:
    with contextlib.ExitStack() as mounts:
        for disk in (home / f"node{node}" for node in range(nodes)):
            disk.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1600m,mode=700", "tmpfs", disk], check=True)
            mounts.callback(subprocess.run, ["umount", "-l", disk])
        yield


def fill(disk: Path) -> None:
    """Leaves less room than a node keeps in reserve."""
    leave_free(disk, 100)


def free(disk: Path) -> None:
    (disk / "ballast").unlink(missing_ok=True)
