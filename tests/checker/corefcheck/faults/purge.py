"""Faults in a purge, which removes the bytes of erased mentions from every disk."""

import contextlib
import itertools
import json
import re
import signal
import string
import time
from urllib.parse import urlencode

from ..clients.api import request, status_of
from ..waiting import spawn
from . import commands, disk_search, hard_input, operations, storage
from .disk_search import files_with
from .outages import kill_node, pause_role

MARKED = 20
"""So many mentions are erased, which is enough for some to be on every node."""
LONG_PURGE = 300_000
"""Mentions."""


@contextlib.contextmanager
def no_fault(injector):
    with injector.fault([], tolerated=True):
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

    `fault` surrounds the request.
    """
    cluster, workload, probe = injector.cluster, injector.workload, injector.record.probe
    word = _word(injector)
    marked = [_marked(workload.writers.new_id(), word, number) for number in range(MARKED)]
    revised = [{**mention, "revision": 1} for mention in marked[:5]]
    conflicting = [{**mention, "context": word} for mention in marked[3:8]]
    search = "/v1/search?" + urlencode({"name": marked[0]["name"], "similar": "true", "limit": 100})
    with workload.without_erasures():
        hard_input.resolve(injector, [*marked, *revised, *conflicting], reused=False)
        probe("checker", word in str(injector.read(search)), "a search finds the word before the erasure")
        _expect_on_disk(injector, word)
        before = injector.read("/v1/snapshots/latest")["epoch"]
        for mention in marked:
            hard_input.erase(injector, mention["id"])
        purge_and_wait(injector, fault)
    left = files_with(cluster, word)
    probe("erasure", not left, f"after a purge, no file has a word of the erased mentions: {left}")
    probe("erasure", word not in str(injector.read(search)), "no search finds an erased mention")
    for node in cluster.nodes:
        status = status_of(node.url, f"/v1/snapshots/{before}/mentions", cluster.token)
        probe("erasure", status != 200, f"{node.name} streams no snapshot from before the purge")
    workload.export(injector.rng)


def long_purge(injector):
    """No fault, but a corpus that takes a while to rewrite. Epochs may slow down meanwhile, and must not stop."""
    with injector.fault([], what="growing", tolerated=True):
        while (have := operations.resolved(injector)) < LONG_PURGE:
            wanted = have + 0.9 * operations.burst(injector, injector.cluster.backlog // 2)
            injector.expect("they are resolved", lambda wanted=wanted: operations.resolved(injector) >= wanted)
        operations.expect_no_refit(injector)
    injector.expect_progress(injector.cluster.nodes)
    with _epoch_gaps(injector) as usual:
        injector.expect_progress(injector.cluster.nodes, epochs=6)
    with injector.workload.without_erasures(), _epoch_gaps(injector) as gaps:
        purge_and_wait(injector, no_fault)
    limit = max(5 * max(usual) + 5, sum(gaps) / 3)
    detail = f"epochs go on in a purge of {sum(gaps):.0f} s: one took {max(gaps):.0f} s, and {max(usual):.0f} s before"
    injector.log(detail)
    injector.record.probe("progress", max(gaps) <= limit, detail)


@contextlib.contextmanager
def _epoch_gaps(injector):
    """Gives the seconds from each epoch to the next, once it is left."""
    seen, gaps = {}, []
    with injector.repeating(lambda: seen.setdefault(injector.workload.readers.newest, time.monotonic()), pause=0.05):
        yield gaps
    gaps += [later - earlier for earlier, later in itertools.pairwise([*seen.values(), time.monotonic()])]


def purge_among_erasures(injector):
    """`coref purge --wait` returns once the erasures from before it are on no disk, though others keep coming."""
    word, marked = resolve_marked(injector)
    for mention in marked:
        hard_input.erase(injector, mention["id"])
    with _purging(injector), injector.fault([], tolerated=True):
        _declare_gone(injector)
        done = commands.output(injector, "purge", "--wait")
    injector.record.probe("erasure", done, "coref purge --wait returns while others erase")
    expect_nowhere(injector, word)


def erasures_race_a_purge(injector, role=None):
    """Mentions are erased and sent again while a purge runs, and a process may be paused across it."""
    workload, nodes = injector.workload, injector.cluster.nodes

    def erase_in_turn():
        for mention in marked:
            hard_input.erase(injector, mention["id"])
            workload.writers.send(
                injector.node_with("node").url, workload.writers.batch_of(injector.rng, [mention], False)
            )
            time.sleep(1)

    with workload.without_erasures(), _purging(injector):
        word, marked = resolve_marked(injector)
        erasing = spawn(injector.record, erase_in_turn)
        time.sleep(2)
        ask(injector, "/v1/purge")
        time.sleep(injector.rng.uniform(0, 6))
        victims = [injector.node_with(role)] if role else []
        with pause_role(injector, *victims, role) if role else contextlib.nullcontext(), injector.fault(victims):
            erasing.join()
            ask(injector, "/v1/purge")
            injector.await_progress_without(*victims)
            time.sleep(15)
        injector.recover()
        hard_input.await_due_epoch(injector)  # What was sent again counts as pending from the epoch that reads it.
        purge_and_wait(injector, no_fault)
        expect_nowhere(injector, word)
        injector.expect_progress(nodes)
        expect_nowhere(injector, word)


def old_disk_after_purge(injector):
    """It is cleaned with no request, and `erasures_pending` rises again until it has been."""
    injector.expect_copies()
    node = injector.any_leader_or_node()
    with injector.workload.without_erasures():
        word, marked = resolve_marked(injector)
        copy = storage.copy_disk(injector, node)
        for mention in marked:
            hard_input.erase(injector, mention["id"])
        purge_and_wait(injector, no_fault)
        injector.expect_copies()
        node.kill()
        with injector.fault([node]):
            storage.restore_disk(node, copy)
        node.start()
        injector.recover()
        injector.expect("nothing is pending", lambda: _pending(injector) == 0, "erasure")
        expect_nowhere(injector, word)
    injector.expect_copies()


def search_disks(injector):
    """After all other faults, a purge leaves the `doc` of no erased mention on any disk."""
    cluster = injector.cluster
    epoch = injector.read("/v1/snapshots/latest")["epoch"]
    listed = request(cluster.nodes[0].url, f"/v1/snapshots/{epoch}/erasures", cluster.token)[1].splitlines()
    serial = re.compile(re.escape(injector.workload.prefix) + r"(\d+)")
    erased = {serial.match(json.loads(line)["id"])[1].encode() for line in listed}
    ask(injector, "/v1/purge")
    _declare_gone(injector)
    injector.expect("the purge ends", lambda: _pending(injector) == 0, "erasure")
    docs = {name: set(re.findall(rb"filing-(\d+)z", data)) for name, data in disk_search.contents(cluster)}
    left = {name: len(found & erased) for name, found in docs.items() if found & erased}
    injector.record.probe("checker", any(docs[name] for name in docs if "compressed" in name), "segments can be read")
    injector.record.probe("erasure", not left, f"in the end no disk has any of {len(erased)} erased mentions: {left}")


def _word(injector):
    return "".join(injector.rng.choices(string.ascii_lowercase, k=16))


def resolve_marked(injector):
    word = _word(injector)
    marked = [_marked(injector.workload.writers.new_id(), word, number) for number in range(MARKED)]
    hard_input.resolve(injector, marked, reused=False)
    _expect_on_disk(injector, word)
    return word, marked


def _expect_on_disk(injector, word):
    found = any("compressed" in name for name in files_with(injector.cluster, word))
    injector.record.probe("checker", found, "a compressed block has the word before the purge")


def expect_nowhere(injector, word):
    left = files_with(injector.cluster, word)
    injector.record.probe("erasure", not left, f"{injector.kind}: no file has a word of the erased mentions: {left}")


def purge_and_wait(injector, fault):
    with _purging(injector):
        with fault(injector):
            ask(injector, "/v1/purge")
        injector.recover()
        _declare_gone(injector)
        injector.expect("the purge ends", lambda: _pending(injector) == 0, "erasure")


@contextlib.contextmanager
def _purging(injector):
    """Records the time in which epochs may be retired early."""
    start = injector.record.now()
    try:
        yield
    finally:
        newest = injector.cluster.get("/v1/snapshots/latest").get("epoch", injector.workload.readers.newest)
        injector.record.add("purge", start=start, end=injector.record.now(), epoch=newest)


def _declare_gone(injector):
    while injector.cluster.removed:
        ask(injector, f"/v1/purge?gone={injector.cluster.removed.pop().name}")


def ask(injector, path):
    cluster = injector.cluster
    accepted = (status_of(node.url, path, cluster.token, b"") == 202 for node in itertools.cycle(cluster.nodes))
    injector.expect(f"{path} is accepted", lambda: next(accepted))


def _marked(mention_id, word, number):
    attrs = {"city": "Leeds", "email": f"{word}{number % 4}@example.org"}
    return {"id": mention_id, "type": "person", "name": f"Ada {word}", "attrs": attrs, "context": f"of {word}"}


def _pending(injector):
    return injector.read("/v1/status")["erasures_pending"]
