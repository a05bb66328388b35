"""Clients that withdraw mentions and correct one-line filings.

Each subject has one client, which repeats a request until it is acknowledged. So the documents leave the subject
only one state, which every snapshot from E+2 on has to show. `Newcomers` has the one exception.
"""

import contextlib
import http.client
import json
import random
from collections.abc import Callable, Iterator
from typing import NamedTuple
from urllib.parse import quote

from ..record import Record
from ..waiting import wait_for
from .api import request

GIVEN_NAMES = "Amara Bruno Chiyo Dmitri Esther Farid Greta Hamish Ingrid Joaquin Kwame Leonie".split()
SURNAMES = "Okafor Lindqvist Tanaka Moreau Petrov Haddad Whitfield Castillo Nguyen Brandt Zielinski Rao".split()
PARTIES = 7
SUBJECTS = 3
"""Of each kind, for each client."""


class Answer(NamedTuple):
    status: int
    epoch: int | None
    text: str


class Caller:
    """Repeats each request at any node until it is answered. The other clients' judges ignore its events."""

    def __init__(self, record: Record, urls: list[str], token: str, timeout: float, rng: random.Random):
        self.record, self.rng = record, rng
        self._urls, self._token, self._timeout = urls, token, timeout

    def call(self, path: str, body: dict | None = None, method: str = "GET", statuses: tuple = (200,)) -> Answer:
        answer = wait_for(lambda: self._try(path, body, method), self._timeout, every=0.2)
        if not answer or answer.status not in statuses:
            raise RuntimeError(f"{method} {path} with {body} got {answer}")
        return answer

    def ticket(self) -> int:
        return json.loads(self.call("/v1/loads", method="POST").text)["load"]

    def _try(self, path: str, body: dict | None, method: str) -> Answer | None:
        url, start, answer = self.rng.choice(self._urls), self.record.now(), None
        with contextlib.suppress(OSError, http.client.HTTPException):
            response, text = request(url, path, self._token, body and json.dumps(body).encode(), 4, method)
            epoch = response.getheader("Coref-Epoch")
            answer = Answer(response.status, epoch and int(epoch), text.decode())
        asked = {"node": url, "method": method, "path": path, "sent": body}
        self.record.add("correction", **asked, answer=answer, start=start, end=self.record.now())
        return answer if answer and answer.status not in (429, 503) else None


class Subject:
    def __init__(self, caller: Caller, name: str):
        self._caller, self._rng, self._name = caller, caller.rng, name
        self._revision = 0
        self._sent: list[tuple[str, dict]] = []

    def try_late(self) -> None:
        """An earlier request arrives once more, which has to change nothing."""
        self._caller.call(*self._rng.choice(self._sent), "POST")

    def _send(self, path: str, body: dict) -> None:
        self._sent.append((path, body))
        self._caller.call(path, body, "POST")

    def _expect(self, what: str, shown: object, due: object, epoch: int | None) -> None:
        detail = f"epoch {epoch} has {due} as {what} of {self._name}; it shows {shown}"
        self._caller.record.probe("withdrawals", shown == due, detail)


class Mention(Subject):
    """It is revised, withdrawn in both ways, and sent again with a ticket."""

    def __init__(self, caller: Caller, name: str):
        super().__init__(caller, name)
        self._person = f"{self._rng.choice(GIVEN_NAMES)} {self._rng.choice(SURNAMES)}"
        self._is_present = self._needs_revision = False
        self._revise()

    def step(self) -> None:
        self._rng.choice([self._revise, self._withdraw, self._withdraw_revision, self._send_again])()

    def check(self, copy: dict[str, int]) -> None:
        answer = self._caller.call("/v1/mentions/" + self._name, statuses=(200, 404))
        shown = json.loads(answer.text)["mention"]["revision"] if answer.status == 200 else None
        due = self._revision if self._is_present else None
        self._expect("the revision", shown, due, answer.epoch)
        self._expect("the feed's revision", copy.get(self._name), due, answer.epoch)

    def _revise(self) -> None:
        self._revision += 1
        self._send("/v1/mentions", self._body())
        self._is_present, self._needs_revision = True, False

    def _withdraw(self) -> None:
        self._send(f"/v1/withdrawals?ticket={self._caller.ticket()}", {"id": self._name})
        self._is_present = False

    def _withdraw_revision(self) -> None:
        self._send("/v1/withdrawals", {"id": self._name, "revision": self._revision})
        self._is_present, self._needs_revision = False, True

    def _send_again(self) -> None:
        self._send(f"/v1/mentions?ticket={self._caller.ticket()}", self._body())
        self._is_present = not self._needs_revision

    def _body(self) -> dict:
        return {"id": self._name, "type": "person", "name": self._person, "revision": self._revision}


class Newcomers:
    """Which parties of a filing's last line are withheld: the new ones, if the line lacks an erased party.

    Requests that no snapshot has shown yet have no order. So an erasure may count for a line that came just before it,
    and a party may still be new though a line just before had it.
    """

    def __init__(self) -> None:
        self._surely_stored: set[str] = set()
        self._maybe_stored: set[str] = set()
        self._unread_lines: list[set[str]] = []
        self.must_be_withheld: set[str] = set()
        self.may_be_withheld: set[str] = set()
        self.sent_before: set[str] = set()
        """Those that an earlier line may have stored. A later try serves them, even if the first was reported."""

    def send(self, line: set[str], erased: set[str]) -> None:
        self._unread_lines.append(line)
        self.sent_before = line & self._maybe_stored
        self.must_be_withheld = set() if erased <= line else line - self._maybe_stored
        self._maybe_stored |= line - self.must_be_withheld

    def read(self, served: set[str], erased: set[str]) -> None:
        """All that was sent is in force now."""
        if self._unread_lines:
            last = self._unread_lines[-1]
            self.may_be_withheld = set() if erased <= last else last - self._surely_stored
        self._surely_stored.update(served, *(line for line in self._unread_lines if erased <= line))
        self._unread_lines.clear()


class Filing(Subject):
    """Each revision has its first party and some of the others, in any order. A few of those are erased."""

    def __init__(self, caller: Caller, name: str):
        super().__init__(caller, name)
        names = zip(self._rng.sample(GIVEN_NAMES, PARTIES), self._rng.sample(SURNAMES, PARTIES), strict=True)
        self._first, *self._others = map(" ".join, names)
        self._ids: dict[str, str] = {}
        self._erased: set[str] = set()
        self._parties: list[str] = []
        self._newcomers = Newcomers()
        self._correct()

    def step(self) -> None:
        erasable = sorted(self._ids.keys() - self._erased - {self._first})
        if erasable and len(self._erased) < 2 and self._rng.random() < 0.1:
            self.erase(self._rng.choice(erasable))
        else:
            self._correct()

    def check(self, copy: dict[str, int]) -> None:
        answer = self._caller.call("/v1/documents/" + self._name)
        listed = [row["mention"] for row in json.loads(answer.text)["mentions"]]
        withheld = self._check_withheld({it["name"] for it in listed}, answer.epoch)
        due = sorted((party, self._revision) for party in set(self._parties) - self._erased - withheld)
        self._expect("the parties", sorted((it["name"], it["revision"]) for it in listed), due, answer.epoch)
        for it in listed:
            self._expect(f"the id for {it['name']}", it["id"], self._ids.setdefault(it["name"], it["id"]), answer.epoch)
        self._expect("the number of ids ever used", len(set(self._ids.values())), len(self._ids), answer.epoch)
        followed = {key: revision for key, revision in copy.items() if key.startswith(self._name + "#")}
        self._expect("the feed's parties", followed, {it["id"]: self._revision for it in listed}, answer.epoch)

    def erase(self, party: str) -> None:
        self._caller.call("/v1/mentions/" + quote(self._ids[party]), method="DELETE")
        self._erased.add(party)

    def send_line(self, parties: list[str]) -> None:
        self._revision += 1
        self._parties = parties
        self._newcomers.send(set(parties), self._erased)
        mentions = [{"type": "person", "name": party} for party in parties]
        self._send("/v1/mentions", {"doc": self._name, "revision": self._revision, "mentions": mentions})

    def _correct(self) -> None:
        parties = [self._first, *self._rng.sample(self._others, self._rng.randrange(PARTIES))]
        self._rng.shuffle(parties)
        self.send_line(parties)

    def _check_withheld(self, served: set[str], epoch: int | None) -> set[str]:
        """Gives the parties that have to be missing: those that a conflict reports, and that the rule withholds."""
        newcomers = self._newcomers
        newcomers.read(served, self._erased)
        if not self._erased:
            return set()
        conflict_id = f"{self._name}#withheld-in-{self._revision}"
        conflicts = [it for it in _conflicts(self._caller) if it["id"] == conflict_id]
        places = {place for it in conflicts for place in it["rejected"]["_withheld"]["places"]}
        reported = {dict(enumerate(self._parties, 1)).get(place, f"place {place}") for place in places}
        due = (reported & newcomers.may_be_withheld) | newcomers.must_be_withheld
        self._expect("the parties reported as withheld", sorted(reported), sorted(due), epoch)
        told = [word for party in self._parties for word in party.split() if word in json.dumps(conflicts)]
        self._expect("the names in the conflict", told, [], epoch)
        return due - (served & newcomers.sent_before)


def _conflicts(caller: Caller) -> Iterator[dict]:
    cursor = ""
    while cursor is not None:
        page = json.loads(caller.call("/v1/conflicts?limit=1000" + (cursor and "&cursor=" + quote(cursor, ""))).text)
        yield from page["conflicts"]
        cursor = page["next"]


def mentions_and_filings(caller: Caller, prefix: str) -> list:
    return [kind(caller, f"{prefix}{kind.__name__}{n}") for kind in (Mention, Filing) for n in range(SUBJECTS)]


def correct_until(caller: Caller, prefix: str, subjects_of: Callable[..., list], is_over: Callable[[], bool]) -> None:
    """Changes its subjects, waits until that is due, and reads them. The last reading begins after `is_over`."""
    followed, copy = _newest_epoch(caller), {}
    subjects = subjects_of(caller, prefix)
    is_last = False
    while not is_last:
        is_last = is_over()
        for subject in subjects:
            for _ in range(caller.rng.randrange(3)):
                subject.step()
            if caller.rng.random() < 0.6:
                subject.try_late()
        _await_due_epoch(caller, prefix)
        changes = caller.call(f"/v1/changes/mentions?from={followed}")
        followed = changes.epoch
        for row in map(json.loads, changes.text.splitlines()):
            if row["kind"] in ("withdrawn", "erased"):
                copy.pop(row["id"], None)
            elif "mention" in row:
                copy[row["id"]] = row["mention"].get("revision", 0)
        for subject in subjects:
            subject.check(copy)


def _await_due_epoch(caller: Caller, prefix: str) -> None:
    """Epochs stop when nothing waits, so each is brought on by a new mention."""
    due = _newest_epoch(caller) + 2
    while (epoch := _newest_epoch(caller)) < due:
        caller.call("/v1/mentions", {"id": f"{prefix}after{epoch}", "type": "company", "name": "Quill Ltd"}, "POST")
        wait_for(lambda epoch=epoch: _newest_epoch(caller) > epoch, 5)


def _newest_epoch(caller: Caller) -> int:
    return json.loads(caller.call("/v1/snapshots/latest").text)["epoch"]
