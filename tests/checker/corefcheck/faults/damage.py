"""Damage to any file of one node, followed by the restarts and the election that make it matter."""

import collections
import contextlib
import re
import signal
import time

from .outages import kill_together

SCRATCH = ("logs", "pids", "tmp")
"""Each of these folders counts as one kind of file, since they have so many."""


def damaged_files(injector, count):
    """Each is of another kind. The node may be running, or killed, or stopped in good order."""
    cluster, rng = injector.cluster, injector.rng
    injector.expect_copies()
    node = injector.node_with(rng.choice(["zookeeper-leader", "voter", "node"]))
    state = rng.choice(["running", "killed", "killed", "stopped"])
    restart_all = rng.random() < 0.4
    if state == "stopped":
        node.signal(signal.SIGTERM, "supervisor")
        injector.expect("a node stops on SIGTERM", node.is_gone)
    if state != "running":
        node.kill()
    cluster.damaged = True
    kinds = _by_kind(node)
    done = [_damage(rng, node, rng.choice(kinds[kind])) for kind in _draw(rng, sorted(kinds), count)]
    with injector.fault(cluster.nodes, what=f"{node.name}, {state}: {'; '.join(done)}", files=len(done)):
        time.sleep(5 if state == "running" else 0)
        restarted = cluster.nodes if restart_all else [node]
        kill_together(restarted)
        for each in restarted:
            each.start()
        if not restart_all:
            # The election comes before the node has caught up, or after.
            time.sleep(rng.choice([0, 3, 6, 12]))
            injector.node_with("zookeeper-leader").signal(signal.SIGKILL, "voter")
    injector.recover()
    injector.expect_copies()


def _by_kind(node):
    """So that a node's one small file is hit as often as its thousands of segments."""
    kinds = collections.defaultdict(list)
    for file in sorted(node.files()):
        name = file.relative_to(node.folder)
        with contextlib.suppress(OSError):
            if file.is_file() and not file.is_symlink() and file.stat().st_size:
                numberless = re.sub(r"\b[0-9a-f]*\d[0-9a-f]*\b|\b[a-f]\b", "N", str(name))
                kinds[name.parts[0] if name.parts[0] in SCRATCH else numberless].append(file)
    return kinds


def _draw(rng, kinds, count):
    """The voter, the bookie, its indexes and the rest are hit equally often, however many kinds of file each has."""
    drawn = []
    for _ in range(count):
        owners = collections.defaultdict(list)
        for kind in kinds:
            if kind not in drawn:
                owners[re.match(r"voter/|bookie/ledgers/current/\w+/|bookie/|", kind)[0][:8]].append(kind)
        drawn.append(rng.choice(rng.choice(list(owners.values()))))
    return drawn


def _damage(rng, node, file):
    """Says what it did. Zeros at a file's end are room to grow, where damage would mean nothing."""
    name, how = file.relative_to(node.folder), rng.choice(["flip", "flip", "truncate", "delete"])
    try:
        if how == "delete":
            file.unlink()
            return f"{name} deleted"
        with open(file, "r+b") as opened:
            content = opened.read()
            at = rng.randrange(len(content.rstrip(b"\0")) or len(content) or 1)
            if how == "truncate" or not content:
                opened.truncate(at)
                return f"{name} cut at {at}"
            opened.seek(at)
            opened.write(bytes([content[at] ^ 1 << (bit := rng.randrange(8))]))
            return f"{name} bit {bit} of byte {at}"
    except FileNotFoundError:
        return f"{name} was gone"
