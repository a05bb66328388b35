"""Analysts who make and revoke decisions. They keep to a few mentions, so that chains and contradictions form."""

import json
from urllib.parse import quote, urlencode

GROUP_SIZE = 6
"""So many mentions are ruled on together."""


class Analysts:
    def __init__(self, api, readers):
        self._api = api
        self._readers = readers
        self._groups = []
        self._made = []

    def step(self, rng, url):
        if not self._made or rng.random() < 0.5:
            self._decide_anew(rng, url)
            return
        decision, ruling = rng.choice(self._made[-rng.choice([3, 30, len(self._made)]) :])
        if rng.random() < 0.6:
            self.revoke(url, decision, ruling)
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

    def decided_mention(self, rng):
        """The id of a mention that a recent decision names, or None."""
        return rng.choice(rng.choice(self._made[-30:])[1][1:]) if self._made else None

    def _decide_anew(self, rng, url):
        if not self._groups or rng.random() < 0.1:
            self._form_group(rng)
        if self._groups:
            pair = rng.sample(rng.choice(self._groups[-3:]), 2)
            self._decide(rng, url, [rng.choice(["same", "different"]), *sorted(pair)])

    def _form_group(self, rng):
        """Some of one entity and some of others, mostly of one type, so that both kinds overrule the evidence."""
        found = list(self._readers.found)
        if found:
            first = rng.choice(found)
            mates = [other.id for other in found if other.entity == first.entity]
            outsiders = [other.id for other in found if other.type == first.type or rng.random() < 0.05]
            group = {*mates[: GROUP_SIZE // 2], *rng.choices(outsiders, k=GROUP_SIZE // 2)}
            if len(group) > 1:
                self._groups.append(sorted(group))

    def rule(self, rng, url, ruling):
        """The decision's id, if it is acknowledged. No analyst revokes it."""
        body = {"kind": ruling[0], "mentions": rng.sample(ruling[1:], 2), "author": "checker"}
        exchange = self._send(url, "decide", "/v1/decisions", ruling, data=json.dumps(body).encode())
        return exchange["body"]["id"] if exchange["status"] == 200 else None

    def revoke(self, url, decision, ruling):
        """Whether that is acknowledged."""
        path = f"/v1/decisions/{quote(decision)}?author=checker"
        return self._send(url, "revoke", path, ruling, method="DELETE")["status"] == 200

    def _decide(self, rng, url, ruling):
        if decision := self.rule(rng, url, ruling):
            self._made.append((decision, ruling))

    def _send(self, url, op, path, ruling, **request):
        exchange = self._api.rule(url, op, path, ruling=ruling, **request)
        if exchange["status"] == 200:
            self._readers.latest(None, url)
        return exchange
