"""Checks from the outside that coref keeps its promises. Exits with 1 if one is broken."""

import argparse
import dataclasses
import gc
import json
import math
import os
import random
import shlex
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from . import planted, runs
from .analysis import report
from .clients.workload import Load
from .faults import catalogue, schedule
from .record import Record
from .testbed import sandbox
from .testbed.cluster import BACKLOG, MEMORY_MB

ROOT = Path(__file__).resolve().parents[3]
AT_SIZE = (
    "--nodes 5 --base 1000000 --hot-name 0.02 --backlog 25000 --mentions 200 --queries 100 --loads 2"
    " --stream-every 3600 --export-every 3600 --timeout 900 --jobs 8"
)


def main():
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    words = [word for given in sys.argv[1:] for word in (AT_SIZE.split() if given == "--at-size" else [given])]
    arguments = _parser().parse_args(words)
    return arguments.command(arguments)


def _parser():
    parser = argparse.ArgumentParser(prog="check", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def command(name, action, description, parents=()):
        formatter = argparse.ArgumentDefaultsHelpFormatter
        added = commands.add_parser(
            name,
            help=description,
            description=description,
            parents=parents,
            formatter_class=formatter,
            allow_abbrev=False,
        )
        added.set_defaults(command=action)
        return added

    judging = argparse.ArgumentParser(add_help=False)
    judging.add_argument("--jobs", type=int, default=1, help="processes that judge; each may hold the whole record")
    judging.add_argument(
        "--expect-failure",
        action="append",
        default=[],
        metavar="CHECK=BUG",
        help="what this check finds is an open bug: it is printed, and does not decide the exit code",
    )

    run = argparse.ArgumentParser(add_help=False, parents=[judging])
    run.add_argument(
        "--out", type=Path, help="a new folder for the record, the logs and the result; else a temporary one"
    )
    run.add_argument("--seed", type=int, default=1, help="decides what is sent, and where each fault is injected")
    run.add_argument("--coref", type=Path, default=ROOT / "coref", help="the command")
    run.add_argument("--base", type=int, default=Load.base, help="mentions sent at the start")
    run.add_argument("--mentions", type=int, default=Load.mentions, help="a second, in all")
    run.add_argument("--queries", type=int, default=Load.queries, help="a second, in all")
    run.add_argument("--decisions", type=float, default=Load.decisions, help="made or revoked a second, in all")
    run.add_argument(
        "--entity-analysts", type=int, default=Load.entity_analysts, help="clients that decide on whole entities"
    )
    run.add_argument(
        "--logged-searches", type=float, default=Load.logged_searches, help="a second, in all; it switches logging on"
    )
    run.add_argument("--erasures", type=float, default=Load.erasures, help="mentions erased a second, in all")
    run.add_argument("--stream-every", type=int, default=Load.stream_every, help="seconds between whole streams")
    run.add_argument("--export-every", type=int, default=Load.export_every, help="seconds between exports")
    run.add_argument(
        "--token-every", type=int, default=Load.token_every, help="seconds between changes of a token; 0 for no users"
    )
    run.add_argument(
        "--inspect-every",
        type=int,
        default=Load.inspect_every,
        help="seconds between inspections of rights, notes, spellings and reconciliation; 0 for none",
    )
    run.add_argument(
        "--follow-every",
        type=float,
        default=Load.follow_every,
        help="seconds between readings of the changes of mentions, beside watchlists and histories; 0 for none",
    )
    run.add_argument("--loads", type=float, default=Load.loads, help="requests a second that correct one table")
    run.add_argument("--hot-name", type=float, default=Load.hot_name, help="the share of the base that has one name")
    run.add_argument("--timeout", type=int, default=300, help='seconds after which "eventually" has failed')
    run.add_argument(
        "--stall", type=int, default=Load.stall, help="the longest wait for an epoch, in seconds; 0 judges no speed"
    )

    local = command("local", _local, "starts a cluster on this machine and injects faults", [run])
    local.add_argument("--nodes", type=int, default=8, help="three or more; or 1, for coref serve")
    local.add_argument("--kinds", default="*", help="kinds of fault, with commas between and * as a wildcard")
    local.add_argument(
        "--faults", type=int, help="draws this many from the kinds; else each is injected once, in order"
    )
    local.add_argument("--seconds", type=float, default=math.inf, help="starts no fault after this long")
    local.add_argument("--memory", type=int, default=MEMORY_MB, help="of each node, in MB")
    local.add_argument("--shards", type=int, help="of the new cluster; else two for each node")
    local.add_argument("--zones", type=int, default=0, help="the nodes are dealt out to so many zones")
    local.add_argument("--backlog", type=int, default=BACKLOG, help="for each shard; *large-epoch need 8000")
    local.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="for every coref node")
    local.add_argument("--old-coref", type=Path, help="an older version's command, for upgrade-*")
    local.add_argument("--failing-name", help="mentions of this name make a stage of --coref throw: see README.md")
    local.add_argument("--at-size", action="store_true", help=f"stands for {AT_SIZE}; later options override it")
    local.add_argument("--no-namespaces", action="store_true", help="runs as on a machine that allows none")

    remote = command("remote", _remote, "checks a running service; the admin token is in COREF_TOKEN", [run])
    remote.add_argument("urls", nargs="+", help="every node")
    remote.add_argument("--seconds", type=float, default=120, help="how long the clients run")
    remote.add_argument("--retention", type=int, default=600, help="the service's setting, in seconds")
    remote.add_argument("--gone", type=int, default=0, help="how many nodes you will destroy for good")

    inject = command(
        "inject", _inject, "runs one node of a real cluster, and kills or cuts it off when a schedule says so"
    )
    inject.add_argument("url", help="this machine's node")
    inject.add_argument("node", nargs="+", help="the command that runs it, after --")
    inject.add_argument("--first", type=float, required=True, help="Unix time of the first fault, the same for all")
    inject.add_argument("--plan", default=",".join(schedule.PLAN), help="the faults, with commas between")
    inject.add_argument("--period", type=float, default=100, help="seconds from one fault to the next")
    inject.add_argument("--hold", type=float, default=60, help="seconds that each lasts")

    analyse = command("analyse", _analyse, "judges a record again", [judging])
    analyse.add_argument("folder", type=Path)
    analyse.add_argument("--faults", type=Path, help="faults that others injected: see README.md")

    plant = command("planted", _planted, "plants a bug for each promise in a copy of the tree, and expects to catch it")
    plant.add_argument("promises", nargs="*", default=list(planted.FAULTS_THAT_SHOW_IT))
    plant.add_argument("--out", type=Path, help="a new folder for the runs; else a temporary one")

    command("kinds", lambda _: print("\n".join(catalogue.KINDS)), "lists the kinds of fault")
    return parser


def _local(arguments):
    plan = catalogue.matching(arguments.kinds.split(","))
    if arguments.nodes == 1:
        plan = [name for name in plan if name in catalogue.FOR_ONE_PROCESS]
    if arguments.faults:
        plan = catalogue.shuffled(plan, arguments.faults, random.Random(arguments.seed))
    if sandbox.INSIDE not in os.environ:
        print("tests/checker/check", shlex.join(sys.argv[1:]), flush=True)  # A seed repeats a run only with its options.
        # The first use builds, and that may need the network.
        for coref in filter(None, [arguments.coref, arguments.old_coref]):
            subprocess.run([coref, "--version"], check=True, stdout=subprocess.DEVNULL)
    sandboxed = not arguments.no_namespaces and sandbox.enter()
    if not sandboxed:
        print(
            "No namespaces (they need root, iproute2 and nftables): partitions and disk images are left out.",
            flush=True,
        )
    options = {name: getattr(arguments, name) for name in ("memory", "shards", "zones", "backlog", "failing_name")}
    options["settings"] = arguments.set
    if arguments.old_coref and plan and plan[0].startswith("upgrade-"):
        options["old_coref"] = [str(arguments.old_coref.resolve())]
    return _run(runs.local, arguments, nodes=arguments.nodes, plan=plan, sandboxed=sandboxed, **options)


def _remote(arguments):
    urls = [url.rstrip("/") for given in arguments.urls for url in given.split(",")]
    return _run(runs.remote, arguments, urls=urls, token=_token(), retention=arguments.retention, gone=arguments.gone)


def _inject(arguments):
    plan = arguments.plan.split(",")
    if unknown := set(plan) - set(schedule.PLAN):
        raise SystemExit(f"--plan has {sorted(unknown)}; expected some of {schedule.PLAN}.")
    machine = schedule.Machine(arguments.url, _token(), arguments.node)
    schedule.follow(machine, plan, arguments.first, arguments.period, arguments.hold)


def _token():
    if "COREF_TOKEN" not in os.environ:
        raise SystemExit("Set COREF_TOKEN to the service's admin token.")
    return os.environ["COREF_TOKEN"]


def _planted(arguments):
    folder = _new_folder(arguments.out)
    missed = [promise for promise in arguments.promises if not planted.is_caught(promise, folder)]
    for promise in arguments.promises:
        print(f"The planted bug in {promise}: {'MISSED' if promise in missed else 'caught'}")
    print(f"{len(arguments.promises) - len(missed)} passed, {len(missed)} failed")
    return 1 if missed else 0


def _new_folder(given):
    folder = (given or Path(tempfile.mkdtemp(prefix="coref-check-"))).resolve()
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        raise SystemExit(f"{folder} is not empty. Give --out a new folder.")
    return folder


def _run(run, arguments, **more):
    folder = _new_folder(arguments.out)
    print(f"Seed {arguments.seed}; the record goes to {folder}", flush=True)
    record = Record(folder)
    load = Load(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(Load)})
    coref = [str(arguments.coref.resolve())]
    run(record, coref, load, seed=arguments.seed, timeout=arguments.timeout, seconds=arguments.seconds, **more)
    return _judge(record, arguments)


def _analyse(arguments):
    lines = arguments.faults.read_text().splitlines() if arguments.faults else []
    return _judge(Record(arguments.folder), arguments, [json.loads(line) for line in lines if line.strip()])


def _judge(record, arguments, outside_faults=()):
    gc.disable()  # The analysis makes millions of tuples and no cycles.
    open_bugs = dict(pair.split("=", 1) for pair in arguments.expect_failure)
    result = report.analyse(record, outside_faults, arguments.jobs, open_bugs)
    print(report.text(result))
    return 1 if report.broken(result) else 0
