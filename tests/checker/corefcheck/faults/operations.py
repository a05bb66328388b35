"""What operators do under load: adding and draining nodes, refitting, and getting clocks wrong."""

import glob
import itertools
import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

from ..clients.api import status_of
from ..waiting import wait_for
from . import commands
from .outages import cut_node, kill_node, pause_node
from .storage import power_loss
from .timing import await_moment

LARGE_EPOCH = 6000
"""Mentions for each shard."""
REFIT_IN_STEPS = 12_000
"""A smaller corpus is refitted within one epoch."""
FAKETIME = next(iter(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), None)


def add_and_drain(injector, role=None):
    """The drained node's disk is thrown away as soon as the command says that it may be."""
    cluster = injector.cluster
    leaving = injector.node_with(role or injector.rng.choice(["distributor", "zookeeper-leader", "node"]))
    added = cluster.add()
    with injector.fault([added], what="added"):
        injector.expect("the new node is ready", cluster.ready)
        injector.workload.add_node(added.url)
        injector.expect_progress(cluster.nodes)
    drain_and_remove(injector, leaving)


def drain_and_remove(injector, leaving):
    cluster = injector.cluster
    with injector.fault([leaving], what="drained"):
        drain = subprocess.Popen(_drain(injector, leaving), stdout=subprocess.DEVNULL)
        try:
            injector.expect("the node is drained", lambda: drain.poll() is not None)
        finally:
            drain.kill()
        injector.record.probe("progress", drain.returncode == 0, "coref cluster drain succeeds")
        injector.workload.remove_node(leaving.url)
        injector.record.add("removal", nodes=[leaving.url], start=injector.record.now())
        cluster.remove(leaving)
    injector.expect_copies()


def drain_interrupted(injector):
    """The node dies while it drains, comes back, and is put back in service."""
    node = injector.any_leader_or_node()
    injector.expect_copies()
    with subprocess.Popen(_drain(injector, node), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as drain:
        try:
            injector.expect(
                "the node drains", lambda: any(n["draining"] for n in injector.cluster.status().get("nodes", []))
            )
            time.sleep(injector.rng.uniform(0, 3))
        finally:
            drain.kill()
    with kill_node(injector, node, None), injector.fault([node]):
        injector.await_progress_without(node)
    undo = [*_drain(injector, node), "--undo"]
    injector.expect("the drain is undone", lambda: subprocess.run(undo, capture_output=True).returncode == 0)
    injector.expect_copies()


def drain_and_undo(injector, node):
    with injector.fault([node], what="drained, and put back in service"):
        for command in (_drain(injector, node), [*_drain(injector, node), "--undo"]):
            injector.expect(
                "coref cluster drain succeeds",
                lambda command=command: subprocess.run(command, capture_output=True).returncode == 0,
            )


def too_many_drains(injector):
    """So many at once that two nodes would remain. At least one has to be refused."""
    cluster = injector.cluster
    injector.expect_copies()
    nodes = injector.any_nodes(len(cluster.nodes) - 2)
    with injector.fault(nodes):
        drains = [subprocess.Popen(_drain(injector, n), stdout=subprocess.DEVNULL) for n in nodes]
        wait_for(lambda: all(drain.poll() is not None for drain in drains), 70)
        draining = [entry["id"] for entry in injector.read("/v1/status")["nodes"] if entry["draining"]]
        exits = [drain.poll() for drain in drains]
        for drain in drains:
            drain.kill()
    refused = len(draining) < len(nodes) and any(exits)
    injector.record.probe("status", refused, f"a drain is refused that would leave two nodes: {draining}, {exits}")
    for node in nodes:
        undo = [*_drain(injector, node), "--undo"]
        injector.expect(
            "the drain is undone", lambda undo=undo: not subprocess.run(undo, capture_output=True).returncode
        )
    injector.expect_copies()


def exports_at_once(injector):
    """Into the folder of the last backup. Some overlap, and some are killed. The folder always holds a backup."""
    folder = injector.cluster.folder / "backup"
    export = ["export", "--out", folder]
    with injector.fault([], tolerated=True):
        began = time.monotonic()
        injector.expect("an export is made", lambda: commands.output(injector, *export))
        seconds = time.monotonic() - began
        for killing in (False, True) * 2:
            exports = [commands.start(injector, *export) for _ in range(3)]
            time.sleep(injector.rng.uniform(0.6, 1.3) * seconds)
            for process in exports:
                if killing:
                    process.kill()
                process.communicate()
            whole = commands.output(injector, "verify", "--threads", 2, folder)
            exits = [process.returncode for process in exports]
            injector.record.probe("durable", whole, f"the backup is whole after exports that ended with {exits}")
    shutil.rmtree(folder, ignore_errors=True)


def _drain(injector, node):
    return [*node.on_node, *injector.cluster.coref, "cluster", "drain", "--dir", node.folder]


def refit_and_kill(injector):
    """The distributor dies while the model is fitted anew."""
    grow(injector, REFIT_IN_STEPS)
    node = injector.node_with("distributor")
    ask_for_refit(injector)
    time.sleep(injector.rng.uniform(0, 6))
    node.kill()
    with injector.fault([node]):
        injector.await_progress_without(node)
    node.start()
    expect_no_refit(injector)


def ask_for_refit(injector):
    url = injector.node_with("distributor").url
    injector.expect("a refit is accepted", lambda: status_of(url, "/v1/refit", injector.cluster.token, b"") == 202)


def expect_no_refit(injector):
    injector.expect("the refit ends", lambda: injector.cluster.status().get("snapshot", {}).get("refitting") is False)


def grow(injector, mentions):
    writers = injector.workload.writers

    def grown():
        if resolved(injector) >= mentions:
            return True
        writers.send(injector.node_with("node").url, writers.new_batch(injector.rng, 1000))
        time.sleep(1)
        return False

    injector.expect(f"the corpus grows to {mentions} mentions", grown)


def large_epoch(injector):
    """A node is lost in an epoch far larger than those that steady clients bring about."""
    node = injector.node_with(injector.rng.choice(["distributor", "node", "node"]))
    failure = injector.rng.choice([kill_node, pause_node, *([cut_node] if injector.cluster.network.can_cut else [])])
    burst(injector, LARGE_EPOCH // 2)
    time.sleep(injector.rng.uniform(0.5, 5))
    with failure(injector, node, None), injector.fault([node], what=failure.__name__):
        injector.await_progress_without(node)


def days_under_faults(injector):
    """Days of 3% follow each other as fast as they are resolved, and each loses a node in another way."""
    for failure in (kill_node, pause_node, cut_node):
        node = injector.any_leader_or_node()
        burst(injector, max(LARGE_EPOCH, int(0.03 * resolved(injector)) // injector.cluster.shards))
        moment = await_moment(injector, "mid-round")
        with failure(injector, node, None), injector.fault([node], moment=moment, what=failure.__name__):
            injector.await_progress_without(node)
        injector.expect("every node is ready", injector.cluster.ready)


def power_loss_after_large_epoch(injector):
    """Large segments take another way to the disk than small ones."""
    wanted = resolved(injector) + burst(injector, LARGE_EPOCH)
    injector.expect("the large epoch is published", lambda: resolved(injector) >= wanted)
    power_loss(injector, moment="any")


def burst(injector, for_each_shard):
    """Sends so many new mentions at once, and returns how many were acknowledged."""
    writers, nodes = injector.workload.writers, injector.cluster.nodes
    batches = [writers.new_batch(injector.rng, 1000) for _ in range(injector.cluster.shards * for_each_shard // 1000)]
    await_moment(injector, "mid-round")  # They all arrive during one epoch, and so make the next.
    with ThreadPoolExecutor(len(nodes)) as pool:
        answers = pool.map(writers.send, itertools.cycle(node.url for node in nodes), batches)
        return 1000 * sum(answer["status"] == 200 for answer in answers)


def resolved(injector):
    return injector.cluster.status().get("snapshot", {}).get("mentions", 0)


def _conflicts(injector):
    cursor = ""
    while cursor is not None:
        page = injector.read("/v1/conflicts?limit=1000" + (cursor and "&cursor=" + quote(cursor, safe="")))
        yield from (conflict["id"] for conflict in page["conflicts"])
        cursor = page["next"]


def ingest_command_and_kill(injector):
    """`coref ingest --wait` loses a node under it. When it returns, the newest snapshot holds the whole file."""
    cluster, record = injector.cluster, injector.record
    batch = injector.workload.writers.new_batch(injector.rng, 2000)
    file = cluster.folder / "ingest.ndjson"
    file.write_bytes(batch.data)
    node, *others = injector.any_nodes(3)
    injector.workload.writers.record_external_send(node.url, batch)
    command = [*cluster.coref, "ingest", file, "--wait", "--url", ",".join(n.url for n in [node, *others])]
    environment = {**os.environ, "COREF_TOKEN": cluster.token}
    log = cluster.folder / "ingest.log"
    with (
        log.open("wb") as err,
        subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL, stderr=err) as ingest,
    ):
        try:
            time.sleep(injector.rng.uniform(0.5, 4))
            with kill_node(injector, node, None), injector.fault([node]):
                injector.expect("coref ingest --wait returns", lambda: ingest.poll() is not None)
        finally:
            ingest.kill()
    # The other writers may have sent a rival of one of its mentions, which the command has to report.
    ids = {json.loads(line)["id"] for line in batch.data.splitlines()}
    succeeded = ingest.returncode == 0 or (
        ingest.returncode == 1 and b"are left out" in log.read_bytes() and not ids.isdisjoint(_conflicts(injector))
    )
    record.probe("progress", succeeded, "coref ingest --wait succeeds, or reports a real conflict")
    for line in injector.rng.sample(batch.data.splitlines(), 20):
        status = status_of(others[0].url, "/v1/mentions/" + quote(json.loads(line)["id"], safe=""), cluster.token)
        record.probe("fresh", status != 404, f"after coref ingest --wait, the snapshot holds {line}")


def clocks_apart(injector):
    """One node comes back with its clock hours ahead, and one behind. They stay so for the faults that follow."""
    injector.workload.inspectors.clocks_agree = False
    for node, offset in zip(
        injector.rng.sample(injector.expect("there are voters", injector.cluster.voters), 2), ["+5h", "-3h"]
    ):
        node.kill()
        node.environment = {
            "LD_PRELOAD": FAKETIME,
            "FAKETIME": offset,
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }
        node.start()
        with injector.fault([node], what=offset):
            injector.recover()
