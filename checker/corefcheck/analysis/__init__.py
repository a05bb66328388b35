"""Judges a record against the promises. It talks to no service, so it can be run again later."""

from . import answers, durable, exact, forward, fresh, whole
from .history import Violation

CHECKS = [*durable.CHECKS, *whole.CHECKS, *forward.CHECKS, *exact.CHECKS, *fresh.CHECKS, *answers.CHECKS]


def violations(history):
    found = [violation for check in CHECKS for violation in check(history)]
    found += [
        Violation(probe["promise"], f"not so: {probe['detail']}", probe)
        for probe in history.of("probe")
        if not probe["held"]
    ]
    return found
