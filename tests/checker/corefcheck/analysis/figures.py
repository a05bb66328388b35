"""What each fault cost the clients of the other nodes, against the figures that we aim for."""

import bisect
import collections
import itertools
import math
import statistics

QUERIES = {"latest", "snapshot", "mention", "entity", "search", "conflicts", "backlog"}
QUERIES |= {"explanation", "decision", "decisions-of", "changes"}
SECONDS_AFTER_HEALING = 5
"""Seconds after its healing in which queries still count towards a fault, unless the next is under way."""


def measure(history, fault):
    """Seconds, except for the counts of queries."""
    start, end = fault["start"], fault["end"]
    following = min(
        (other.get("prepared_from", other["start"]) for other in history.of("fault") if other["start"] >= end),
        default=math.inf,
    )
    during = [
        exchange
        for exchange in history.exchanges
        if exchange["end"] >= start
        and (
            exchange["start"] <= end
            or (exchange["start"] <= end + SECONDS_AFTER_HEALING and exchange["end"] < following)
        )
    ]
    elsewhere = [exchange for exchange in during if exchange["node"] not in fault["nodes"]]
    queries = [exchange for exchange in elsewhere if exchange["op"] in QUERIES]
    failed = [query for query in queries if query["status"] not in (200, 300, 404, 410)]
    latencies = sorted(query["end"] - query["start"] for query in queries) or [0]
    # A query begun in the last moments may be answered after the healing, but no later for that.
    cut_off = [
        e
        for e in during
        if e["node"] in fault.get("minority", []) and e["op"] in QUERIES and start < e["start"] < fault["end"]
    ]
    nodes = {exchange["node"] for exchange in elsewhere}
    acknowledgements = [[write["end"] for write in history.acknowledged if write["node"] == node] for node in nodes]
    clients_stopped = any(last.get("end", math.inf) < start for last in history.of("last"))
    epoch_gap = 0 if clients_stopped else _longest_gap(advances(history), start, end, following)
    return {
        "queries": len(queries),
        "failed_queries": len(failed),
        "failing_for": max(q["end"] for q in failed) - min(q["start"] for q in failed) if failed else 0,
        "p99": latencies[int(0.99 * len(latencies))],
        "ingest_pause": max((_longest_gap(times, start, end, following) for times in acknowledgements), default=0),
        "epoch_delay": max(0, epoch_gap - usual_epoch(history)),
        "minority_wait": max((query["end"] - query["start"] for query in cut_off), default=0),
    }


def measure_maintenance(history, period):
    """What planned work cost. A node is sound unless it is being restarted, or has been drained and removed."""
    away = [*history.of("restart"), *({**removal, "end": math.inf} for removal in history.of("removal"))]
    requests = [
        e
        for e in history.exchanges
        if period["start"] <= e["start"] <= period["end"]
        and not any(e["node"] in it["nodes"] and it["start"] <= e["end"] and e["start"] <= it["end"] for it in away)
    ]
    failed = collections.Counter(f"{e['op']} {e['status']}" for e in requests if e["status"] in (None, 429, 503))
    epochs = list(history.first_seen)
    seen_by = list(itertools.accumulate(reversed(history.first_seen.values()), min))[::-1] + [math.inf]
    waits = sorted(
        seen_by[bisect.bisect_left(epochs, due)] - write["end"]
        for due, write in history.with_due_epochs(history.writes)
        if period["start"] <= write["end"] <= period["end"]
    ) or [0]
    return {
        "seconds": period["end"] - period["start"],
        "requests": len(requests),
        "failed": dict(failed),
        "median_wait": statistics.median(waits),
        "longest_wait": waits[-1],
    }


def targets(fault):
    """The most that each figure may be. They are set for the loss of one node, and for splits."""
    limits = {"minority_wait": 3} if fault.get("minority") else {}
    if not fault.get("one_node_lost"):
        return limits
    roles = fault.get("roles", [])
    if "zookeeper-leader" in roles:
        return {**limits, "failing_for": 10, "ingest_pause": 10, "epoch_delay": 60}
    return {
        **limits,
        "failed_queries": 0,
        "p99": 1,
        "ingest_pause": 5,
        "epoch_delay": 60 if "distributor" in roles else 20,
    }


def usual_epoch(history):
    """The median of the run, or of its start before any fault if that is less: faults must not raise the bar."""
    first_fault = min((fault["start"] for fault in history.of("fault")), default=math.inf)
    epochs = list(itertools.pairwise(advances(history)))
    calm = [(earlier, later) for earlier, later in epochs if later < first_fault]
    medians = [statistics.median(later - earlier for earlier, later in some) for some in (epochs, calm) if some]
    return min(medians, default=0)


def advances(history):
    """When a newer epoch than any before was seen. The first sight of an older one is no progress."""
    times, newest = [], -1
    for epoch, time in sorted(history.first_seen.items(), key=lambda item: item[1]):
        if epoch > newest:
            times.append(time)
            newest = epoch
    return times


def _longest_gap(times, start, end, following):
    """The longest wait between two of the times that overlaps the interval, up to the following fault."""
    times = sorted(min(time, following) for time in times)
    if not times or times[-1] < end:
        times.append(end)
    return max(
        (later - earlier for earlier, later in itertools.pairwise(times) if later >= start and earlier <= end),
        default=0,
    )
