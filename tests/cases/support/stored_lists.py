"""A model of one user's stored watchlists, which `random-histories` changes at random and compares with the service."""

import json
import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

NAMES = ("case-17", "a.b", "0")

Call = Callable[..., Any]
"""Takes a method, a path and perhaps a body, and gives an `answers.Reply`."""

Expect = Callable[[bool, str, object], object]


@dataclass
class StoredList:
    entities: list[str]
    seen: int


class StoredLists:
    def __init__(self, seed: int, expect: Expect) -> None:
        self.lists: dict[str, StoredList] = {}
        self.chance = random.Random(seed)  # Its own, so that the lists do not change the course of a history.
        self._expect = expect
        self._sent: list[tuple[str, str, str]] = []

    def forget(self) -> None:
        """An export does not have them."""
        self.lists, self._sent = {}, []

    def compare(self, call: Call) -> None:
        """Whatever was killed since, and however late an earlier request comes again."""
        if self._sent:
            late = self.chance.choice(self._sent)
            self._expect(call(*late).status == 409, "a late change of a watchlist is taken", late)
        listed = call("GET", "/v1/watchlists").json["watchlists"]
        right = [{"name": name, "size": len(it.entities), "seen": it.seen} for name, it in sorted(self.lists.items())]
        self._expect(listed == right, "stored watchlists", f"{listed}, not {right}")
        for name, stored in self.lists.items():
            got = call("GET", f"/v1/watchlists/{name}").json.get("entities")
            self._expect(got == stored.entities, "ids of a stored watchlist", f"{got}, not {stored.entities}")

    def change(self, call: Call, ids: Sequence[str], epoch: int) -> None:
        name = self.chance.choice(NAMES)
        some = self.chance.sample(ids, min(len(ids), self.chance.choice((1, 5, 30))))
        old = self.lists.get(name)
        method = self.chance.choice(("PUT", "PATCH", "PATCH", "PATCH", "PATCH", "PATCH", "DELETE"))
        body: dict[str, Any] = {"seen": epoch} if not old or self.chance.random() < 0.4 else {}
        seen = old.seen if old and not body else epoch
        if method == "PUT":
            body["entities"] = some + some[:1]
            self.lists[name] = StoredList(some, seen)
        elif method == "PATCH":
            body |= {"add": some, "remove": [it for it in (old.entities if old else ()) if self.chance.random() < 0.1]}
            kept = [it for it in (old.entities if old else ()) if it not in body["remove"]]
            self.lists[name] = StoredList(list(dict.fromkeys(kept + some)), seen)
        else:
            self.lists.pop(name, None)
        while True:  # A 409 follows a try whose answer was lost.
            version = call("GET", "/v1/watchlists").json["version"]
            request = method, f"/v1/watchlists/{name}?version={version}", "" if method == "DELETE" else json.dumps(body)
            if (status := call(*request).status) != 409:
                break
        self._expect(status == 200, "a change of a watchlist is refused", request)
        self._sent.append(request)

    def report(self, ask: Call, name: str, first: int) -> tuple[list[dict[str, Any]], list[str]]:
        """The changed and the unknown ids of all pages. `ask` takes a path and parameters."""
        changed: list[dict[str, Any]] = []
        unknown: list[str] = []
        start, cursor = {"from": None if first == self.lists[name].seen else first}, None
        while True:
            limit = self.chance.choice((1, 2, 10, 1000))
            page = ask(f"/v1/watchlists/{name}/changes", limit=limit, cursor=cursor, **start).json
            fits = len(page["entities"]) + len(page["unknown"]) <= limit and page["from"] == first
            self._expect(fits, "page of a stored watchlist", page)
            changed += page["entities"]
            unknown += page["unknown"]
            if not (cursor := page["next"]):
                break
        named = [change["id"] for change in changed] + unknown
        once = len(set(named)) == len(named) and set(named) <= set(self.lists[name].entities)
        self._expect(once, "ids in the report of a stored watchlist", named)
        return changed, unknown
