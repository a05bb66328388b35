"""Faults in a purge, which removes the bytes of erased mentions from every disk."""

import contextlib
import itertools
import signal
import string
import time
from urllib.parse import urlencode

from ..clients.api import status_of
from . import hard_input, storage
from .outages import kill_node

MARKED = 20
"""So many mentions are erased, which is enough for some to be on every node."""


@contextlib.contextmanager
def no_fault(injector):
    with injector.fault([]):
        yield


@contextlib.contextmanager
def kill_distributor(injector):
    node = injector.node_with("distributor")
    yield
    time.sleep(injector.rng.uniform(0, 5))
    node.signal(signal.SIGKILL, "distributor")
    with injector.fault([node]):
        injector.await_progress_without(node)


@contextlib.contextmanager
def power_loss(injector):
    yield
    time.sleep(injector.rng.uniform(0, 10))
    storage.power_loss(injector, moment="any")


@contextlib.contextmanager
def node_away(injector):
    """Its disk still has the bytes, so the erasures must stay pending until it is back."""
    node = injector.any_leader_or_node()
    with kill_node(injector, node, None), injector.fault([node]):
        yield
        time.sleep(injector.rng.uniform(10, 45))
        injector.await_progress_without(node)
        injector.record.probe("erasure", _pending(injector), "erasures are pending while a node is away")


def purge(injector, fault):
    """Mentions with a word of their own are resolved, erased and purged. Then no file of any node has that word.

    Compression can hide the word, so this finds only some of what may be left. `fault` surrounds the request.
    """
    cluster, workload, probe = injector.cluster, injector.workload, injector.record.probe
    word = "".join(injector.rng.choices(string.ascii_lowercase, k=16))
    marked = [_marked(workload.writers.new_id(), word, number) for number in range(MARKED)]
    revised = [{**mention, "revision": 1} for mention in marked[:5]]
    conflicting = [{**mention, "context": word} for mention in marked[3:8]]
    search = "/v1/search?" + urlencode({"name": marked[0]["name"], "similar": "true", "limit": 100})
    with workload.without_erasures():
        hard_input.resolve(injector, [*marked, *revised, *conflicting], reused=False)
        probe("checker", word in str(injector.read(search)), "a search finds the word before the erasure")
        probe("checker", _files_with(cluster, word), "some file has the word before the purge")
        before = injector.read("/v1/snapshots/latest")["epoch"]
        for mention in marked:
            hard_input.erase(injector, mention["id"])
        _purge_and_wait(injector, fault)
    left = _files_with(cluster, word)
    probe("erasure", not left, f"after a purge, no file has a word of the erased mentions: {left}")
    probe("erasure", word not in str(injector.read(search)), "no search finds an erased mention")
    for node in cluster.nodes:
        status = status_of(node.url, f"/v1/snapshots/{before}/mentions", cluster.token)
        probe("erasure", status != 200, f"{node.name} streams no snapshot from before the purge")
    workload.export(injector.rng)


def _purge_and_wait(injector, fault):
    cluster, start = injector.cluster, injector.record.now()

    def request(path):
        accepted = (status_of(node.url, path, cluster.token, b"") == 202 for node in itertools.cycle(cluster.nodes))
        injector.expect(f"{path} is accepted", lambda: next(accepted))

    try:
        with fault(injector):
            request("/v1/purge")
        injector.recover()
        for node in cluster.removed:
            request(f"/v1/purge?gone={node.name}")
        cluster.removed.clear()
        injector.expect("the purge ends", lambda: _pending(injector) == 0, "erasure")
    finally:
        newest = cluster.get("/v1/snapshots/latest").get("epoch", injector.workload.readers.newest)
        injector.record.add("purge", start=start, end=injector.record.now(), epoch=newest)


def _marked(mention_id, word, number):
    attrs = {"city": "Leeds", "email": f"{word}{number % 4}@example.org"}
    return {"id": mention_id, "type": "person", "name": f"Ada {word}", "attrs": attrs, "context": f"of {word}"}


def _pending(injector):
    return injector.read("/v1/status")["erasures_pending"]


def _files_with(cluster, word):
    found = []
    for node in cluster.nodes:
        for path in node.files():
            with contextlib.suppress(OSError):  # Nodes delete files meanwhile.
                if word.encode() in path.read_bytes():
                    found.append(str(path.relative_to(cluster.folder)))
    return found
