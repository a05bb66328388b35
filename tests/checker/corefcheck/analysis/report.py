"""The result of a run, as result.json and as text."""

import collections
import json

from . import figures, violations
from .history import History

PROMISES = [
    "durable",
    "whole",
    "forward",
    "exact",
    "fresh",
    "progress",
    "available",
    "voters",
    "decisions",
    "erasure",
    "users",
    "explanations",
    "changes",
    "conflicts",
    "loads",
    "withdrawals",
    "retention",
    "entity-ids",
    "search",
    "shown",
    "resolution",
    "quarantine",
    "salvage",
    "restore",
    "status",
    "api",
    "overload",
    "security",
    "checker",
]
EXAMPLES = 5


def analyse(record, outside_faults=(), jobs=1, open_bugs=()):
    """Writes result.json beside the record. `outside_faults` were injected by others, in Unix time.

    `open_bugs` has the name of a bug for each check that is expected to fail. What those find is listed apart.
    """
    history = History(record.events(), record.stream)
    origin = history.run["unix_origin"]
    history.of("fault").extend(
        {**fault, "start": fault["start"] - origin, "end": fault["end"] - origin} for fault in outside_faults
    )
    found, expected = collections.defaultdict(list), collections.defaultdict(list)
    for violation in violations(history, jobs):
        if violation.check in open_bugs:
            expected[open_bugs[violation.check]].append(str(violation))
        else:
            found[violation.promise].append(violation)
    result = {
        "seed": history.run["seed"],
        "evidence": _evidence(history),
        "violations": {
            promise: {"count": len(found[promise]), "first": _examples(found[promise])} for promise in PROMISES
        },
        "expected_failures": {bug: {"count": len(all), "first": all[:EXAMPLES]} for bug, all in expected.items()},
        "not_injected": [f"{event['kind']} ({event['why']})" for event in history.of("not-injected")],
        "usual_epoch": figures.usual_epoch(history),
        "faults_by_kind": dict(sorted(collections.Counter(fault["kind"] for fault in history.of("fault")).items())),
        "maintenance": [figures.measure_maintenance(history, period) for period in history.of("maintenance")],
        "faults": [_judged(history, fault) for fault in history.of("fault")],
    }
    (record.folder / "result.json").write_text(json.dumps(result, indent=1))
    return result


def _examples(found):
    """Some of each check's, so that no check hides behind another."""
    by_check = collections.defaultdict(list)
    for violation in found:
        by_check[violation.check].append(f"{violation.check}: {violation}")
    return [example for examples in by_check.values() for example in examples[:EXAMPLES]]


def broken(result):
    return [promise for promise, found in result["violations"].items() if found["count"]]


def text(result):
    lines = [
        f"Seed {result['seed']}: " + ", ".join(f"{count:,} {name}" for name, count in result["evidence"].items()),
        "",
    ]
    if result["faults"]:
        lines.append(f"{'at':>6} {'fault':<44}{'failed':>12}{'p99':>7}{'ingest':>8}{'epoch':>7}{'split':>7}  missed")
        lines += [_fault_line(fault) for fault in result["faults"]]
        lines += [
            "",
            f"An epoch usually took {result['usual_epoch']:.1f} s.",
            "Faults by kind: " + ", ".join(f"{kind} {count}" for kind, count in result["faults_by_kind"].items()),
            "",
        ]
    for cost in result["maintenance"]:
        lines += [
            f"In {cost['seconds']:.0f} s of planned work, {sum(cost['failed'].values())} of {cost['requests']:,}"
            f" requests failed at sound nodes: {cost['failed']}",
            f"Until the epoch in which it was due, a mention waited {cost['median_wait']:.1f} s in the median,"
            f" and {cost['longest_wait']:.1f} s at most.",
            "",
        ]
    for promise, found in result["violations"].items():
        lines.append(f"{promise:<14}" + (f"VIOLATED, {found['count']} times" if found["count"] else "no violation"))
        lines += [f"    {example}" for example in found["first"]]
    for bug, found in result["expected_failures"].items():
        lines.append(f"EXPECTED FAILURE, of the open bug {bug}: {found['count']} times")
        lines += [f"    {example}" for example in found["first"]]
    if result["not_injected"]:
        lines += ["", "NOT INJECTED: " + ", ".join(result["not_injected"])]
    failed = len(broken(result))
    return "\n".join([*lines, "", f"{len(PROMISES) - failed} passed, {failed} failed"])


def _evidence(history):
    return {
        "requests": len(history.exchanges),
        "answered from a snapshot": len(history.answered),
        "mentions acknowledged": sum(len(write["versions"]) for write in history.acknowledged),
        "decisions made or revoked": sum(request["status"] == 200 for request in history.rulings),
        "decisions on entities made or revoked": sum(request["status"] == 200 for request in history.entity_rulings),
        "logged searches": len(history.answers("logged-search")),
        "erasures acknowledged": sum(request["status"] == 200 for request in history.erasures),
        "tokens revoked": sum(request["status"] == 200 for request in history.requests("revoke-token")),
        "epochs": len(history.first_seen),
        "whole streams": len(history.streams),
        "exports verified": len(history.of("verify")),
        "comparisons of the voters' trees": len(history.of("trees")),
        "probes": len(history.of("probe")),
        "faults": len(history.of("fault")),
    }


def _judged(history, fault):
    measured, targets = figures.measure(history, fault), figures.targets(fault)
    missed = [name for name, limit in targets.items() if measured[name] > limit]
    return {**fault, "figures": measured, "targets": targets, "missed": missed}


def _fault_line(fault):
    f = fault["figures"]
    name = " ".join([fault["kind"], *(f"[{role[0].upper()}]" for role in fault.get("roles", []))])
    return (
        f"{fault['start']:6.0f} {name:<44}{f['failed_queries']:>6}/{f['queries']:<5}{f['p99']:7.2f}"
        f"{f['ingest_pause']:8.1f}{f['epoch_delay']:7.1f}{f['minority_wait']:7.1f}  {' '.join(fault['missed'])}"
    )
