"""Timing a fault by the distributor's log."""

import contextlib
import os
import re
import time

MOMENTS = {
    "mid-round": re.compile(rb"epoch \d+: taking up"),
    "before-publishing": re.compile(rb"epoch \d+: publishing"),
    "after-publishing": re.compile(rb"epoch \d+: published"),
}


def await_moment(injector, moment):
    """Returns at that moment of an epoch, with its name; or with "any", if the log did not show it."""
    if moment == "any" or not injector.cluster.distributed:
        time.sleep(injector.rng.uniform(0, 1))
        return "any"
    deadline = time.monotonic() + 30
    with (
        contextlib.suppress(FileNotFoundError),
        open(injector.node_with("distributor").folder / "logs/distributor.log", "rb") as log,
    ):
        log.seek(0, os.SEEK_END)
        while time.monotonic() < deadline:
            if MOMENTS[moment].search(log.read()):
                if moment == "mid-round":
                    time.sleep(injector.rng.uniform(0.1, 0.8))
                elif moment == "before-publishing":
                    # The step takes some milliseconds: inject the fault now before, now during it.
                    time.sleep(injector.rng.choice([0, 0, 0.005, 0.05]))
                return moment
            time.sleep(0.001)
    return "any"
