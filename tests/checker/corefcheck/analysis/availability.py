"""Promise 5's second half, and the price of a 503: the service has to go on while it has the machines for it.

These checks depend on the machine's speed. A run with `--stall 0` leaves them out.
"""

import bisect
import collections
import itertools

from .figures import advances
from .history import Violation

MAX_FAILED_SHARE = 0.1
MIN_FAILURES = 3


def epochs_keep_coming(history):
    """The wait is counted from the first mention that waits, or from the end of a fault that may stop the epochs."""
    if not (limit := history.run.get("stall")):
        return
    offered = sorted(write["end"] for write in history.writes if write["status"] in (200, 429))
    excused = [fault for fault in history.of("fault") if not fault.get("tolerated")]
    for earlier, later in itertools.pairwise(advances(history)):
        first = bisect.bisect(offered, earlier)
        if first < len(offered):
            since = max([offered[first], *(fault["end"] for fault in excused if fault["start"] < later)])
            if later - since > limit:
                yield Violation("progress", f"mentions waited {later - since:.0f} s for an epoch", {"end": later})


def requests_are_answered_in_calm(history):
    """A calm is a time in which the cluster has recovered from a fault, or has shown that it goes on despite it."""
    if not history.run.get("stall"):
        return
    starts = [exchange["start"] for exchange in history.exchanges]
    asked = collections.defaultdict(list)
    for calm in history.of("calm"):
        for exchange in history.exchanges[bisect.bisect(starts, calm["start"]) : bisect.bisect(starts, calm["end"])]:
            if exchange["node"] in calm["nodes"] and not _met_the_next_fault(history, exchange, calm):
                asked[exchange["op"]].append(exchange)
    for op, exchanges in asked.items():
        failed = [exchange for exchange in exchanges if exchange["status"] in (None, 503)]
        if len(failed) >= MIN_FAILURES and len(failed) > MAX_FAILED_SHARE * len(exchanges):
            why = failed[-1].get("error") or failed[-1]["body"].get("detail")
            yield Violation("available", f"{len(failed)} of {len(exchanges)} {op} failed in calm: {why}", failed[-1])


def _met_the_next_fault(history, exchange, calm):
    """A fault is recorded once it is in force, which may be some seconds after it began."""
    return exchange["end"] > calm["end"] and any(
        calm["end"] <= fault["start"] < exchange["end"] + 5 for fault in history.of("fault")
    )


def exports_fail_only_by_a_fault(history):
    if not history.run.get("stall"):
        return
    troubles = [(fault.get("prepared_from", fault["start"]), fault["end"]) for fault in history.of("fault")]
    troubles += [(purge["start"], purge["end"]) for purge in history.of("purge")]
    calms = sorted(calm["start"] for calm in history.of("calm"))
    for export in history.of("export-failed"):
        began = max((calm for calm in calms if calm < export["start"]), default=0)
        if not any(start < export["end"] and began < end for start, end in troubles):
            yield Violation("available", f"an export failed with no fault: {export['output']}", export)


CHECKS = [epochs_keep_coming, requests_are_answered_in_calm, exports_fail_only_by_a_fault]
