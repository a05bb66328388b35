"""Erasures that reach far. They come after the clients have stopped, since their requests would swamp the record."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import quote

from ..clients import mentions
from ..clients.api import status_of
from . import salvage_and_restore

DECISIONS = 30_500
BODIES = 800_000
REQUEST = 2000


def erase_much_decided(injector):
    """One mention is ruled the same as each of many others. Refusing some of that is right."""
    ids = [injector.workload.writers.new_id() for _ in range(DECISIONS + 1)]
    names = (mentions.subject(4 * (10**6 + number))[1] for number in range(len(ids)))
    _send(injector, [{"id": each, "type": "company", "name": name} for each, name in zip(ids, names)])
    _await(injector, ids[-1], 200)

    def decide(other):
        _request(injector, "/v1/decisions", json.dumps({"kind": "same", "mentions": [ids[0], other]}).encode())

    with ThreadPoolExecutor(32) as pool:
        list(pool.map(decide, ids[1:]))
    _erase(injector, ids[0])


def erase_many_bodies(injector):
    """A feed with a wrongly mapped column has sent all its rows under one id. Refusing some of them is right."""
    body = {"id": injector.workload.writers.new_id(), "type": "person", "name": "Ada Okafor"}
    _send(injector, [{**body, "attrs": {"identifier": str(number)}} for number in range(BODIES)])
    _erase(injector, body["id"])


def _erase(injector, mention_id):
    """A mention that is sent after the erasure must not wait for it for long, also if the distributor dies."""
    _publish_another(injector)
    with injector.fault([]):
        status = _request(injector, "/v1/mentions/" + quote(mention_id, safe=""), method="DELETE")
        injector.record.probe("erasure", status == 200, f"{injector.kind}: the erasure is acknowledged ({status})")
        if injector.cluster.distributed:
            time.sleep(injector.rng.uniform(0, 5))
            injector.node_with("distributor").signal(signal.SIGKILL, "distributor")
        _publish_another(injector)
        _await(injector, mention_id, 410)
    export = salvage_and_restore.export(injector)
    for kind in ("mentions", "conflicts", "superseded", "decisions"):
        left = sum(json.dumps(mention_id).encode() in line for line in salvage_and_restore.lines(export, kind))
        injector.record.probe("erasure", not left, f"{injector.kind}: no exported {kind} name the erased id ({left})")


def _publish_another(injector):
    mention = {"id": injector.workload.writers.new_id(), "type": "person", "name": "Ordinary Person"}
    _send(injector, [mention])
    _await(injector, mention["id"], 200)


def _send(injector, content):
    for at in range(0, len(content), REQUEST):
        _request(injector, "/v1/mentions", mentions.ndjson(injector.rng, content[at : at + REQUEST]))


def _request(injector, path, data=None, method=None):
    """Its status, once that is not one that asks to try again."""
    deadline = time.monotonic() + injector.timeout
    while True:
        status = status_of(injector.node_with("node").url, path, injector.cluster.token, data, 30, method)
        if status not in (None, 429, 503):
            return status
        if time.monotonic() > deadline:
            injector.give_up(f"{path} is accepted")
        time.sleep(0.2)


def _await(injector, mention_id, status):
    request = injector.cluster.nodes[0].url, "/v1/mentions/" + quote(mention_id, safe=""), injector.cluster.token
    injector.expect(f"{mention_id} answers {status}", lambda: status_of(*request) == status)
