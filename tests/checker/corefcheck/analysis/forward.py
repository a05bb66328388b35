"""Promise 3: nobody is answered from an older epoch than somebody was before."""

import bisect
import itertools

from .history import Violation


def no_answer_is_older_than_an_earlier_one(history):
    by_end = sorted(history.answered, key=lambda exchange: exchange["end"])
    ends = [exchange["end"] for exchange in by_end]
    highest = list(itertools.accumulate(by_end, lambda best, other: other if other["epoch"] > best["epoch"] else best))
    for read in history.newest_reads:
        ended_before = bisect.bisect_left(ends, read["start"])
        if ended_before and (earlier := highest[ended_before - 1])["epoch"] > read["epoch"]:
            detail = (
                f"a request begun at {read['start']:.3f} s was answered from epoch {read['epoch']}, "
                f"though {earlier['node']} had answered from {earlier['epoch']} at {earlier['end']:.3f} s"
            )
            yield Violation("forward", detail, read)


def a_named_epoch_is_the_one_answered(history):
    """With the reading of every epoch number in turn, this also shows that they are consecutive."""
    for exchange in history.answered:
        if "pinned" not in exchange:
            continue
        pinned, epoch = exchange["pinned"], exchange["epoch"]
        if exchange["status"] == 200 and epoch != pinned:
            yield Violation("forward", f"epoch {pinned} was asked for, and {epoch} answered", exchange)
        if exchange["status"] == 404 and epoch >= pinned:
            yield Violation("forward", f"epoch {pinned} is not found, though {epoch} is published", exchange)


def epoch_zero_is_empty(history):
    if history.snapshots.get(0, {}).get("mentions"):
        yield Violation("forward", f"epoch 0 is {history.snapshots[0]}", {})


def epochs_are_retained(history):
    """A 410 is early if the next epoch had not been published a retention before it, unless a purge retired it."""
    for exchange in history.exchanges:
        if exchange["op"] == "mention-changes" and "earliest" in exchange.get("body", {}):
            continue  # It is about the span's first epoch, which `changes_are_kept` judges.
        if exchange["status"] == 410 and "pinned" in exchange:
            if any(p["start"] < exchange["end"] and exchange["pinned"] < p["epoch"] for p in history.of("purge")):
                continue
            deadline = exchange["end"] - history.run["retention"]
            if deadline >= history.exchanges[0]["start"] or history.run["empty"]:
                if history.newest_epoch_bound(deadline) <= exchange["pinned"]:
                    yield Violation("retention", f"epoch {exchange['pinned']} is gone before its time", exchange)


CHECKS = [
    no_answer_is_older_than_an_earlier_one,
    a_named_epoch_is_the_one_answered,
    epoch_zero_is_empty,
    epochs_are_retained,
]
