"""Salvage and restore. They are exceptions to the promises, so they come after the last snapshot was read.

The record holds only their probes, which compare exports from before and after.
"""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from urllib.parse import quote

from ..clients import mentions
from ..clients.api import status_of
from ..record import Version
from . import lost_ledgers
from .outages import kill_together

EXPORTED = ["mentions", "assignments", "decisions", "redirects", "conflicts", "superseded", "erasures"]
MIN_IDS_KEPT = 0.95
"""The salvage's epoch also searches, and may move a few of the survivors."""


def salvage(injector, whole_bookies):
    """One shard loses its record; or its three bookies lose all that they had, a part of the log included."""
    cluster, probe = injector.cluster, injector.record.probe
    injector.expect_copies()
    before = _export(injector)
    waiting = _send(injector, "waiting-", cluster.nodes)
    if whole_bookies:
        kill_together(cluster.nodes)
    with injector.fault(cluster.nodes, what="lost"):
        with lost_ledgers.all_stopped(injector):
            files = lost_ledgers.blobs(injector, [lost_ledgers.RECORD], [injector.rng.randrange(cluster.shards)])
            for file in files:
                file.unlink()
            for file in files[:3] if whole_bookies else []:
                shutil.rmtree(file.parents[1])
        later = _send(injector, "later-", cluster.nodes[:1])
        lost_ledgers.expect_record_lost(injector)
    with injector.fault(cluster.nodes, what="salvaged, and the distributor killed"):
        with _start(injector, "salvage", "--url", _urls(injector)) as first:
            time.sleep(injector.rng.uniform(2, 8))
            injector.node_with("distributor").signal(signal.SIGKILL, "distributor")
            first.kill()
        listed = injector.expect(
            "coref salvage succeeds", lambda: _output(injector, "salvage", "--url", _urls(injector))
        )
    last = lost_ledgers.lost(injector)["last_salvage"]
    after = _export(injector)
    old, new = _assignments(before), _assignments(after)
    missing, told = (old.keys() | waiting.keys()) - new.keys(), last["mentions"] + last["unpublished_mentions"]
    # As documented, a salvage can bring erased mentions back, and its total is net of those.
    back = sorted({json.loads(line)["id"] for line in _lines(before, "erasures")} & new.keys())
    detail = f"{len(missing)} mentions are gone, {len(back)} erased ones are back, and the status says {last}"
    probe("salvage", len(missing) - len(back) == told, detail)
    probe("durable", later.keys() <= new.keys(), "what was acknowledged after the loss is kept")
    renamed = {line.split("\t")[1] for line in listed.splitlines() if line.startswith("new-entity\t")}
    survivors = (old.keys() & new.keys()) - renamed
    kept = sum(old[mention] == new[mention] for mention in survivors)
    probe("salvage", kept >= MIN_IDS_KEPT * len(survivors), f"{kept} of {len(survivors)} survivors keep their ids")
    injector.log(f"{detail}; {kept} of {len(survivors)} kept their ids")

    for mention_id in back:
        _erase_again(injector, mention_id)
    (before / "mentions-more.ndjson").write_bytes(mentions.ndjson(injector.rng, [*waiting.values(), *later.values()]))
    sources = sorted(before.glob("mentions*.ndjson"))
    injector.expect(
        "the sources are sent again", lambda: _output(injector, "ingest", *sources, "--wait", "--url", _urls(injector))
    )
    again = _export(injector)
    probe("salvage", _bodies(again) == _bodies(before), "with the sources sent again, every mention is as it was")
    for folder in (before, after, again):
        shutil.rmtree(folder)


def restore_under_kills(injector):
    """Into a new cluster with other shards. The command, a node, the distributor and all nodes die in turn."""
    cluster, probe = injector.cluster, injector.record.probe
    export = _export(injector)
    exported = json.loads((export / "snapshot.json").read_text())
    for node in list(cluster.nodes):
        cluster.remove(node)
    cluster.shards = injector.rng.choice([5, 7, 16])
    cluster.found(cluster.size)
    injector.expect("the new cluster is ready", cluster.ready)
    command, seen = ["restore", export, "--url", _urls(injector)], []

    def watch():
        if snapshot := cluster.get("/v1/snapshots/latest"):
            seen.append((snapshot["epoch"], snapshot["mentions"], snapshot["entities"], snapshot["score"]))

    def state():
        return injector.read("/v1/restore")["state"]

    with injector.repeating(watch, pause=0.05):
        with _start(injector, *command) as first:
            injector.expect("the upload begins", lambda: state() != "empty" or first.poll() is not None)
            with injector.fault(cluster.nodes[:1], what=f"the command and a node killed while {state()}"):
                first.kill()
                cluster.nodes[0].kill()
        with _start(injector, *command) as second:
            try:
                injector.expect("the restore begins", lambda: state() in ("restoring", "restored"))
                cluster.nodes[0].start()
                time.sleep(injector.rng.uniform(0, 4))
                distributor = injector.node_with("distributor")
                with injector.fault([distributor], what=f"the distributor killed while {state()}"):
                    distributor.signal(signal.SIGKILL, "distributor")
                    time.sleep(injector.rng.uniform(10, 25))
            finally:
                second.kill()
        with injector.fault(cluster.nodes, what=f"all killed while {state()}"):
            kill_together(cluster.nodes)
            for node in cluster.nodes:
                node.start()
            injector.expect("the service finishes without the command", lambda: state() == "restored")
        injector.expect("every node is ready", cluster.ready)

    whole = (exported["epoch"] + 1, exported["mentions"], exported["entities"], exported["score"])
    probe("restore", seen == sorted(seen), "the epochs of a restore go forward only")
    early = {figures for figures in seen if figures[0] <= whole[0]}
    probe("restore", early <= {(0, 0, 0, 0), whole}, f"the export appears as {whole} or not at all: {early}")
    restored = _export(injector, "--epoch", whole[0])
    for kind in EXPORTED:
        probe("restore", _lines(restored, kind) == _lines(export, kind), f"the restored {kind} are the export's")
    probe("restore", _output(injector, *command) is None, "a service that is not empty refuses a restore")
    sent = _send(injector, "after-", cluster.nodes)
    total = exported["mentions"] + len(sent)
    injector.expect("epochs go on", lambda: injector.read("/v1/snapshots/latest")["mentions"] == total)
    for folder in (export, restored, _export(injector)):
        shutil.rmtree(folder)


def _erase_again(injector, mention_id):
    request = injector.node_with("node").url, "/v1/mentions/" + quote(mention_id, safe=""), injector.cluster.token
    injector.expect("its erasure is acknowledged", lambda: status_of(*request, method="DELETE") == 200)
    injector.expect("it is erased again", lambda: status_of(*request) == 410)


def _send(injector, label, nodes):
    """Has each node acknowledge a few new mentions, and returns them by id."""
    sent = {}
    for node in nodes:
        batch = [mentions.mention(injector.rng, injector.workload.prefix + label, len(sent) + n) for n in range(20)]
        request = node.url, "/v1/mentions", injector.cluster.token, mentions.ndjson(injector.rng, batch)
        injector.expect(f"{node.name} acknowledges", lambda request=request: status_of(*request) == 200)
        sent.update((mention["id"], mention) for mention in batch)
    return sent


def _export(injector, *options):
    folder = Path(tempfile.mkdtemp(prefix="export-", dir=injector.cluster.folder))
    command = ["export", "--url", _urls(injector), "--out", folder, *options]
    injector.expect("an export is made", lambda: _output(injector, *command))
    verified = _output(injector, "verify", "--threads", 2, folder)
    if not injector.record.probe("exact", verified, f"{injector.kind}: the export verifies; see logs/commands.log"):
        shutil.copytree(folder, folder.with_name(f"rejected-{folder.name}"))
    return folder


def _lines(folder, kind):
    return sorted(line for file in folder.glob(f"{kind}*") for line in file.read_bytes().splitlines())


def _assignments(folder):
    return dict(line.decode().split("\t") for line in _lines(folder, "assignments"))


def _bodies(folder):
    return {Version.of(json.loads(line)) for line in _lines(folder, "mentions")}


def _urls(injector):
    return ",".join(node.url for node in injector.cluster.nodes)


def _start(injector, *arguments):
    with open(injector.cluster.folder / "logs" / "commands.log", "a") as log:
        command = [*injector.cluster.coref, *map(str, arguments)]
        environment = {**os.environ, "COREF_TOKEN": injector.cluster.token}
        return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=log, text=True)


def _output(injector, *arguments):
    """What the command printed, and a line end; or None if it failed, or did not end."""
    with _start(injector, *arguments) as process:
        try:
            output = process.communicate(timeout=injector.timeout)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            return None
    return output + "\n" if process.returncode == 0 else None
