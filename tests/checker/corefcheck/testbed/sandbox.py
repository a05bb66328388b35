"""Namespaces of the run's own: its traffic cannot leave them, and its mounts and processes end with it."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

INSIDE = "COREF_CHECK_SANDBOX"
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]


def sh(*command, stdin=None):
    done = subprocess.run([str(word) for word in command], input=stdin, capture_output=True, text=True)
    if done.returncode != 0:
        raise RuntimeError(f"{' '.join(map(str, command))}: {done.stderr.strip()}")
    return done.stdout


def works(*command):
    return bool(shutil.which(command[0])) and subprocess.run(command, capture_output=True).returncode == 0


def enter():
    """Starts this program anew inside namespaces. Returns whether it is inside."""
    if INSIDE in os.environ:
        # Process ids repeat between sandboxes, and JVMs name files after them.
        for private in ("/run/netns", "/tmp/hsperfdata_root"):
            Path(private).mkdir(exist_ok=True)
            sh("mount", "-t", "tmpfs", "-o", "mode=755", "private", private)
        return True
    if os.geteuid() != 0 or not works(
        *UNSHARE, "sh", "-c", "ip link add name lab type bridge && nft add table bridge lab"
    ):
        return False
    os.environ[INSIDE] = "1"
    sys.stdout.flush()
    # The shell stays as process 1, and reaps the children of killed nodes.
    os.execvp(UNSHARE[0], [*UNSHARE, "bash", "-c", '"$@"; exit $?', "init", sys.executable, *sys.argv])
