"""Saves every entity id that a service shows, in every epoch, and has the checker's oracle judge what each id opens."""

import json
import re
import sys
from collections.abc import Iterable
from pathlib import Path

from answers import Client
from harness import log, parse_assignment, require

sys.path.insert(0, str(Path(__file__).parents[2] / "checker"))
from corefcheck.id_feed import FOLLOWING, IdFeed, parse_redirects  # noqa: E402, F401
from corefcheck.id_oracle import Answer, Finding, IdOracle  # noqa: E402


def opens(client: Client, entity_id: str) -> Answer:
    reply = client.call("GET", f"/v1/entities/{entity_id}?limit=1")
    require(reply.status in (200, 300, 404), f"{entity_id} gave {reply.status}: {reply.body[:300]!r}")
    return Answer.of(reply.status, reply.json)


def offers(client: Client, entity_id: str, *entities: str) -> bool:
    """Whether the id answers 300 with exactly these candidates."""
    answer = opens(client, entity_id)
    return answer.status == 300 and sorted(answer.entities) == sorted(entities)


def changes(client: Client, since: int, to: int) -> list[dict]:
    page = client.get("/v1/changes", **{"from": since}, to=to, limit=1000)
    listed = page["changes"]
    while page["next"]:
        page = client.get("/v1/changes", cursor=page["next"], limit=1000)
        listed += page["changes"]
    return listed


class SavedIds:
    """It outlives a service, so it can follow one that is restored or upgraded."""

    def __init__(self) -> None:
        self.oracle = IdOracle()
        self.findings: list[Finding] = []
        self._lines: set[bytes] = set()
        self._bodies: dict[str, dict] = {}

    def follow(self, client: Client) -> "SavedIds":
        """Reads each epoch up to a settled one. It leaves out those that a purge has retired or a restore skipped."""
        first = newest = client.settle()["epoch"]
        while first > self.oracle.epoch and client.call("GET", f"/v1/snapshots/{first}").status == 200:
            first -= 1
        for epoch in range(first + 1, newest + 1):
            replies = [client.call("GET", f"/v1/snapshots/{epoch}/{kind}") for kind in ("assignments", "mentions")]
            if all(reply.status == 200 for reply in replies):
                skipped = changes(client, self.oracle.epoch, epoch) if epoch > self.oracle.epoch + 1 else []
                assignments, mentions = (reply.body for reply in replies)
                self.findings += self.observe(epoch, parse_assignment(assignments), mentions.splitlines(), skipped)
        return self

    def observe(
        self, epoch: int, entity_of: dict[str, str], mentions: Iterable[bytes], feed: Iterable[dict]
    ) -> list[Finding]:
        """`feed` has the changes of entities since the last snapshot that was observed."""
        lines, revised, replaced = set(mentions), set(), set()
        for new in map(json.loads, lines - self._lines):
            old, self._bodies[new["id"]] = self._bodies.get(new["id"]), new
            if old and (_evidence(old) != _evidence(new) or epoch > self.oracle.epoch + 1):
                (replaced if plainly_differ(old, new) else revised).add(new["id"])
        self._lines = lines
        in_feed = {subject["entity"] for change in feed for subject in (change, *change["into"])}
        return self.oracle.observe(epoch, entity_of, revised, replaced, in_feed)

    def judge(self, client: Client) -> list[Finding]:
        """All findings so far, with those on what each id that is out of use answers now."""
        self.follow(client)
        for entity_id in self.oracle.retired():
            self.findings += self.oracle.judge(entity_id, opens(client, entity_id))
        return self.findings

    def misled(self, client: Client, entities: dict[str, str]) -> list[str]:
        """Those of these ids that do not open the entity given for them, and those on which the oracle has a finding.

        A 300 with that entity is right only for an id that was once shown for mentions of which it has under half.
        """
        for finding in self.judge(client)[:3]:
            log(str(finding))
        wrong = [finding.entity_id for finding in self.findings]
        for entity_id, entity in entities.items():
            answer, has = opens(client, entity_id), self.oracle.showings[entity][-1].mentions
            in_doubt = any(2 * len(it.mentions & has) < len(it.mentions) for it in self.oracle.showings[entity_id])
            if answer != (200, (entity,)) and not (in_doubt and answer.status == 300 and entity in answer.entities):
                log(f"{entity_id} should open {entity}, and answers {answer}")
                wrong.append(entity_id)
        return sorted(set(wrong))


def _evidence(mention: dict) -> dict:
    return {field: value for field, value in mention.items() if field != "revision"}


def plainly_differ(old: dict, new: dict) -> bool:
    """Nobody could take the two bodies for one party. The service may well find more that are not."""

    def initials(mention: dict) -> set[str]:
        return {word[0] for word in re.findall(r"\w+", mention["name"].lower())}

    def values(mention: dict) -> set[str]:
        return {str(value).lower() for value in mention.get("attrs", {}).values()}

    has_values = bool(values(old) and values(new))
    return has_values and values(old).isdisjoint(values(new)) and initials(old).isdisjoint(initials(new))
