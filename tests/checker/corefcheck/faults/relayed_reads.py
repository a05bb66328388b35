"""Tokens are revoked and at once used at every node, while the relays that read the users for them stall."""

import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from . import outages
from .grid import on_bad_links
from .injector import Injector

USER = "revoked"
PHASE_SECONDS = 20


def revoke_under_stalling_relays(injector: Injector) -> None:
    """The usual clients keep the reads overlapping. The checks of `users` and `forward` judge the record."""
    cluster, rng = injector.cluster, injector.rng
    rights = json.dumps({"rights": ["read"]}).encode()
    api, path = injector.workload.api, f"/v1/users/{injector.workload.prefix}{USER}"
    injector.expect(
        "a user is made",
        lambda: api.call(cluster.nodes[0].url, "set-rights", path, rights, method="PUT")["status"] == 200,
    )
    client, stalls = random.Random(rng.random()), random.Random(rng.random())
    relays = injector.expect("there are relays", cluster.relays)

    def stall() -> None:
        """Around the time after which a gateway asks the voters itself, so that either answer may come first."""
        node, role = stalls.choice(relays), stalls.choice(["server", "server", "voter"])
        node.signal(signal.SIGSTOP, role)
        time.sleep(stalls.choice([0.01, 0.025, 0.05, 0.3, 1]))
        node.signal(signal.SIGCONT, role)

    with injector.repeating(lambda: _revoke_one(injector, client), pause=0), injector.repeating(stall, pause=0.05):
        with injector.fault(cluster.nodes, what="the relays stall"):
            time.sleep(PHASE_SECONDS)
            with on_bad_links(injector):
                time.sleep(PHASE_SECONDS)
        for failure in outages.CUTS:
            relay = injector.node_with("relay")
            with failure(injector, relay, "node"), injector.fault(cluster.nodes, what=failure.__name__):
                time.sleep(rng.uniform(3, 8))
            time.sleep(3)


def _revoke_one(injector: Injector, rng: random.Random) -> None:
    api, urls = injector.workload.api, [node.url for node in injector.cluster.nodes]
    if not (created := api.create_token(rng.choice(urls), injector.workload.prefix + USER)):
        return
    token_id = created["id"]

    def use(url: str) -> None:
        api.call(url, "me", "/v1/me", token=created["token"], token_id=token_id, timeout=2)

    with ThreadPoolExecutor(2 * len(urls)) as pool:
        list(pool.map(use, urls))
        racing = pool.map(use, urls * 2)
        api.call(rng.choice(urls), "revoke-token", f"/v1/tokens/{token_id}", method="DELETE", token_id=token_id)
        list(pool.map(use, urls))
        list(racing)
