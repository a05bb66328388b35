"""The model is made stricter while the power fails."""

import json

from ..clients.api import status_of
from . import operations, storage
from .injector import Injector

STRICTNESS = 2


def tune_and_lose_power(injector: Injector) -> None:
    """The request alone brings the refit. An export verifies while that runs, and after it."""
    node, body = injector.node_with("node"), json.dumps({"strictness": STRICTNESS}).encode()
    injector.expect("it is accepted", lambda: status_of(node.url, "/v1/tuning", injector.cluster.token, body) == 202)
    storage.power_loss(injector, moment="any")
    injector.recover()
    injector.workload.export(injector.rng)
    injector.expect("it is in force", lambda: injector.read("/v1/tuning")["in_force"]["strictness"] == STRICTNESS)
    operations.expect_no_refit(injector)
    injector.workload.export(injector.rng)
