"""Analysts who make and revoke decisions. They keep to a few mentions, so that chains and contradictions form."""

import json
from urllib.parse import quote, urlencode

CIRCLE = 6
"""So many mentions are ruled on together."""


class Analysts:
    def __init__(self, api, readers):
        self._api = api
        self._readers = readers
        self._circles = []
        self._made = []

    def step(self, rng, url):
        if not self._made or rng.random() < 0.5:
            self._decide_anew(rng, url)
            return
        decision, ruling = rng.choice(self._made[-rng.choice([3, 30, len(self._made)]) :])
        if rng.random() < 0.6:
            self._send(url, "revoke", f"/v1/decisions/{quote(decision)}?author=checker", ruling, method="DELETE")
        else:
            self._decide(rng, url, ruling)

    def ask(self, rng, url):
        if self._made:
            decision, ruling = rng.choice(self._made[-rng.choice([5, len(self._made)]) :])
            if rng.random() < 0.8:
                self._api.call(url, "decision", f"/v1/decisions/{quote(decision)}", ruling=ruling)
            else:
                path = "/v1/decisions?" + urlencode({"mention": rng.choice(ruling[1:])})
                self._api.call(url, "decisions-of", path)

    def _decide_anew(self, rng, url):
        if not self._circles or rng.random() < 0.1:
            self._form_circle(rng)
        if self._circles:
            pair = rng.sample(rng.choice(self._circles[-3:]), 2)
            self._decide(rng, url, [rng.choice(["same", "different"]), *sorted(pair)])

    def _form_circle(self, rng):
        """Some of one entity and some of others, mostly of one type, so that both kinds overrule the evidence."""
        found = list(self._readers.found)
        if found:
            first = rng.choice(found)
            mates = [other.id for other in found if other.entity == first.entity]
            strangers = [other.id for other in found if other.type == first.type or rng.random() < 0.05]
            circle = {*mates[: CIRCLE // 2], *rng.choices(strangers, k=CIRCLE // 2)}
            if len(circle) > 1:
                self._circles.append(sorted(circle))

    def _decide(self, rng, url, ruling):
        body = {"kind": ruling[0], "mentions": rng.sample(ruling[1:], 2), "author": "checker"}
        exchange = self._send(url, "decide", "/v1/decisions", ruling, data=json.dumps(body).encode())
        if exchange["status"] == 200:
            self._made.append((exchange["body"]["id"], ruling))

    def _send(self, url, op, path, ruling, **request):
        exchange = self._api.call(url, op, path, ruling=ruling, **request)
        if exchange["status"] == 200:
            self._readers.latest(None, url)
        return exchange
