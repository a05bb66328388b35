"""Decisions on whole entities, each right before a loss of power. They come after the clients have stopped."""

import collections
import contextlib
import http.client
import json
from pathlib import Path
from urllib.parse import quote

from ..clients.api import request
from . import storage
from .injector import Injector
from .salvage_and_restore import assignments_in, bodies_in, export, standing_in


def decide_and_lose_power(injector: Injector) -> None:
    """Two people are merged and a third is halved. Then one mention of it is erased, and the merge is revoked."""
    before, probe = export(injector), injector.record.probe
    epoch = json.loads((before / "snapshot.json").read_text())["epoch"]
    (one, ones), (other, others), (halved, whole) = _largest_undecided_people(before)
    apart, rest = whole[::2], whole[1::2]
    merge = _confirmed(injector, "POST", "/v1/decisions", {"kind": "same", "epoch": epoch, "entities": [one, other]})
    removal = {"kind": "different", "epoch": epoch, "entity": halved, "apart": apart}
    removal = _confirmed(injector, "POST", "/v1/decisions", removal)

    entities = _after_power_loss(injector, {merge["id"]: len(ones + others), removal["id"]: len(whole)})
    probe("decisions", len({entities[it] for it in ones + others}) == 1, "the two entities are one")
    probe("decisions", {entities[it] for it in apart}.isdisjoint(map(entities.get, rest)), "the halves are apart")

    erased = apart.pop()
    _confirmed(injector, "DELETE", "/v1/mentions/" + quote(erased, safe=""))
    _confirmed(injector, "DELETE", f"/v1/decisions/{merge['id']}")
    entities = _after_power_loss(injector, {merge["id"]: None, removal["id"]: len(whole) - 1})
    probe("decisions", {entities[it] for it in apart}.isdisjoint(map(entities.get, rest)), "the halves stay apart")
    listed = injector.read(f"/v1/decisions/{removal['id']}")["apart"]
    probe("erasure", erased not in entities and erased not in listed, "an erased mention leaves its decision")


def _largest_undecided_people(exported: Path) -> list[tuple[str, list[str]]]:
    entities, members = assignments_in(exported), collections.defaultdict(list)
    decided = {entities.get(mention_id) for _, *pair in standing_in(exported) for mention_id in pair}
    for version in sorted(bodies_in(exported)):
        if version.type == "person" and entities[version.id] not in decided:
            members[entities[version.id]].append(version.id)
    return sorted(members.items(), key=lambda entity: len(entity[1]))[-3:]


def _after_power_loss(injector: Injector, bound: dict[str, int | None]) -> dict[str, str]:
    """The assignment, once each decision holds with so many mentions, or is revoked if it has None."""
    storage.power_loss(injector, moment="any")

    def is_in_force(decision: str) -> bool:
        listed = injector.cluster.get(f"/v1/decisions/{decision}")
        if bound[decision] is None:
            return listed.get("status") == "revoked"
        return (listed.get("status"), listed.get("bound")) == ("held", bound[decision])

    injector.expect(f"the decisions bind {bound}", lambda: all(map(is_in_force, bound)), "decisions")
    return assignments_in(export(injector))


def _confirmed(injector: Injector, method: str, path: str, body: dict | None = None) -> dict:
    def attempt() -> dict | None:
        url, data = injector.node_with("node").url, body and json.dumps(body).encode()
        with contextlib.suppress(OSError, http.client.HTTPException):
            response, answer = request(url, path, injector.cluster.token, data, method=method)
            if response.status == 200:
                return json.loads(answer)
            if response.status not in (429, 503):
                injector.give_up(f"{method} {path} is not refused: {answer!r}", "decisions")
        return None

    return injector.expect(f"{method} {path} is confirmed", attempt)
