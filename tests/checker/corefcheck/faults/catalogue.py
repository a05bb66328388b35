"""Every kind of fault by name, and the seeded choice among them."""

import fnmatch
from functools import partial

from . import (
    attacks,
    backups,
    combinations,
    damage,
    disk_search,
    entity_decisions,
    far_reaching,
    first_load,
    gray_failures,
    grid,
    growth,
    hangs,
    hard_input,
    held_epochs,
    hostile_clients,
    idle,
    impairments,
    investigations,
    lost_ledgers,
    membership,
    merging,
    operations,
    outages,
    purge,
    relayed_reads,
    reruns,
    salvage_and_restore,
    security,
    shared_writers,
    sources,
    storage,
    succession,
    tuning,
    two_copies,
    upgrade,
    withdrawals,
    workers,
    wrong_disks,
    zones,
)


class Kind:
    def __init__(self, inject, *needs):
        self.inject = inject
        self.needs = needs


ALWAYS_RELAYS = "server-java-options=-Dcoref.relay.reads=0"
SCALED_DOWN = "a build with scaled-down.patch"
ROLES = ["executor", "server", "bookie", "voter", "zookeeper-leader", "distributor", "successor"]


def _outages():
    for role in ROLES:
        yield f"kill-{role}", Kind(partial(outages.outage, failure=outages.kill_role, role=role))
        yield f"pause-{role}", Kind(partial(outages.outage, failure=outages.pause_role, role=role))
    for role in [*ROLES[:-1], "supervisor"]:  # A successor neither listens nor calls a worker.
        yield f"block-{role}", Kind(partial(outages.outage, failure=outages.block_role, role=role), "namespaces")
    yield "pause-supervisor", Kind(partial(outages.outage, failure=outages.pause_role, role="supervisor"))
    yield "kill-supervisor", Kind(partial(outages.outage, failure=outages.kill_role, role="supervisor"))
    failures = {"kill": outages.kill_node, "stop": outages.stop_node, "pause": outages.pause_node}
    failures.update({"cut": outages.cut_node, "cut-to": outages.drop_inbound, "cut-from": outages.drop_outbound})
    for verb, failure in failures.items():
        for role in ("node", "zookeeper-leader", "distributor", "successor"):
            name = f"{verb}-node" if role == "node" else f"{verb}-node-of-{role}"
            yield (
                name,
                Kind(
                    partial(outages.outage, failure=failure, role=role),
                    *(["namespaces"] if failure in outages.CUTS else []),
                ),
            )
        needs = ["six nodes", f"--set {ALWAYS_RELAYS}", *(["namespaces"] if failure in outages.CUTS else [])]
        yield f"{verb}-node-of-relay", Kind(partial(outages.outage, failure=failure, role="relay"), *needs)
    for moment in ("mid-round", "before-publishing", "after-publishing"):
        yield (
            f"deposed-distributor-{moment}",
            Kind(partial(outages.outage, failure=outages.pause_role, role="distributor", moment=moment)),
        )


def _workers():
    for verb, failure in {"kill": outages.kill_role, "pause": outages.pause_role}.items():
        yield f"{verb}-successor-and-distributor", Kind(partial(workers.successor_and_distributor, failure=failure))
    yield (
        "cut-successor-and-distributor",
        Kind(partial(workers.successor_and_distributor, failure=outages.cut_node), "namespaces"),
    )
    for role in ("distributor", "executor"):
        yield f"kill-every-{role}", Kind(partial(workers.kill_every, role=role))
    yield "pause-every-distributor", Kind(workers.pause_every_distributor)
    yield (
        "pause-every-distributor-for-long",
        Kind(partial(workers.pause_every_distributor, seconds=[workers.LONG_PAUSE] * 2)),
    )
    yield "pause-every-executor-and-kill-distributor", Kind(workers.pause_every_executor_and_kill_distributor)
    yield "paused-distributor-loses-workers", Kind(workers.paused_distributor_loses_workers)
    yield "executors-die-while-writes-fail", Kind(workers.executors_die_while_writes_fail)
    yield "deposed-distributor-wakes", Kind(workers.deposed_distributor_wakes)


def _successions():
    for name, failure, moment, *needs in [
        ("kill-distributor-mid-day", outages.kill_role, "mid-day"),
        ("kill-node-of-distributor-mid-day", outages.kill_node, "mid-day"),
        ("cut-node-of-distributor-mid-day", outages.cut_node, "mid-day", "namespaces"),
        ("depose-distributor-at-first-files", outages.pause_role, "first-files"),
        ("depose-distributor-in-last-stage", outages.pause_role, "last-stage"),
        ("kill-node-of-distributor-after-last-stage", outages.kill_node, "after-last-stage"),
    ]:
        inject = partial(succession.lose_distributor, failure=failure, moment=moment)
        yield name, Kind(inject, "four nodes", "a larger --backlog", *needs)
    needs = ("six nodes", "a larger --backlog", "namespaces")
    yield "cut-distributor-and-plain-node-mid-day", Kind(succession.cut_distributor_and_plain_node, *needs)
    inject = partial(succession.lose_distributor, failure=outages.kill_node, moment="mid-day", twice=True)
    yield "kill-two-distributors-mid-day", Kind(inject, "four nodes", "a larger --backlog")


def _impairments():
    for name, impairment, need in [
        ("delayed-link", impairments.delay, "namespaces"),
        ("lossy-link", impairments.loss, "namespaces"),
        ("hung-disk", impairments.hung_disk, "loop devices"),
    ]:
        for role in ("node", "distributor", "zookeeper-leader"):
            inject = partial(impairments.impair, impairment=impairment, role=role)
            yield f"{name}-of-{role}", Kind(inject, "four nodes", need)


def _hangs():
    for role in [*ROLES, "supervisor"]:
        yield f"hang-{role}", Kind(partial(hangs.hang, role=role), "four nodes")
    yield "hang-every-executor", Kind(hangs.hang_every_executor)
    yield "hang-two-servers", Kind(hangs.hang_two_servers, "four nodes")
    for role in ("node", "zookeeper-leader", "distributor", "successor"):
        yield f"freeze-disk-of-{role}", Kind(partial(hangs.freeze_disk, role=role), "loop devices", "four nodes")
    yield "freeze-two-disks", Kind(hangs.freeze_two_disks, "loop devices", "five nodes")


def _two_copies():
    needs = ("five nodes", "namespaces", "loop devices")
    for name, loss, until in [
        ("both-servers-cut-briefly", two_copies.cut, "due"),
        ("both-servers-return-mid-rebuild", two_copies.cut, "begun"),
        ("both-servers-return-after-rebuild", two_copies.cut, "ended"),
        ("both-servers-destroyed", two_copies.destroyed, "ended"),
    ]:
        yield (
            name,
            Kind(partial(two_copies.lose_both_servers, loss=loss, until=until), *needs, "--set derived-copies=2"),
        )
    inject = two_copies.destroy_both_servers_while_idle
    yield "both-servers-destroyed-while-idle", Kind(inject, *needs, "--set derived-copies=2")
    inject = two_copies.destroy_both_servers_among_takeovers
    yield "both-servers-destroyed-among-takeovers", Kind(inject, *needs, "--set derived-copies=2")
    for moment in ("begun", "published"):
        inject = partial(two_copies.lose_node_in_one_copy_rebuild, moment=moment)
        yield f"one-copy-rebuild-{moment}", Kind(inject, *needs, "--set derived-copies=2")
    yield "switch-to-three-copies", Kind(partial(two_copies.switch_copies, copies=3), *needs, "--set derived-copies=2")
    yield "switch-to-two-copies", Kind(partial(two_copies.switch_copies, copies=2), *needs, "--set derived-copies=3")
    yield (
        "links-and-lists-under-faults",
        Kind(investigations.investigate_under_faults, *needs, "--set derived-copies=2"),
    )


def _large_clusters():
    yield "lose-row-leaders", Kind(grid.lose_row_leaders, "rows", "namespaces")
    yield "lose-row-leaders-on-bad-links", Kind(grid.lose_row_leaders_on_bad_links, "rows", "namespaces")
    yield "crowded-hosts", Kind(grid.crowd_hosts, SCALED_DOWN, "four nodes")
    needs = ("six nodes", "namespaces", f"--set {ALWAYS_RELAYS}")
    yield "revocations-through-relays", Kind(relayed_reads.revoke_under_stalling_relays, *needs)


def _purge(inject, *needs):
    return Kind(inject, "--erasures", "libzstd", *needs)


KINDS = {
    "upgrade-under-kills": Kind(upgrade.upgrade_under_kills, "to come first", "--old-coref"),
    "upgrade-killed-in-recount": Kind(upgrade.upgrade_killed_in_recount, "to come first", "--old-coref"),
    "base-under-kills": Kind(first_load.base_under_kills, "to come first", "four nodes", "a larger --base"),
    "lose-founder": Kind(membership.lose_founder, "to come first"),
    "grow-from-three": Kind(membership.grow_from_three, "to come first"),
    "replaced-voter-returns": Kind(wrong_disks.replaced_voter_returns, "to come first", "--nodes 5"),
    "seeds-replaced": Kind(wrong_disks.seeds_replaced, "to come first", "--nodes 6"),
    "add-and-lose": Kind(membership.add_and_lose),
    "lose-voter-while-one-joins": Kind(membership.lose_voter_while_one_joins, "six nodes"),
    **dict(_outages()),
    **dict(_workers()),
    **dict(_successions()),
    **dict(_impairments()),
    **dict(_hangs()),
    **dict(_two_copies()),
    **dict(_large_clusters()),
    "two-at-once": Kind(outages.two_at_once),
    "several-at-once": Kind(combinations.several_at_once),
    "stale-disk-among-outages": Kind(combinations.stale_disk_among_outages),
    "power-loss-among-outages": Kind(combinations.power_loss_among_outages, "loop devices"),
    "old-disks-and-a-late-voter": Kind(combinations.old_disks_and_a_late_voter, "five nodes"),
    "split": Kind(outages.split, "namespaces"),
    "broken-link": Kind(outages.broken_link, "namespaces"),
    "restart-while-cut-off": Kind(outages.restart_while_cut_off, "namespaces"),
    "crash-loop": Kind(outages.crash_loop),
    "kill-successors": Kind(outages.kill_successors),
    "lose-shared-writers": Kind(shared_writers.lose_shared_writers, "five nodes", "loop devices"),
    "lossy-node": Kind(gray_failures.lossy_node, "namespaces"),
    "flapping-node": Kind(gray_failures.flapping_node, "namespaces"),
    "slow-node": Kind(gray_failures.slow_node),
    "slow-node-of-distributor": Kind(partial(gray_failures.slow_node, role="distributor")),
    "slow-node-of-zookeeper-leader": Kind(partial(gray_failures.slow_node, role="zookeeper-leader")),
    "starved-tasks-mid-day": Kind(impairments.starve_tasks, "a larger --backlog", "four nodes"),
    "large-epoch": Kind(operations.large_epoch, "a larger --backlog"),
    "merges-interrupted": Kind(merging.interrupt_merges, "a larger --backlog", "--set idle-search=off"),
    "days-under-faults": Kind(operations.days_under_faults, "a larger --backlog", "four nodes", "namespaces"),
    "only-two-left": Kind(outages.only_two_left),
    "only-two-bookies": Kind(outages.only_two_bookies),
    "kill-all": Kind(outages.kill_all),
    "empty-disk": Kind(storage.empty_disk),
    "two-empty-disks": Kind(partial(storage.empty_disk, count=2)),
    "old-disk": Kind(storage.old_disk),
    "voter-with-empty-disk": Kind(partial(storage.stale_voter, empty=True), "namespaces"),
    "voter-with-old-disk": Kind(partial(storage.stale_voter, empty=False), "namespaces"),
    "empty-disks-without-margin": Kind(wrong_disks.empty_disks_without_margin),
    "two-disks-and-a-late-voter": Kind(wrong_disks.two_disks_and_a_late_voter),
    "power-loss-and-two-empty-disks": Kind(wrong_disks.power_loss_and_two_empty_disks, "loop devices"),
    "swapped-disks": Kind(wrong_disks.swapped_disks),
    "two-swapped-disks": Kind(partial(wrong_disks.swapped_disks, count=2)),
    "foreign-disk": Kind(wrong_disks.foreign_disk, "all founders"),
    "most-disks-old": Kind(partial(wrong_disks.most_disks_stale, old=True)),
    "most-disks-empty": Kind(partial(wrong_disks.most_disks_stale, old=False)),
    "all-disks-empty": Kind(partial(wrong_disks.most_disks_stale, old=False, count="all")),
    "lost-voter-declared": Kind(wrong_disks.lost_voter_declared, "four nodes"),
    "damaged-file": Kind(partial(damage.damaged_files, count=1)),
    "damaged-files": Kind(partial(damage.damaged_files, count=4)),
    "corrupt-segments": Kind(partial(storage.corrupt_segments, while_running=False)),
    "corrupt-segments-in-use": Kind(partial(storage.corrupt_segments, while_running=True)),
    "corrupt-bookie": Kind(partial(storage.corrupt_files_of, role="bookie")),
    "corrupt-voter": Kind(partial(storage.corrupt_files_of, role="voter")),
    "lose-all-segments": Kind(storage.lose_all_segments),
    "gone-for-good": Kind(
        partial(storage.three_gone_for_good, roles=["zookeeper-leader", "distributor", "voter"]), "six nodes"
    ),
    "successors-gone-for-good": Kind(partial(storage.three_gone_for_good, roles=["successor"] * 3), "six nodes"),
    "lose-zone": Kind(zones.lose_zone, "--zones 3"),
    "cut-zone": Kind(zones.cut_zone, "--zones 3", "namespaces"),
    "derived-ledgers-lost": Kind(lost_ledgers.derived_lost),
    "record-ledgers-away": Kind(lost_ledgers.record_away),
    "record-on-a-former-bookie": Kind(lost_ledgers.record_on_a_former_bookie, "four nodes"),
    "gone-from-nearly-full-disks": Kind(storage.gone_from_nearly_full_disks, "loop devices"),
    "power-loss-on-three": Kind(partial(storage.power_loss, count=3), "loop devices"),
    "power-loss-on-all": Kind(storage.power_loss, "loop devices"),
    "power-loss-while-recovering": Kind(storage.power_loss_while_recovering, "loop devices"),
    "power-loss-while-refilling": Kind(storage.power_loss_while_refilling, "loop devices"),
    "power-loss-after-large-epoch": Kind(operations.power_loss_after_large_epoch, "loop devices", "a larger --backlog"),
    "all-disks-full": Kind(storage.all_disks_full, "loop devices"),
    "full-disk": Kind(storage.full_disk, "loop devices"),
    "full-disk-of-distributor": Kind(partial(storage.full_disk, role="distributor"), "loop devices"),
    "full-disk-then-power-loss": Kind(storage.full_disk_then_power_loss, "loop devices"),
    "slow-disk": Kind(storage.slow_disk, "loop devices"),
    "clocks-apart": Kind(operations.clocks_apart, "libfaketime"),
    "add-and-drain": Kind(operations.add_and_drain),
    "add-and-drain-zookeeper-leader": Kind(partial(operations.add_and_drain, role="zookeeper-leader")),
    "double-shards": Kind(partial(growth.double_shards, fault=growth.no_fault)),
    "double-shards-and-kill-distributor": Kind(partial(growth.double_shards, fault=growth.kill_distributor)),
    "double-shards-and-depose-distributor": Kind(partial(growth.double_shards, fault=growth.depose_distributor)),
    "double-shards-and-kill-node": Kind(partial(growth.double_shards, fault=growth.lose_node), "four nodes"),
    "double-shards-and-power-loss": Kind(partial(growth.double_shards, fault=growth.lose_power), "loop devices"),
    "double-shards-and-purge": _purge(growth.erase_across_a_split),
    "grow-and-lose-disks": Kind(growth.grow_and_lose_disks, "five nodes"),
    "restart-cluster": Kind(growth.restart_cluster, "four nodes"),
    "grow-without-stopping": Kind(growth.grow_without_stopping, "four nodes"),
    "rebalance-under-faults": Kind(growth.rebalance_under_faults, "four nodes", "namespaces"),
    "drain-interrupted": Kind(operations.drain_interrupted),
    "too-many-drains": Kind(operations.too_many_drains),
    "backup-under-kills": Kind(backups.backup_under_kills, "four nodes", "loop devices"),
    "schedule-backups": Kind(backups.schedule_backups),
    "backup-and-purge": _purge(backups.backup_and_purge),
    "exports-at-once": Kind(operations.exports_at_once),
    "export-outlasts-retention": Kind(held_epochs.export_outlasts_retention, "four nodes"),
    "refit-and-kill": Kind(operations.refit_and_kill),
    "tune-and-power-loss": Kind(tuning.tune_and_lose_power, "loop devices"),
    "ingest-command-and-kill": Kind(operations.ingest_command_and_kill),
    "purge": _purge(partial(purge.purge, fault=purge.no_fault)),
    "purge-and-kill-distributor": _purge(partial(purge.purge, fault=purge.kill_distributor)),
    "purge-and-power-loss": _purge(partial(purge.purge, fault=purge.power_loss), "loop devices"),
    "purge-while-node-away": _purge(partial(purge.purge, fault=purge.node_away)),
    "pause-executors-at-any-stage": _purge(reruns.pause_executors_at_any_stage),
    "purge-among-erasures": _purge(purge.purge_among_erasures),
    "erasures-race-a-purge": _purge(purge.erasures_race_a_purge),
    "erasures-race-a-purge-pause-server": _purge(partial(purge.erasures_race_a_purge, role="server")),
    "erasures-race-a-purge-pause-bookie": _purge(partial(purge.erasures_race_a_purge, role="bookie"), "four nodes"),
    "old-disk-after-purge": _purge(purge.old_disk_after_purge),
    "long-purge": _purge(purge.long_purge, "a larger --backlog"),
    "overload": Kind(hostile_clients.overload),
    "overload-on-nearly-full-disks": Kind(hostile_clients.overload_on_nearly_full_disks, "loop devices"),
    "flood-of-queries": Kind(hostile_clients.flood_of_queries),
    "slow-requests": Kind(hostile_clients.slow_requests),
    "oversized-requests": Kind(hostile_clients.oversized_requests),
    "unauthenticated-peers": Kind(security.unauthenticated_peers),
    "strangers-long-messages": Kind(attacks.long_messages),
    "strangers-endless-frames": Kind(attacks.endless_frames),
    "strangers-unfinished-requests": Kind(attacks.unfinished_requests),
    "strangers-steal-sessions": Kind(attacks.stolen_sessions),
    "greedy-reader": Kind(attacks.greedy_reader),
    "logged-reads-and-a-kill": Kind(security.logged_reads_and_a_kill),
    "busy-company": Kind(hard_input.busy_company),
    "erase-what-is-shown": Kind(hard_input.erase_what_is_shown, "--erasures"),
    "evidence-against-a-decision": Kind(hard_input.evidence_against_a_decision),
    "wide-filings": Kind(hard_input.wide_filings),
    "huge-entity": Kind(hard_input.huge_entity),
    "idle-kill-distributor": Kind(partial(idle.while_idle, inject=idle.kill_distributor)),
    "idle-depose-distributor": Kind(partial(idle.while_idle, inject=idle.depose_distributor)),
    "idle-kill-node": Kind(partial(idle.while_idle, inject=idle.kill_any_node)),
    "idle-interrupted": Kind(partial(idle.while_idle, inject=idle.interrupt)),
    "idle-interrupted-while-writing": Kind(partial(idle.while_idle, inject=idle.interrupt_writing)),
    "failing-mentions": Kind(hard_input.failing_mentions, "--failing-name"),
    "search-disks": _purge(purge.search_disks),
    "erase-much-decided": Kind(far_reaching.erase_much_decided),
    "erase-many-bodies": Kind(far_reaching.erase_many_bodies, "a larger --backlog"),
    "entity-decisions-and-power-loss": Kind(entity_decisions.decide_and_lose_power, "loop devices"),
    "sources-under-kills": Kind(sources.sources_under_kills, "four nodes"),
    "withdrawals-under-faults": Kind(withdrawals.withdraw_under_faults, "four nodes", "namespaces", "loop devices"),
    "salvage-first-shard": Kind(partial(salvage_and_restore.salvage, whole_bookies=False, shard=0)),
    "salvage-one-shard": Kind(partial(salvage_and_restore.salvage, whole_bookies=False)),
    "salvage-three-bookies": Kind(partial(salvage_and_restore.salvage, whole_bookies=True)),
    "restore-earlier-backup": Kind(backups.restore_earlier_backup, "backup-under-kills before it"),
    "restore-last-backup": Kind(backups.restore_last_backup, "four nodes"),
    "restore-under-kills": Kind(salvage_and_restore.restore_under_kills),
}
FIRST_KINDS = [name for name, kind in KINDS.items() if "to come first" in kind.needs]
"""They need a cluster that has only just been founded."""
FROM_THREE = ["grow-from-three", "replaced-voter-returns", "seeds-replaced"]
"""Their cluster is founded with three of its nodes."""
FINAL_KINDS = [
    name
    for name in KINDS
    if name.startswith(
        ("search-disks", "erase-m", "entity-", "sources-", "withdrawals-", "links-", "salvage-", "restore-")
    )
]
"""They come after the clients have stopped, and the last snapshot was read."""
HEAVY = ("overload", "wide-filings", "huge-entity", "idle", "long-purge")
"""Kinds that begin so leave every stream long."""
FOR_ONE_PROCESS = ["kill-all", "power-loss-on-all", "power-loss-while-recovering", "all-disks-full"]
FOR_ONE_PROCESS += ["slow-requests", "oversized-requests", "purge", "purge-and-power-loss"]
FOR_ONE_PROCESS += ["purge-among-erasures", "erasures-race-a-purge", "long-purge", "search-disks", "busy-company"]
FOR_ONE_PROCESS += ["strangers-unfinished-requests", "greedy-reader", "logged-reads-and-a-kill", "exports-at-once"]
FOR_ONE_PROCESS += ["erase-much-decided", "erase-many-bodies", "erase-what-is-shown", "evidence-against-a-decision"]
FOR_ONE_PROCESS += ["double-shards", "double-shards-and-power-loss", "tune-and-power-loss", "schedule-backups"]
FOR_ONE_PROCESS += ["entity-decisions-and-power-loss"]


def missing_requirement(name, injector, number):
    """What this kind needs and the run lacks, or None."""
    cluster = injector.cluster
    if not cluster.distributed and name not in FOR_ONE_PROCESS:
        return "a cluster"
    has = {
        "namespaces": cluster.network.can_cut,
        "loop devices": cluster.has_images,
        "libfaketime": operations.FAKETIME,
        "a larger --backlog": cluster.backlog > operations.LARGE_EPOCH,
        "a larger --base": not cluster.newer and injector.workload.base_size >= 20 * cluster.backlog * cluster.shards,
        "--set idle-search=off": "idle-search=off" in cluster.settings,
        "--set derived-copies=2": "derived-copies=2" in cluster.settings,
        "--set derived-copies=3": "derived-copies=3" in cluster.settings,
        f"--set {ALWAYS_RELAYS}": ALWAYS_RELAYS in cluster.settings,
        "no setting of derived-copies": not any(it.startswith("derived-copies") for it in cluster.settings),
        SCALED_DOWN: cluster.is_scaled_down,
        "rows": len(cluster.nodes) in (5, 6) if cluster.is_scaled_down else len(cluster.nodes) > 24,
        "--old-coref": cluster.newer,
        "--failing-name": cluster.failing_name,
        "--erasures": injector.workload.erasing,
        "--zones 3": cluster.zones >= 3,
        "backup-under-kills before it": (cluster.folder / "backups").exists(),
        "to come first": number == 0,
        "libzstd": disk_search.ZSTD,
        "all founders": all((node.disk.path / "earlier").exists() for node in cluster.nodes),
        "four nodes": len(cluster.nodes) >= 4,
        "five nodes": len(cluster.nodes) >= 5,
        "six nodes": len(cluster.nodes) >= 6,
        "--nodes 5": cluster.size >= 5,
        "--nodes 6": cluster.size >= 6,
    }
    return next((need for need in KINDS[name].needs if not has[need]), None)


def matching(patterns):
    names = []
    for pattern in patterns:
        if not (found := fnmatch.filter(KINDS, pattern)):
            raise SystemExit(f"No kind of fault matches {pattern!r}. `check kinds` lists them.")
        names += found
    return names


def shuffled(names, count, rng):
    """One of the first kinds, then each kind once before any comes again. The heavy ones come last."""
    firsts = [name for name in names if name in FIRST_KINDS]
    others = [name for name in names if name not in FIRST_KINDS]
    plan = rng.sample(firsts, min(1, len(firsts)))
    while others and len(plan) < count:
        plan += rng.sample(others, len(others))
    return sorted(plan[:count], key=lambda name: name.startswith(HEAVY))
