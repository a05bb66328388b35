"""Every copy of some ledgers is lost. Segment files are told apart as docs/storage-format.md describes them."""

import contextlib
import shutil
import signal
import struct
import time
from pathlib import Path

from . import outages

SEGMENT = b"corefseg"
RECORD = "mentions"
DERIVED = ["entities", "profiles", "model"]
"""What a blob begins with: the first table of a segment of each derived family, or a model."""
MAX_REMOVALS = 4


def derived_lost(scene):
    """They are made again with no operator, even if the distributor dies meanwhile."""
    cluster = scene.cluster
    scene.expect_copies()
    kinds = scene.rng.sample(DERIVED, scene.rng.randint(1, len(DERIVED)))
    shards = scene.rng.sample(range(cluster.shards), scene.rng.choice([1, cluster.shards]))
    rebuilds, before = cluster.rebuilds(), scene.workload.readers.newest
    with scene.fault(cluster.nodes, what=f"{kinds} of {len(shards)} shards"):
        take_away(scene, kinds, shards, Path.unlink, lambda: cluster.rebuilds() > rebuilds)
        scene.expect("the derived data is made again", lambda: cluster.rebuilds() > rebuilds)
        if scene.rng.random() < 0.5:
            scene.holder("distributor").signal(signal.SIGKILL, "distributor")
        scene.expect_progress(cluster.nodes)
    scene.workload.read_changes_since(scene.rng, before)
    scene.expect("nothing is listed as lost", lambda: not lost(scene)["ledgers"], "status")
    scene.expect_copies()


def record_away(scene):
    """The status says what is lost, and nothing is given up unasked: when one copy returns, all goes on."""
    cluster, aside = scene.cluster, scene.cluster.folder / "disks" / "aside"
    scene.expect_copies()
    aside.mkdir()
    with scene.fault(cluster.nodes):
        shard = scene.rng.randrange(cluster.shards)
        files = take_away(
            scene, [RECORD], [shard], lambda file: shutil.move(file, aside / file.name), lambda: _lists_record(scene)
        )
        expect_record_lost(scene)
        time.sleep(scene.rng.uniform(0, 10))
    with all_stopped(scene):
        for name, file in {file.name: file for file in files}.items():
            shutil.move(aside / name, file)
    aside.rmdir()
    scene.recover()
    scene.expect("nothing is listed as lost", lambda: not lost(scene)["ledgers"], "status")
    scene.expect_copies()


def expect_record_lost(scene):
    scene.expect("the status lists the lost record", lambda: _lists_record(scene), "status")
    scene.expect(
        "the status has no full margin", lambda: not scene.cluster.has_all_copies(scene.cluster.nodes), "status"
    )


def _lists_record(scene):
    now = lost(scene)
    return now["needs_salvage"] and any(ledger["kind"] == "record" for ledger in now["ledgers"])


def lost(scene):
    return scene.read("/v1/salvage")["lost"]


def take_away(scene, kinds, shards, remove, noticed):
    """Removes every copy of those blobs while the nodes are stopped, and returns the files.

    A bookie replays its journal when it starts, which brings back the small blobs of the last seconds. If one is the
    merge of all the others, nothing is lost. So if some came back and epochs go on, this strikes again.
    """
    removed, readers = [], scene.workload.readers
    for _ in range(MAX_REMOVALS):
        with all_stopped(scene):
            files = blobs(scene, kinds, shards)
            for file in files:
                remove(file)
        removed += files
        # One epoch may have been published that no client has seen yet.
        later = readers.newest + 3
        scene.expect("every bookie is up", lambda: all(node.ports_of("bookie") for node in scene.cluster.nodes))
        if not (back := sorted({file.name for file in files if file.exists()})):
            break
        scene.expect("the loss is noticed, or epochs go on", lambda later=later: noticed() or readers.newest >= later)
        if noticed():
            break
        scene.say(f"nothing was lost: the journals brought back {back}")
    return removed


@contextlib.contextmanager
def all_stopped(scene):
    """In good order, and without the copies that nodes have fetched."""
    nodes = scene.cluster.nodes
    for node in nodes:
        node.signal(signal.SIGTERM, "supervisor")
    scene.expect("all nodes stop", lambda: all(node.is_gone() for node in nodes))
    outages.kill_together(nodes)
    for node in nodes:
        shutil.rmtree(node.folder / "segments", ignore_errors=True)
    yield
    for node in nodes:
        node.start()


def blobs(scene, kinds, shards):
    """Every copy of those blobs, in the order of their names."""
    files = [file for node in scene.cluster.nodes for file in node.folder.glob("bookie/blobs/*") if file.name.isdigit()]
    names = set()
    for file in files:
        kind, first_key = describe(file.read_bytes())
        if kind in kinds and (first_key is None or first_key * scene.cluster.shards >> 63 in shards):
            names.add(file.name)
    scene.record.probe("checker", names, f"there are blobs of {kinds}")
    return sorted((file for file in files if file.name in names), key=lambda file: file.name)


def describe(blob):
    """The name of a segment's first table, and its first key. A blob that was being written has neither."""
    if not blob.startswith(SEGMENT):
        return "model" if blob.startswith(b"CMDL") else None, None
    with contextlib.suppress(IndexError, StopIteration, UnicodeDecodeError, struct.error):
        (length,) = struct.unpack("<I", blob[-8:-4])
        fields = iter(blob[-length:-8])  # The contents, without their first eight bytes.
        _count, _table = _varint(fields), _varint(fields)
        name, _kind = _string(fields), _string(fields)
        return name, _varint(fields)
    return None, None


def _string(fields):
    return bytes([next(fields) for _ in range(_varint(fields))]).decode()


def _varint(fields):
    value, shift = 0, 0
    while (byte := next(fields)) >= 128:
        value, shift = value | (byte & 127) << shift, shift + 7
    return value | byte << shift
