"""Clients for the promises that the others leave out: rights, notes, spellings, reconciliation and readiness.

Unlike the others they judge on the spot, in probes. A 503 or no answer is never held against a node here.
"""

import collections
import contextlib
import http.client
import itertools
import json
import time
import unicodedata
from typing import NamedTuple
from urllib.parse import quote, urlencode

from ..waiting import spawn
from .api import request

RIGHTS = ["admin", "decide", "erase", "export", "ingest", "read"]
TIMEOUT = 4
SHORT_LIFE, LONG_LIFE = 2, 7 * 86400


class Answer(NamedTuple):
    status: int
    epoch: str
    body: object


class Inspectors:
    def __init__(self, api, writers, readers, urls, prefix, stopped):
        self._api = api
        self._probe = api.record.probe
        self._writers = writers
        self._readers = readers
        self._urls = urls
        self._prefix = prefix
        self._stopped = stopped
        self._serials = itertools.count()
        self.clocks_agree = True
        self._author = None
        self._notes = collections.deque()
        self._feeds = {}
        self._in_doubt = set()
        """Tokens with an unanswered forbidden change. It may still arrive, so their user gets no further right."""

    def steps(self):
        return [self.rights, self.notes, self.spellings, self.reconcile, self.old_changes, self.other_streams]

    def rights(self, rng):
        """The life of one user. After each confirmed change, every node is asked for everything."""
        user = f"{self._prefix}u{next(self._serials)}"
        if not self._set_rights(rng, user, ["read", "decide"]):
            return
        brief = self._token(rng, user, expires_in=SHORT_LIFE)
        expired_at = time.monotonic() + SHORT_LIFE
        token = self._token(rng, user, expires_in=rng.choice([None, LONG_LIFE]))
        read_only = self._token(rng, user, read_only=True)
        for _ in range(3):
            rights = rng.sample(RIGHTS, rng.randint(1, 4))
            if not (token and read_only and self._set_rights(rng, user, rights)):
                return
            self._at_every_node(self._has_only, token, rights)
            if "read" in rights:
                self._at_every_node(self._has_only, read_only, list({"read", "export"} & set(rights)))
            self._at_every_node(self._only_read_only_in_a_url, token, read_only, "read" in rights)
            if self._in_doubt & {token, read_only}:
                break
        if brief and not self._stopped.wait(expired_at - time.monotonic()) and self.clocks_agree:
            self._at_every_node(self._expect, "users", "an expired token", [401], "/v1/me", brief)
        # A removal yields to no ticket, so it is tried only once.
        removed = self._ask(rng.choice(self._urls), f"/v1/users/{user}", method="DELETE", timeout=30)
        if removed and removed.status == 200 and self._set_rights(rng, user, RIGHTS):
            for old in (token, read_only):
                self._at_every_node(self._expect, "users", "P144: a removed user's token", [401], "/v1/me", old)

    def _has_only(self, url, token, rights):
        if me := self._ask(url, "/v1/me", token):
            shown = me.body.get("rights", [])
            self._probe("users", sorted(shown) == sorted(rights), f"P65, P66: {url} gives {rights}: {me}")
        if not (found := list(self._readers.found)[-2:]):
            return
        mention = "/v1/mentions/" + quote(found[0].id, safe="")
        new = {"id": f"{self._prefix}forbidden", "type": "person", "name": "Never Stored"}
        ruling = {"kind": "different", "mentions": [found[0].id, found[-1].id]}
        newest = self._readers.newest
        # If one of these took effect, the checks of the record would find what nobody had sent.
        requests = [
            (["read"], mention, None, "GET"),
            (["read"], "/v1/search?name=ka", None, "GET"),
            (["read", "export"], f"/v1/snapshots/{newest}/mentions?part=0&parts=64", None, "GET"),
            (["read", "export"], f"/v1/changes/mentions?from={newest}&to={newest}", None, "GET"),
            (["read", "admin"], f"/v1/snapshots/{self._readers.newest}/superseded?part=0&parts=64", None, "GET"),
            (["admin"], "/v1/audit?limit=1", None, "GET"),
            (["admin"], "/v1/refit", b"", "POST"),
            (["ingest"], "/v1/mentions", new, "POST"),
            (["decide"], "/v1/decisions", ruling, "POST"),
            (["erase"], mention, None, "DELETE"),
        ]
        for needed, path, body, method in requests:
            allowed = set(needed) <= set(rights)
            if method == "GET" or not allowed:
                statuses = [200, 404, 410, 429] if allowed else [403]
                what = f"P64, P143: {method} with {rights}"
                if not self._expect(url, "users", what, statuses, path, token, body, method) and method != "GET":
                    self._in_doubt.add(token)

    def _only_read_only_in_a_url(self, url, token, read_only, may_read):
        self._expect(url, "users", "P68: a full token in a URL", [401, 403], f"/v1/reconcile?token={token}", "")
        self._expect(url, "users", "P68: elsewhere", [400, 401], f"/v1/search?name=ka&token={read_only}", "")
        statuses = [200] if may_read else [403]
        path = "/v1/reconcile?" + urlencode({"token": read_only, "queries": '{"q":{"query":"ka"}}'})
        self._expect(url, "users", "P68: a read-only token in a URL", statuses, path, "")

    def notes(self, rng):
        """A named user decides, and the snapshots that are due have the name and the note."""
        user, url = self._prefix + "author", rng.choice(self._urls)
        self._author = self._author or (self._set_rights(rng, user, ["decide"]) and self._token(rng, user))
        ids = sorted({found.id for found in self._readers.found.copy()})
        if not self._author or len(ids) < 2:
            return
        pair, note = sorted(rng.sample(ids, 2)), f"note {next(self._serials)} é"
        body = {"kind": "different", "mentions": pair, "note": note}
        forged = {**body, "author": "somebody else"}
        self._expect(url, "users", "P70: another author", [400, 403], "/v1/decisions", self._author, forged)
        unknown = {**body, "mentions": [pair[0], self._prefix + "never sent"]}
        self._expect(url, "decisions", "P51: an unknown mention", [404, 410], "/v1/decisions", self._author, unknown)
        data, ruling = json.dumps(body).encode(), ["different", *pair]
        made = self._api.rule(url, "decide", "/v1/decisions", data=data, token=self._author, ruling=ruling)
        if made["status"] == 200 and (epoch := self._readers.latest(None, url).get("epoch")):
            self._notes.append((epoch + 2, made["body"]["id"], note))
        if due := [entry for entry in self._notes if entry[0] <= self._readers.newest]:
            _, decision, note = rng.choice(due)
            answer = self._ask(rng.choice(self._urls), f"/v1/decisions/{decision}")
            if answer and answer.status == 200:
                makers = [(each["author"], each["note"]) for each in [answer.body, *answer.body.get("also_made", [])]]
                self._probe("decisions", (user, note) in makers, f"P70, P142: {decision} has {note!r}: {makers}")

    def spellings(self, rng):
        """Two nodes are asked for one name and city, spelled in two ways."""
        if not self._writers.sent:
            return
        mention = self._writers.pick(rng)
        name, city = mention["name"], mention.get("attrs", {}).get("city")
        if not city:
            return
        bare = "".join(c for c in unicodedata.normalize("NFD", name) if not unicodedata.combining(c))
        queries = [
            {"name": name, "attr.city": city},
            {"name": ", ".join(reversed(bare.upper().split())), "attr.CITY": city.upper()},
        ]
        answers = [self._ask(rng.choice(self._urls), "/v1/search?" + urlencode({**q, "limit": 100})) for q in queries]
        if _of_one_epoch(answers):
            one, other = ({e["id"] for e in answer.body["entities"] if e["score"] == 100} for answer in answers)
            self._probe("search", one == other, f"P40, P141: {queries} find {one} and {other} in {answers[0].epoch}")

    def reconcile(self, rng):
        """A batch that has each query twice, at two nodes. The record's checks cover its epoch."""
        if not self._writers.sent:
            return
        queries = {}
        for number in range(3):
            mention = self._writers.pick(rng)
            properties = [{"pid": key, "v": value} for key, value in list(mention.get("attrs", {}).items())[:4]]
            query = {"query": mention["name"][:100], "type": mention["type"], "properties": properties}
            queries[f"a{number}"] = queries[f"b{number}"] = query
        path = "/v1/reconcile?" + urlencode({"queries": json.dumps(queries)})
        if len(path) > 4000:
            return
        first, second = (self._api.call(rng.choice(self._urls), "reconcile", path) for _ in range(2))
        if first["status"] != 200:
            return
        results = first["body"]
        alike = all(results[f"a{number}"] == results[f"b{number}"] for number in range(3))
        if second.get("epoch") == first["epoch"] and second["status"] == 200:
            alike = alike and second["body"] == results
        self._probe("api", alike, f"P42: a query has one answer in epoch {first['epoch']}, at {first['start']:.2f} s")
        for candidate in results["a0"]["result"][:2]:
            entity = self._ask(rng.choice(self._urls), f"/v1/entities/{candidate['id']}?limit=1")
            if entity and entity.epoch == str(first["epoch"]):
                held = (entity.body.get("id"), entity.body.get("type")) == (candidate["id"], queries["a0"]["type"])
                self._probe("api", held, f"P42: {candidate['id']} is an entity of epoch {entity.epoch}")

    def old_changes(self, rng):
        """The feed of an epoch is the same at any later time."""
        if self._readers.newest < 1:
            return
        epoch = rng.randint(1, self._readers.newest)
        if self._feeds and rng.random() < 0.7:
            epoch = rng.choice(list(self._feeds))
        query, changes = {"from": epoch - 1, "to": epoch, "limit": 1000}, []
        while page := self._ask(rng.choice(self._urls), "/v1/changes?" + urlencode(query)):
            if page.status != 200:
                self._probe("changes", False, f"P41: the changes of epoch {epoch} are kept: {page}")
                return
            changes += page.body["changes"]
            query["cursor"] = page.body["next"]
            if not query["cursor"]:
                same = self._feeds.setdefault(epoch, changes) == changes
                self._probe("changes", same, f"P41: the changes of epoch {epoch} are as they were")
                return

    def other_streams(self, rng):
        """Judged from the record."""
        self._readers.stream(rng, rng.choice(["superseded", "redirects"]), self._readers.newest)
        self._stopped.wait(5)

    def readiness(self, _rng, url):
        """Judged from the record."""
        start = self._api.record.now()
        if (answer := self._ask(url, "/readyz", "")) and answer.status == 200:
            self._api.record.add("ready", node=url, path="/readyz", start=start, end=self._api.record.now())

    def _set_rights(self, rng, user, rights):
        """Whether it was confirmed. All tries have one ticket, so that a late one undoes nothing."""
        drawn = self._until_confirmed(rng, "/v1/tickets/users", b"", "POST")
        return drawn and self._until_confirmed(
            rng, f"/v1/users/{user}?ticket={drawn['ticket']}", {"rights": rights}, "PUT"
        )

    def _token(self, rng, user, read_only=False, expires_in=None):
        body = {"user": user, "read_only": read_only, "expires_in": expires_in}
        created = self._until_confirmed(rng, "/v1/tokens", body, "POST")
        return created and created["token"]

    def _until_confirmed(self, rng, path, body, method):
        while not self._stopped.is_set():
            if answer := self._ask(rng.choice(self._urls), path, body=body, method=method, timeout=15):
                confirmed = self._probe("users", answer.status in (200, 201), f"{method} {path}: {answer.status}")
                return answer.body if confirmed else None
            self._stopped.wait(0.5)
        return None

    def _at_every_node(self, action, *arguments):
        for thread in [spawn(self._api.record, action, url, *arguments) for url in list(self._urls)]:
            thread.join()

    def _expect(self, url, promise, what, statuses, path, token, body=None, method=None):
        if answer := self._ask(url, path, token, body, method):
            shown = url + path.partition("?")[0]
            self._probe(promise, answer.status in statuses, f"{what}: {shown} gives {statuses}: {answer.status}")
        return answer

    def _ask(self, url, path, token=None, body=None, method=None, timeout=TIMEOUT):
        """None for a 503 or no answer. With no token the admin's is sent, and with an empty one none."""
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        with contextlib.suppress(OSError, http.client.HTTPException):
            response, content = request(url, path, self._api.token if token is None else token, data, timeout, method)
            if response.status != 503:
                with contextlib.suppress(ValueError):
                    content = json.loads(content)
                return Answer(response.status, response.getheader("Coref-Epoch"), content)
        return None


def _of_one_epoch(answers):
    return all(answer and answer.status == 200 for answer in answers) and len({a.epoch for a in answers}) == 1
