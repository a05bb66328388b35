"""Backups are made under load and kills, and restored into new clusters once the clients have stopped."""

import contextlib
import http.client
import json
import signal
import time
from pathlib import Path
from urllib.parse import quote

from ..analysis.history import History
from ..clients.api import request
from . import commands, disk_search, hard_input, purge, storage
from .injector import Injector
from .outages import kill_node, kill_together
from .salvage_and_restore import EXPORTED, assignments_in, bodies_in, erased_in, export, lines, send_some, standing_in

MIN_IDS_KEPT = 0.95
"""The restored epoch also resolves what waited in the log, and carries out later erasures."""
COPYING_SECONDS = 10
"""Several times as long as a later erasure or revocation is said to take to a target."""


def backup_under_kills(injector: Injector) -> None:
    """A node, the distributor and the power fail, each during a backup that has to succeed. A last one is spared."""
    for strike in (_kill_any_node, _kill_distributor, lambda it: storage.power_loss(it, moment="any")):
        number = injector.expect("a backup is requested", lambda: _request_backup(injector))
        time.sleep(injector.rng.uniform(0.3, 1))
        strike(injector)
        injector.recover()
        injector.expect("it is made", lambda n=number: (_newest(injector) or {}).get("request", 0) >= n, "restore")
    start = injector.record.now()
    injector.expect("coref backup succeeds", lambda: commands.output(injector, "backup", "--to", _target(injector)))
    epoch = _newest(injector)["epoch"]
    injector.record.add("backup", start=start, end=injector.record.now(), epoch=epoch)
    injector.expect(
        "its epoch is streamed", lambda: injector.workload.readers.stream(injector.rng, "assignments", epoch)
    )


def _request_backup(injector: Injector) -> int | None:
    body = json.dumps({"to": str(_target(injector))}).encode()
    with contextlib.suppress(OSError, http.client.HTTPException):
        answer = request(injector.node_with("node").url, "/v1/backups", injector.cluster.token, body)[1]
        return json.loads(answer).get("request")
    return None


def _kill_any_node(injector: Injector) -> None:
    (node,) = injector.any_nodes(1)
    with kill_node(injector, node, None), injector.fault([node], what="node killed"):
        injector.await_progress_without(node)


def _kill_distributor(injector: Injector) -> None:
    node = injector.node_with("distributor")
    node.signal(signal.SIGKILL, "distributor")
    with injector.fault([node], what="distributor killed"):
        injector.await_progress_without(node, their_disks_serve=True)


def schedule_backups(injector: Injector) -> None:
    """From now on every fault strikes a backup, to the target of `restore-last-backup`, which keeps only the newest."""
    command = ["backup", "--to", _last_target(injector), "--every", "2s", "--keep", "0s"]
    with injector.fault([], tolerated=True):
        injector.expect("a backup is made", lambda: commands.output(injector, *command))


def backup_and_purge(injector: Injector) -> None:
    """With no further request, the target loses the bytes of mentions that were erased after the backup."""
    word, marked = purge.resolve_marked(injector)

    def in_target() -> list[str]:
        return disk_search.files_with(injector.cluster, word, sorted(_target(injector).rglob("*")))

    injector.expect("a backup is made", lambda: commands.output(injector, "backup", "--to", _target(injector)))
    injector.record.probe("checker", in_target(), "the backup has the word before the purge")
    with injector.workload.without_erasures():
        for mention in marked:
            hard_input.erase(injector, mention["id"])
        purge.purge_and_wait(injector, purge.kill_distributor)
    purge.expect_nowhere(injector, word)
    injector.expect("the backup loses the erased bytes", lambda: not in_target(), "erasure")


def restore_earlier_backup(injector: Injector) -> None:
    """That of `backup-under-kills`. It has what was acknowledged before it, and obeys what was ruled out after it."""
    history, probe = History(injector.record.events(), injector.record.stream), injector.record.probe
    backup = history.of("backup")[-1]
    time.sleep(COPYING_SECONDS)
    last, access, feed = export(injector), _access(injector), _feed(injector, backup["epoch"])
    restored = _restore_under_kills(injector, _target(injector), history.last_epoch)

    held, erased = {version.id: version for version in bodies_in(restored)}, erased_in(last)
    due = [v for write in history.acknowledged if write["end"] < backup["start"] for v in write["versions"]]
    gone = erased_in(restored)
    lost = [v for v in due if v.id not in gone and (v.id not in held or held[v.id].revision < v.revision)]
    probe("durable", due and not lost, f"the backup has all {len(due)} that were acknowledged: not {lost[:3]}")
    unsent = set(held.values()) - history.first_sent.keys()
    probe("whole", not unsent, f"the backup has only what was sent: not {sorted(unsent)[:3]}")
    in_doubt = {asked["id"] for asked in history.erasures if asked["status"] in (None, 503)}
    differing = (erased - gone) | (gone - erased - in_doubt) | (erased & held.keys())
    probe("erasure", not differing, f"a restore has the later erasures, and no others: not {sorted(differing)[:3]}")
    revived = standing_in(restored) - standing_in(last)
    probe("decisions", not revived, f"a restore brings no revoked decision back: {sorted(revived)[:3]}")
    probe("users", _access(injector) == access, "the users and tokens are as they last were")
    probe("changes", _feed(injector, backup["epoch"]) == feed, "the feed of changes is kept")

    stream = next(it for it in history.streams if (it.op, it.epoch) == ("assignments", backup["epoch"]))
    entities = assignments_in(restored)
    kept = [entities[seen.id] == seen.entity for seen in history.read(stream) if seen.id in entities]
    probe("entity-ids", sum(kept) >= MIN_IDS_KEPT * len(kept), f"{sum(kept)} of {len(kept)} keep their entity ids")
    followed = {seen.id: seen.entity for seen in history.read(stream)} | _moves(injector, backup["epoch"])
    alike = {mention_id: entity for mention_id, entity in followed.items() if entity} == entities
    probe("changes", alike, "the backup's snapshot with the changes since is the restored one")


def _moves(injector: Injector, since: int) -> dict[str, str | None]:
    """The entity of each mention that has changed, as of the restored epoch."""
    path = f"/v1/changes/mentions?from={since}&to={injector.read('/v1/restore')['epoch']}"
    response, body = request(injector.cluster.nodes[0].url, path, injector.cluster.token, timeout=120)
    if not injector.record.probe("changes", response.status == 200, f"{path} is answered: {body[:300]!r}"):
        return {}
    return {row["id"]: row["entity"] for row in map(json.loads, body.splitlines())}


def restore_last_backup(injector: Injector) -> None:
    """Nothing is written after it, so the restored service equals the old one in every line."""
    target, probe = _last_target(injector), injector.record.probe
    injector.expect("a backup is made", lambda: commands.output(injector, "backup", "--to", target))
    epoch = _newest(injector, target)["epoch"]
    before, access = export(injector, "--epoch", epoch), _access(injector)
    restored = _restore_under_kills(injector, target, epoch)

    for kind in EXPORTED:
        probe("restore", lines(restored, kind) == lines(before, kind), f"the restored {kind} are the backup's")
    scores = [json.loads((folder / "snapshot.json").read_text())["score"] for folder in (before, restored)]
    probe("restore", scores[0] == scores[1], f"the score is the backup's: {scores}")
    old, new = ({json.loads(line)["id"] for line in lines(folder, "audit")} for folder in (before, restored))
    exports = {entry["id"] for entry in map(json.loads, lines(before, "audit")) if entry["action"] == "read"}
    probe("users", old - exports <= new, f"the trail is kept: {len(old - exports - new)} entries are gone")
    probe("users", _access(injector) == access, "the users and tokens are the backup's")


def _restore_under_kills(injector: Injector, target: Path, used: int) -> Path:
    """Every node is destroyed first. `used` is the old service's last epoch. Returns the restored one's export."""
    cluster = injector.cluster
    for node in list(cluster.nodes):
        cluster.remove(node)
    cluster.removed.clear()
    cluster.shards = injector.rng.choice([5, 7, 16])
    cluster.found(cluster.size)
    injector.expect("the new cluster is ready", cluster.ready)
    seen = set()

    def state() -> str:
        return injector.read("/v1/restore")["state"]

    with injector.repeating(lambda: seen.add(cluster.get("/v1/snapshots/latest").get("epoch", 0)), pause=0.05):
        distributor = injector.node_with("distributor")
        with commands.start(injector, "restore", target) as command:
            try:
                injector.expect("the restore begins", lambda: "restoring epoch" in distributor.log("distributor"))
            finally:
                command.kill()
        time.sleep(injector.rng.uniform(0, 2))
        node = injector.rng.choice(cluster.others(distributor))
        with kill_node(injector, node, None), injector.fault([node, distributor], what=f"killed while {state()}"):
            time.sleep(injector.rng.uniform(0, 2))
            distributor.signal(signal.SIGKILL, "distributor")
            injector.expect("the service finishes without the command", lambda: state() == "restored")
    with injector.fault(cluster.nodes, what="all killed"):
        kill_together(cluster.nodes)
        for node in cluster.nodes:
            node.start()
        injector.expect("every node is ready", cluster.ready)

    epoch = injector.read("/v1/restore")["epoch"]
    injector.record.probe("restore", epoch > used, "a restore uses no epoch number of the old service again")
    injector.record.probe("restore", all(it == 0 or it >= epoch for it in seen), f"it appears at once: {seen}")
    restored = export(injector, "--epoch", epoch)
    total = len(assignments_in(restored)) + len(send_some(injector, f"after-{target.name}-", cluster.nodes))
    injector.expect("epochs go on", lambda: _is_settled_with(injector, total))
    return restored


def _is_settled_with(injector: Injector, mentions: int) -> bool:
    snapshot = injector.read("/v1/snapshots/latest")
    return snapshot["mentions"] == mentions and snapshot["settled"]


def _target(injector: Injector) -> Path:
    return injector.cluster.folder / "backups"


def _last_target(injector: Injector) -> Path:
    """A restored service needs one of its own."""
    return injector.cluster.folder / f"backups-of-{injector.read('/v1/snapshots/latest')['history']}"


def _newest(injector: Injector, target: Path | None = None) -> dict:
    wanted = str(target or _target(injector))
    return next(it["newest"] for it in injector.read("/v1/backups")["targets"] if it["target"] == wanted)


def _access(injector: Injector) -> list[dict]:
    return injector.read("/v1/users")["users"]


def _feed(injector: Injector, epoch: int) -> list[dict]:
    """Of the hundred epochs up to this one."""
    path = f"/v1/changes?from={max(0, epoch - 100)}&to={epoch}&kind=merged,split,erased,mention_erased&limit=1000"
    pages = [injector.read(path)]
    while cursor := pages[-1]["next"]:
        pages.append(injector.read(f"{path}&cursor={quote(cursor)}"))
    return sorted((change for page in pages for change in page["changes"]), key=json.dumps)
