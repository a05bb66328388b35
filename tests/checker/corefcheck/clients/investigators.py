"""Clients that state who owns whom, keep watchlists, and wait for epochs. correctors.py drives their subjects."""

import json
import string
import time
from collections.abc import Callable

from .correctors import Caller, Subject

COMPANIES = 6
LONG_POLL = 2
"""Seconds."""


class Group(Subject):
    """Companies whose stated owners change. All but the first are withdrawn at times. A watchlist has the first."""

    def __init__(self, caller: Caller, name: str):
        super().__init__(caller, name)
        self._ids = [f"{name}-{number}" for number in range(COMPANIES)]
        self._names = {key: "".join(self._rng.choices(string.ascii_lowercase, k=14)) + " Ltd" for key in self._ids}
        self._stated: dict[str, list[tuple[str, str, int]]] = {}
        """For each mention that is present, the owner, the owned and the share of its relations."""
        for key in self._ids:
            self._revise(key)

    def step(self) -> None:
        for key in self._rng.sample(self._ids, 2):
            if key != self._ids[0] and self._rng.random() < 0.25:
                self._send(f"/v1/withdrawals?ticket={self._caller.ticket()}", {"id": key})
                self._stated.pop(key, None)
            else:
                self._revise(key)

    def check(self, _copy: dict[str, int]) -> None:
        entity = {key: json.loads(self._caller.call("/v1/mentions/" + key).text)["entity"] for key in self._stated}
        self._expect("the number of entities", len(set(entity.values())), len(entity), None)
        due = sorted(it for stated in self._stated.values() for it in stated if {it[0], it[1]} <= entity.keys())
        for key in entity:
            epoch, shown, _ = self._relations(f"/v1/entities/{entity[key]}/links")
            self._expect(f"the links of {key}", shown, [it for it in due if key in it], epoch)
        first = self._ids[0]
        above = _reached(first, [(owned, owner) for owner, owned, _ in due])
        epoch, shown, _ = self._relations(f"/v1/entities/{entity[first]}/owners")
        self._expect("the chain of owners", shown, [it for it in due if it[1] in above], epoch)
        linked = _reached(first, [pair for one, other, _ in due for pair in ((one, other), (other, one))])
        epoch, _, listed = self._relations(f"/v1/entities/{entity[first]}/network?hops={COMPANIES}")
        self._expect("the network", listed, sorted(entity[key] for key in linked), epoch)
        for key in sorted(entity.keys() - {first})[:2]:
            answer = self._caller.call(f"/v1/paths?from={entity[first]}&to={entity[key]}&max_hops={COMPANIES}")
            self._expect(f"a path to {key}", bool(json.loads(answer.text)["paths"]), key in linked, answer.epoch)

    def _relations(self, path: str) -> tuple[int | None, list[tuple[str, str, int]], list[str]]:
        answer = self._caller.call(path)
        body = json.loads(answer.text)
        relations = [(it["from"], it["to"], it["share"]) for link in body["links"] for it in link["relations"]]
        return answer.epoch, sorted(relations), sorted(it["id"] for it in body.get("entities", []))

    def _revise(self, key: str) -> None:
        self._revision += 1
        relations, self._stated[key] = [], []
        for other in self._rng.sample([it for it in self._ids if it != key], self._rng.randrange(3)):
            end, share = self._rng.choice(["to", "from"]), self._rng.randrange(1, 100)
            # No two mentions state the same relation.
            share += self._ids.index(key) / 8
            relations.append({end: other, "kind": "owns", "share": share})
            self._stated[key].append((key, other, share) if end == "to" else (other, key, share))
        body = {"id": key, "type": "company", "name": self._names[key], "revision": self._revision}
        self._send("/v1/mentions", {**body, "relations": relations})


class ErasedOwners(Subject):
    """A company names its owners, and those are erased one by one. Its own mention goes on naming them."""

    def __init__(self, caller: Caller, name: str):
        super().__init__(caller, name)
        self._company = "".join(self._rng.choices(string.ascii_lowercase, k=14)) + " Ltd"
        self._present: list[str] = []
        self._resolved: list[str] = []
        self._erased: list[str] = []
        self._add_owner()

    def step(self) -> None:
        if self._resolved and self._rng.random() < 0.6:
            owner = self._resolved.pop(self._rng.randrange(len(self._resolved)))
            self._caller.call("/v1/mentions/" + owner, method="DELETE", statuses=(200, 410))
            self._present.remove(owner)
            self._erased.append(owner)
        else:
            self._add_owner()

    def check(self, _copy: dict[str, int]) -> None:
        self._resolved = list(self._present)
        entity = json.loads(self._caller.call("/v1/mentions/" + self._name).text)["entity"]
        for route in ("links", "network", "owners", "owners?on=1990-01-01"):
            answer = self._caller.call(f"/v1/entities/{entity}/{route}")
            named = sorted(owner for owner in self._present + self._erased if owner in answer.text)
            self._expect(f"those in {route}", named, [] if "on=" in route else sorted(self._present), answer.epoch)
            if route.startswith("owners"):
                own = next(it for it in json.loads(answer.text)["entities"] if it["id"] == entity)
                self._expect(f"an unknown one in {route}", own["has_unknown_owner"], bool(self._erased), answer.epoch)

    def _add_owner(self) -> None:
        self._revision += 1
        owner = f"{self._name}-owner{self._revision:04}"
        self._present.append(owner)
        name = "".join(self._rng.choices(string.ascii_lowercase, k=14)) + " Ltd"
        self._send("/v1/mentions", {"id": owner, "type": "company", "name": name})
        relations = [{"from": it, "kind": "owns", "start": "2001-01-01"} for it in self._present + self._erased]
        body = {"id": self._name, "type": "company", "name": self._company, "revision": self._revision}
        self._send("/v1/mentions", {**body, "relations": relations})


class Watchlist(Subject):
    """Ids of companies are added and removed, and the companies revised. The caller's user has no other list."""

    def __init__(self, caller: Caller, name: str, owner: Caller):
        super().__init__(caller, name)
        self._owner, self._path = owner, "/v1/watchlists/case"
        self._names = {
            f"{name}-{number}": "".join(self._rng.choices(string.ascii_lowercase, k=14)) + " Ltd"
            for number in range(COMPANIES)
        }
        self._entities: dict[str, str] = {}
        self._watched: set[str] = set()
        self._revised: set[str] = set()
        self._changes: list[tuple[str, dict, str]] = []
        for key in self._names:
            self._revise(key)
        self._change({"entities": []}, "PUT")

    def step(self) -> None:
        self._revise(self._rng.choice(sorted(self._names)))
        if self._entities:
            key = self._rng.choice(sorted(self._names))
            self._change({"remove" if key in self._watched else "add": [self._entities[key]]})
            self._watched ^= {key}
            self._check_ids()

    def try_late(self) -> None:
        self._owner.call(*self._rng.choice(self._changes), statuses=(200, 409))

    def check(self, _copy: dict[str, int]) -> None:
        self._check_ids()
        answer = self._owner.call(self._path + "/changes")
        shown = sorted(
            (it["id"], it.get("gained", []), it.get("lost", []), it.get("revised", []))
            for it in json.loads(answer.text)["entities"]
        )
        due = sorted((self._entities[key], [], [], [key]) for key in self._watched & self._revised)
        self._expect("the report", shown, due, answer.epoch)
        self._change({"seen": answer.epoch})
        self._revised.clear()
        for key in self._names:
            found = json.loads(self._caller.call("/v1/mentions/" + key).text)["entity"]
            self._expect(f"the entity of {key}", found, self._entities.setdefault(key, found), None)

    def _check_ids(self) -> None:
        shown = sorted(json.loads(self._owner.call(self._path).text)["entities"])
        self._expect("the ids", shown, sorted(self._entities[key] for key in self._watched), None)

    def _change(self, body: dict, method: str = "PATCH") -> None:
        """Nobody else changes the list. So a 409 means that an earlier try was stored."""
        version = json.loads(self._owner.call("/v1/watchlists").text)["version"]
        self._changes.append((f"{self._path}?version={version}", body, method))
        self._owner.call(*self._changes[-1], statuses=(200, 409))

    def _revise(self, key: str) -> None:
        self._revision += 1
        body = {"id": key, "type": "company", "name": self._names[key], "context": f"filing {self._revision}"}
        self._send("/v1/mentions", {**body, "revision": self._revision})
        self._revised.add(key)


def poll_until(caller: Caller, is_over: Callable[[], bool]) -> None:
    """Waits for one epoch after another, at any node."""
    newest = 0
    while not is_over():
        began = time.monotonic()
        epoch = json.loads(caller.call(f"/v1/snapshots/latest?after={newest}").text)["epoch"]
        took = time.monotonic() - began
        held = epoch > newest or (epoch == newest and took > 0.9 * LONG_POLL)
        caller.record.probe("forward", held, f"a wait for the epoch after {newest} gave {epoch} in {took:.2f} s")
        newest = max(newest, epoch)


def _reached(start: str, steps: list[tuple[str, str]]) -> set[str]:
    reached = {start}
    while more := {to for at, to in steps if at in reached} - reached:
        reached |= more
    return reached
