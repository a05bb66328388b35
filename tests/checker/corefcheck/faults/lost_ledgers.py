"""Every copy of some ledgers is lost. Segment files are told apart as docs/storage-format.md describes them."""

import contextlib
import shutil
import signal
import struct
import time
from pathlib import Path

from . import operations, outages

SEGMENT = b"corefseg"
RECORD = "mentions"
DERIVED = ["entities", "profiles", "model"]
"""What a blob begins with: the first table of a segment of each derived family, or a model."""
MAX_REMOVALS = 4


def derived_lost(injector):
    """They are made again with no operator, even if the distributor dies meanwhile."""
    cluster = injector.cluster
    injector.expect_copies()
    kinds = injector.rng.sample(DERIVED, injector.rng.randint(1, len(DERIVED)))
    shards = injector.rng.sample(range(cluster.shards), injector.rng.choice([1, cluster.shards]))
    rebuilds, before = cluster.rebuilds(), injector.workload.readers.newest
    with injector.fault(cluster.nodes, what=f"{kinds} of {len(shards)} shards"):
        take_away(injector, kinds, shards, Path.unlink, lambda: cluster.rebuilds() > rebuilds)
        injector.expect("the derived data is made again", lambda: cluster.rebuilds() > rebuilds)
        if injector.rng.random() < 0.5:
            injector.node_with("distributor").signal(signal.SIGKILL, "distributor")
        injector.expect_progress(cluster.nodes)
    injector.workload.read_changes_since(injector.rng, before)
    injector.expect("nothing is listed as lost", lambda: not lost(injector)["ledgers"], "status")
    injector.expect_copies()


def record_on_a_former_bookie(injector):
    """The copy that returns is that of a node whose ledgers a drain has moved to others, if it has kept one."""
    injector.expect_copies()
    node = injector.node_with("node")
    operations.drain_and_undo(injector, node)
    record_away(injector, node)


def record_away(injector, preferred=None):
    """The status says what is lost, and nothing is given up unasked: when one copy returns, all goes on."""
    cluster, aside = injector.cluster, injector.cluster.folder / "disks" / "aside"
    injector.expect_copies()
    aside.mkdir()
    with injector.fault(cluster.nodes):
        shard = injector.rng.randrange(cluster.shards)
        files = take_away(
            injector,
            [RECORD],
            [shard],
            lambda file: shutil.move(file, aside / file.name),
            lambda: _lists_record(injector),
        )
        expect_record_lost(injector)
        time.sleep(injector.rng.uniform(0, 10))
    with all_stopped(injector):
        for name in sorted({file.name for file in files}):
            # Any node that had the file, also if the ledger has been rebuilt elsewhere since.
            places = sorted({file for file in files if file.name == name})
            places = [place for place in places if preferred and preferred.folder in place.parents] or places
            shutil.copy2(aside / name, injector.rng.choice(places))
    shutil.rmtree(aside)
    injector.recover()
    injector.expect("nothing is listed as lost", lambda: not lost(injector)["ledgers"], "status")
    injector.expect_copies()


def expect_record_lost(injector):
    injector.expect("the status lists the lost record", lambda: _lists_record(injector), "status")
    injector.expect(
        "the status has no full margin", lambda: not injector.cluster.has_all_copies(injector.cluster.nodes), "status"
    )


def _lists_record(injector):
    now = lost(injector)
    return now["needs_salvage"] and any(ledger["kind"] == "record" for ledger in now["ledgers"])


def lost(injector):
    return injector.read("/v1/salvage")["lost"]


def take_away(injector, kinds, shards, remove, noticed):
    """Removes every copy of those blobs while the nodes are stopped, and returns the files.

    A bookie replays its journal when it starts, which brings back the small blobs of the last seconds. If one is the
    merge of all the others, nothing is lost. So if some came back and epochs go on, this removes them again.
    """
    removed, readers = [], injector.workload.readers
    for _ in range(MAX_REMOVALS):
        with all_stopped(injector):
            files = blobs(injector, kinds, shards)
            for file in files:
                remove(file)
        removed += files
        # One epoch may have been published that no client has seen yet.
        later = readers.newest + 3
        injector.expect("every bookie is up", lambda: all(node.ports_of("bookie") for node in injector.cluster.nodes))
        if not (back := sorted({file.name for file in files if file.exists()})):
            break
        injector.expect(
            "the loss is noticed, or epochs go on", lambda later=later: noticed() or readers.newest >= later
        )
        if noticed():
            break
        injector.log(f"nothing was lost: the journals brought back {back}")
    return removed


@contextlib.contextmanager
def all_stopped(injector):
    """In good order, and without the copies that nodes have fetched."""
    nodes = injector.cluster.nodes
    for node in nodes:
        node.signal(signal.SIGTERM, "supervisor")
    injector.expect("all nodes stop", lambda: all(node.is_gone() for node in nodes))
    outages.kill_together(nodes)
    for node in nodes:
        shutil.rmtree(node.folder / "segments", ignore_errors=True)
    yield
    for node in nodes:
        node.start()


def blobs(injector, kinds, shards):
    """Every copy of those blobs, in the order of their names."""
    files = [
        file for node in injector.cluster.nodes for file in node.folder.glob("bookie/blobs/*") if file.name.isdigit()
    ]
    names = set()
    for file in files:
        kind, first_key = describe(file.read_bytes())
        if kind in kinds and (first_key is None or first_key * injector.cluster.shards >> 63 in shards):
            names.add(file.name)
    injector.record.probe("checker", names, f"there are blobs of {kinds}")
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
