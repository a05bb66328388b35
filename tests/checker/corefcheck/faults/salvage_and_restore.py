"""Salvage and restore. They come after the last snapshot was read, since mentions are lost or epochs skipped.

The record holds only their probes, which compare exports from before and after, and watch what is answered meanwhile.
"""

import collections
import contextlib
import http.client
import json
import random
import shutil
import signal
import tempfile
import time
from pathlib import Path
from urllib.parse import quote

from ..clients import mentions
from ..clients.api import request, status_of
from ..record import Version
from . import commands, lost_ledgers, security
from .outages import kill_together

EXPORTED = ["mentions", "assignments", "decisions", "redirects", "conflicts", "superseded", "erasures", "bindings"]
MIN_IDS_KEPT = 0.95
"""The salvage's epoch also searches, and may move a few of the survivors."""


def salvage(injector, whole_bookies, shard=None):
    """One shard loses its record; or its three bookies lose all that they had, a part of the log included."""
    cluster, probe = injector.cluster, injector.record.probe
    injector.expect_copies()
    before = export(injector)
    waiting = send_some(injector, "waiting-", cluster.nodes)
    # A node that was drained and removed still counts as one that may have a copy.
    salvage = ["salvage", *(["--nodes-are-gone"] if cluster.removed else [])]
    with _watching(injector, before):
        if whole_bookies:
            kill_together(cluster.nodes)
        with injector.fault(cluster.nodes, what="lost"):
            with lost_ledgers.all_stopped(injector):
                shard = injector.rng.randrange(cluster.shards) if shard is None else shard
                files = lost_ledgers.blobs(injector, [lost_ledgers.RECORD], [shard])
                for file in files:
                    file.unlink()
                for file in files[:3] if whole_bookies else []:
                    shutil.rmtree(file.parents[1])
            later = send_some(injector, "later-", cluster.nodes[:1])
            lost_ledgers.expect_record_lost(injector)
        with injector.fault(cluster.nodes, what="salvaged, and the distributor killed"):
            with commands.start(injector, *salvage) as first:
                time.sleep(injector.rng.uniform(2, 8))
                injector.node_with("distributor").signal(signal.SIGKILL, "distributor")
                first.kill()
            listed = injector.expect("coref salvage succeeds", lambda: commands.output(injector, *salvage))
        (cluster.folder / "salvage.tsv").write_text(listed)
        after = export(injector)
        probe("durable", later.keys() <= assignments_in(after).keys(), "what was acknowledged after the loss is kept")
        rows = [line.split("\t") for line in listed.splitlines() if line]
        _judge_losses(injector, before, after, rows, waiting)
        _judge_ids(injector, before, after, rows)

        more = mentions.ndjson(injector.rng, [*waiting.values(), *later.values()])
        (before / "mentions-more.ndjson").write_bytes(more)
        sources = sorted(before.glob("mentions*.ndjson"))
        # A feed that has not heard of the erasures sends those too.
        stale = [{"id": each, "type": "person", "name": "Erased Before"} for each in erased_in(before)]
        (before / "stale.ndjson").write_bytes(mentions.ndjson(injector.rng, stale))
        ingest = ["ingest", *sources, *([before / "stale.ndjson"] if stale else []), "--wait"]
        injector.expect("the sources are sent again", lambda: commands.output(injector, *ingest))
        again = export(injector)
    differing = sorted(bodies_in(again) ^ bodies_in(before))
    probe("salvage", not differing, f"with the sources sent again, every mention is as it was: {differing[:3]}")
    for name, folder in {"before": before, "after": after, "again": again}.items():
        folder.rename(folder.with_name(f"{injector.kind}-{name}-{folder.name}"))


@contextlib.contextmanager
def _watching(injector, before):
    """A client asks for erased mentions and for the newest epoch, at any node."""
    erased, rng, epochs, served = sorted(erased_in(before)), random.Random(0), [], set()

    def ask():
        node = rng.choice(injector.cluster.nodes)
        if snapshot := injector.cluster.get("/v1/snapshots/latest", [node]):
            epochs.append(snapshot["epoch"])
        for each in rng.sample(erased, min(5, len(erased))):
            if status_of(node.url, "/v1/mentions/" + quote(each, safe=""), injector.cluster.token) in (200, 404):
                served.add(each)

    with injector.repeating(ask, pause=0.1):
        yield
    injector.record.probe("forward", epochs == sorted(epochs), "the epochs of a salvage go forward only")
    injector.record.probe(
        "erasure", not served, f"erased ids answer 410 or 503 throughout a salvage: {len(served)} not"
    )


def _judge_losses(injector, before, after, rows, waiting):
    """Nothing that was ruled out comes back, and whatever is gone is counted or listed."""
    probe, last = injector.record.probe, lost_ledgers.lost(injector)["last_salvage"]
    old, new = assignments_in(before), assignments_in(after)
    missing, told = (old.keys() | waiting.keys()) - new.keys(), last["mentions"] + last["unpublished_mentions"]
    probe("salvage", len(missing) == told, f"{len(missing)} mentions are gone, and the status says {last}")
    back, forgotten = erased_in(before) & new.keys(), erased_in(before) - erased_in(after)
    probe("erasure", not back, f"a salvage brings no erased mention back: {len(back)} are")
    probe("erasure", not forgotten, f"a salvage forgets no erasure: {len(forgotten)} are no longer listed")
    revived = standing_in(after) - standing_in(before)
    probe("decisions", not revived, f"a salvage brings no revoked decision back: {sorted(revived)[:3]}")
    named = {(row[1], *sorted(row[2:4])) for row in rows if row[0] == "decision"}
    dropped = standing_in(before) - standing_in(after) - named
    probe("salvage", not dropped, f"the list names each decision that is gone: {len(dropped)} are not in it")
    bodies = {version.id: version for version in bodies_in(before)}
    older = {version.id for version in bodies_in(after) if bodies.get(version.id, version) != version}
    older -= {row[1] for row in rows if row[0] in ("older-body", "maybe-older")}
    counted = sum(int(row[2]) for row in rows if row[0] == "more-maybe-older")
    probe(
        "salvage",
        len(older) <= counted,
        f"the list names each mention that has another body now: {len(older)} are not in it",
    )
    trail = set(lines(before, "audit")) - set(lines(after, "audit"))
    probe("users", not trail, f"a salvage keeps the audit trail: {len(trail)} entries are gone")
    injector.log(f"{len(missing)} mentions are gone; the list has {dict(collections.Counter(r[0] for r in rows))}")


def _judge_ids(injector, before, after, rows):
    """A survivor keeps its id, unless the list or the feed of changes says otherwise. No id names someone else."""
    probe, old, new = injector.record.probe, assignments_in(before), assignments_in(after)
    survivors = (old.keys() & new.keys()) - {row[1] for row in rows if row[0] == "new-entity"}
    moved = {mention for mention in survivors if old[mention] != new[mention]}
    probe("salvage", len(moved) <= (1 - MIN_IDS_KEPT) * len(survivors), f"{len(moved)} survivors have another id")
    first, last = (json.loads((folder / "snapshot.json").read_text())["epoch"] for folder in (before, after))
    changes = f"/v1/changes?from={first}&to={last}&kind=merged,split,restored&limit=1000"
    pages = [injector.read(changes)]
    while cursor := pages[-1]["next"]:
        pages.append(injector.read(f"{changes}&cursor={quote(cursor)}"))
    told = {change["entity"] for page in pages for change in page["changes"]}
    restored = {change["entity"] for page in pages for change in page["changes"] if change["kind"] == "restored"}
    listed = {(row[1], row[2]) for row in rows if row[0] == "maybe-moved"}
    untold = {old[mention] for mention in moved if (mention, new[mention]) not in listed} - told
    probe("salvage", not untold, f"the list or the feed tells of a survivor's other id: not for {sorted(untold)[:5]}")
    redirects = [dict(line.decode().split("\t") for line in lines(folder, "redirects")) for folder in (before, after)]
    kept = {new[mention] for mention in old.keys() & new.keys() if old[mention] == new[mention]}
    reused = set(new.values()) & ((set(old.values()) - kept - told) | (redirects[0].keys() - restored))
    probe("entity-ids", not reused, f"after a salvage no id names someone else: {sorted(reused)[:5]}")
    gone = redirects[0].keys() - redirects[1].keys() - restored
    admitted = any(row[0].startswith("redirect") for row in rows)
    probe("salvage", not gone or admitted, f"the list says that redirects are gone: {len(gone)} are")


def erased_in(folder):
    return {json.loads(line)["id"] for line in lines(folder, "erasures")}


def standing_in(folder):
    decisions = map(json.loads, lines(folder, "decisions"))
    return {(each["kind"], *sorted(each["mentions"])) for each in decisions if each["status"] != "revoked"}


def restore_under_kills(injector):
    """Into a new cluster with other shards. The command, a node, the distributor and all nodes die in turn."""
    cluster, probe = injector.cluster, injector.record.probe
    injector.expect("a shared token is revoked", lambda: commands.output(injector, "token", "revoke", "write"))
    backup = export(injector)
    exported = json.loads((backup / "snapshot.json").read_text())
    for later in (1, 2):
        send_some(injector, f"unexported-{later}-", cluster.nodes[:1])
        injector.expect("epochs go on", lambda later=later: _latest(injector)["epoch"] >= exported["epoch"] + later)
    followed = _latest(injector)
    for node in list(cluster.nodes):
        cluster.remove(node)
    cluster.shards = injector.rng.choice([5, 7, 16])
    cluster.found(cluster.size)
    injector.expect("the new cluster is ready", cluster.ready)
    command, seen = ["restore", backup], []

    def watch():
        if snapshot := cluster.get("/v1/snapshots/latest"):
            seen.append((snapshot["epoch"], snapshot["mentions"], snapshot["entities"], snapshot["score"]))

    def state():
        return injector.read("/v1/restore")["state"]

    with injector.repeating(watch, pause=0.05):
        with commands.start(injector, *command) as first:
            injector.expect("the upload begins", lambda: state() != "empty" or first.poll() is not None)
            with injector.fault(cluster.nodes[:1], what=f"the command and a node killed while {state()}"):
                first.kill()
                cluster.nodes[0].kill()
        with commands.start(injector, *command) as second:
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

    whole = (injector.read("/v1/restore")["epoch"], exported["mentions"], exported["entities"], exported["score"])
    probe("restore", whole[0] > followed["epoch"] + 2, "a restore uses no epoch number of the old service again")
    for query in (f"from={followed['epoch']}", f"from={followed['epoch']}&history={followed['history']}"):
        for node in cluster.nodes:
            told = injector.expect(f"{node.name} answers a follower", lambda n=node, q=query: _follow(injector, n, q))
            probe("restore", told == (410, True), f"a follower with {query} is told of the fork: {told}")
    anew = f"from={whole[0]}&history={_latest(injector)['history']}"
    told = injector.expect("a new follower is answered", lambda: _follow(injector, cluster.nodes[0], anew))
    probe("restore", told[0] == 200, f"a follower can begin again at the restored epoch: {told}")
    probe("restore", seen == sorted(seen), "the epochs of a restore go forward only")
    early = {figures for figures in seen if figures[0] <= whole[0]}
    probe("restore", early <= {(0, 0, 0, 0), whole}, f"the export appears as {whole} or not at all: {early}")
    restored = export(injector, "--epoch", whole[0])
    for kind in EXPORTED:
        probe("restore", lines(restored, kind) == lines(backup, kind), f"the restored {kind} are the export's")
    trails = [[json.loads(line) for line in lines(folder, "audit")] for folder in (backup, restored)]
    imported = sorted(entry["id"] for entry in trails[1] if "imported" in entry)
    probe("restore", imported == sorted(entry["id"] for entry in trails[0]), "the trail has each exported entry once")
    status = status_of(cluster.nodes[0].url, "/v1/me", security.lesser_tokens(cluster)[1], timeout=30)
    probe("users", status == 401, f"a shared token stays revoked after a restore ({status})")
    probe("restore", commands.output(injector, *command) is None, "a service that is not empty refuses a restore")
    sent = send_some(injector, "after-", cluster.nodes)
    total = exported["mentions"] + len(sent)
    injector.expect("epochs go on", lambda: injector.read("/v1/snapshots/latest")["mentions"] == total)
    for folder in (backup, restored, export(injector)):
        shutil.rmtree(folder)


def _latest(injector) -> dict:
    return injector.read("/v1/snapshots/latest")


def _follow(injector, node, query: str) -> tuple[int, bool] | None:
    """The status of the feed of changes and whether it tells of a fork, or None if the node cannot say."""
    with contextlib.suppress(OSError, http.client.HTTPException):
        response, body = request(node.url, "/v1/changes?" + query, injector.cluster.token)
        if response.status != 503:
            return response.status, json.loads(body).get("forked", False)
    return None


def send_some(injector, label, nodes):
    """Has each node acknowledge a few new mentions, and returns them by id."""
    sent = {}
    for node in nodes:
        batch = [mentions.mention(injector.rng, injector.workload.prefix + label, len(sent) + n) for n in range(20)]
        ingest = node.url, "/v1/mentions", injector.cluster.token, mentions.ndjson(injector.rng, batch)
        injector.expect(f"{node.name} acknowledges", lambda ingest=ingest: status_of(*ingest) == 200)
        sent.update((mention["id"], mention) for mention in batch)
    return sent


def export(injector, *options):
    folder = Path(tempfile.mkdtemp(prefix="export-", dir=injector.cluster.folder))
    command = ["export", "--out", folder, *options]
    injector.expect("an export is made", lambda: commands.output(injector, *command))
    verified = commands.output(injector, "verify", "--threads", 2, folder)
    if not injector.record.probe("exact", verified, f"{injector.kind}: the export verifies; see logs/commands.log"):
        shutil.copytree(folder, folder.with_name(f"rejected-{folder.name}"))
    return folder


def lines(folder, kind):
    return sorted(line for file in folder.glob(f"{kind}*") for line in file.read_bytes().splitlines())


def assignments_in(folder):
    return dict(line.decode().split("\t") for line in lines(folder, "assignments"))


def bodies_in(folder):
    return {Version.of(json.loads(line)) for line in lines(folder, "mentions")}
