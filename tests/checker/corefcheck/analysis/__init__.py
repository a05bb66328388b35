"""Judges a record against the promises. It talks to no service, so it can be run again later."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor

from . import (
    answers,
    availability,
    decisions,
    durable,
    entity_decisions,
    entity_ids,
    erasure,
    exact,
    explanations_and_changes,
    forward,
    fresh,
    inspections,
    loads,
    mention_changes,
    quarantine,
    shown,
    successors,
    users,
    voters,
    whole,
)
from .history import Violation

CHECKS = [
    check
    for module in (
        durable,
        whole,
        forward,
        exact,
        fresh,
        availability,
        decisions,
        entity_decisions,
        erasure,
        explanations_and_changes,
        answers,
        shown,
        successors,
        users,
        voters,
        quarantine,
        entity_ids,
        inspections,
        loads,
        mention_changes,
    )
    for check in module.CHECKS
]


_history = None
"""What the processes that share the checks inherit, so that it need not be sent to them."""


def violations(history, jobs=1):
    global _history
    _history = history
    if jobs == 1:
        found = [violation for check in CHECKS for violation in _run(check)]
    else:
        with ProcessPoolExecutor(jobs, multiprocessing.get_context("fork")) as pool:
            found = [violation for some in pool.map(_run, CHECKS) for violation in some]
    found += [
        Violation(probe["promise"], f"not so: {probe['detail']}", probe)
        for probe in history.of("probe")
        if not probe["held"]
    ]
    return found


def _run(check):
    return [violation._replace(check=check.__name__) for violation in check(_history)]
