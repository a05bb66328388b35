"""Analysts who merge and split whole entities, while mentions of those entities are added, revised and erased.

Each case has people of its own, on whom no other client decides. So none of these decisions can be contradicted.
"""

import itertools
import json
import random
from collections.abc import Callable, Generator, Iterator

from . import mentions
from .api import Api
from .erasers import Erasers
from .readers import Readers
from .writers import Writers

FILINGS = 6
"""Of each person, at first."""
CHANGES = 8
"""So many follow each decision."""
IN_DOUBT = (None, 429, 503)

Steps = Iterator[None]


class EntityAnalysts:
    def __init__(
        self,
        api: Api,
        writers: Writers,
        readers: Readers,
        erasers: Erasers,
        urls: list[str],
        may_erase: Callable[[], bool],
    ) -> None:
        self._api = api
        self._writers = writers
        self._readers = readers
        self._erasers = erasers
        self._urls = urls
        self._may_erase = may_erase
        self._listings = itertools.count()
        self._made: list[tuple[str, dict]] = []

    def steps(self, rng: random.Random) -> Steps:
        """One case after another, without end. It yields between requests, each of which goes to any node."""
        while True:
            yield from self._case(rng)

    def ask(self, rng: random.Random) -> None:
        """Reads a decision and some of its mentions in quick succession, so that most come from one epoch."""
        if self._made:
            decision, binding = rng.choice(self._made[-rng.choice([4, 4, len(self._made)]) :])
            url = rng.choice(self._urls)
            self._api.call(url, "entity-decision", f"/v1/decisions/{decision}", binding=binding)
            for mention_id in rng.sample(binding["bound"], min(4, len(binding["bound"]))):
                self._readers.look_up(mention_id, url, shared=False)

    def _case(self, rng: random.Random) -> Steps:
        people = [mentions.subject(4 * rng.randrange(10**8, 10**9) + 1) for _ in range(2)]
        filings = [self._filing(person) for person in people for _ in range(FILINGS)]
        yield from self._send(rng, filings)
        epoch, entities = yield from self._entities_of(rng, filings[0]["id"], filings[-1]["id"])
        own = {filing["id"] for filing in filings}
        if len(entities) != 2 or not all(1 < len(ids) and own.issuperset(ids) for ids in entities.values()):
            return
        binding = _binding(rng, epoch, entities)
        for _ in range(rng.choice([0, 0, 1, 3])):
            yield from self._change(rng, people, filings)
        made = yield from self._repeated(rng, lambda url: self._decide(url, binding))
        if made["status"] != 200:
            return
        path = f"/v1/decisions/{made['body']['id']}"
        self._made.append((made["body"]["id"], binding))
        for _ in range(CHANGES):
            if (choice := rng.random()) < 0.1:
                yield from self._repeated(rng, lambda url: self._revoke(url, path, binding))
            elif choice < 0.25:
                yield from self._repeated(rng, lambda url: self._decide(url, binding))
            else:
                yield from self._change(rng, people, filings)

    def _entities_of(self, rng: random.Random, *ids: str) -> Generator[None, None, tuple[int, dict[str, list[str]]]]:
        """An epoch, and the mentions that the entities of these have in it."""
        while True:
            yield
            url = rng.choice(self._urls)
            answers = [self._readers.look_up(mention_id, url, shared=False) for mention_id in ids]
            if any(answer["status"] != 200 for answer in answers):
                continue
            pages = [self._entity(url, answer["body"]["entity"]) for answer in answers]
            if all(page["status"] == 200 and page["epoch"] == pages[0]["epoch"] for page in pages):
                bodies = [page["body"] for page in pages]
                return pages[0]["epoch"], {body["id"]: [version.id for version in body["mentions"]] for body in bodies}

    def _entity(self, url: str, entity: str) -> dict:
        listing = f"case {next(self._listings)}"
        return self._api.call(url, "entity", f"/v1/entities/{entity}?limit=200", id=entity, listing=listing)

    def _change(self, rng: random.Random, people: list[tuple], filings: list[dict]) -> Steps:
        """A filing is added or erased, or is revised to name the other person or a stranger."""
        at, choice = rng.randrange(len(filings)), rng.random()
        if choice < 0.3:
            yield from self._send(rng, [self._filing(rng.choice(people))])
        elif choice < 0.5 and self._may_erase():
            self._erasers.erase(rng.choice(self._urls), filings[at]["id"])
            yield
        else:
            _, name, attrs = rng.choice([*people, mentions.subject(4 * rng.randrange(10**8, 10**9) + 1)])
            filings[at] = {**filings[at], "name": name, "attrs": attrs, "revision": filings[at].get("revision", 0) + 1}
            yield from self._send(rng, [filings[at]])

    def _filing(self, person: tuple) -> dict:
        kind, name, attrs = person
        return {"id": self._writers.new_id(), "type": kind, "name": name, "attrs": attrs}

    def _send(self, rng: random.Random, content: list[dict]) -> Steps:
        batch = self._writers.batch_of(rng, content, reused=False)
        yield from self._repeated(rng, lambda url: self._writers.send(url, batch))

    def _repeated(self, rng: random.Random, attempt: Callable[[str], dict]) -> Generator[None, None, dict]:
        while True:
            exchange = attempt(rng.choice(self._urls))
            yield
            if exchange["status"] not in IN_DOUBT:
                return exchange

    def _decide(self, url: str, binding: dict) -> dict:
        body = {"kind": binding["kind"], "epoch": binding["as_of"], "author": "checker"}
        if binding["kind"] == "same":
            body.update(entities=binding["entities"])
        else:
            body.update(entity=binding["entities"][0], apart=binding["apart"])
        return self._write(url, "decide-entities", "/v1/decisions", data=json.dumps(body).encode(), binding=binding)

    def _revoke(self, url: str, path: str, binding: dict) -> dict:
        return self._write(url, "revoke-entities", f"{path}?author=checker", method="DELETE", binding=binding)

    def _write(self, url: str, op: str, path: str, **request: object) -> dict:
        exchange = self._api.rule(url, op, path, **request)
        if exchange["status"] == 200:
            self._readers.latest(None, url)
        return exchange


def _binding(rng: random.Random, epoch: int, entities: dict[str, list[str]]) -> dict:
    """A decision on these entities, with the mentions that it binds."""
    if rng.random() < 0.5:
        bound = list(itertools.chain(*entities.values()))
        return {"kind": "same", "as_of": epoch, "entities": sorted(entities), "bound": bound, "apart": []}
    entity, bound = rng.choice(sorted(entities.items()))
    apart = rng.sample(bound, rng.randrange(1, len(bound)))
    return {"kind": "different", "as_of": epoch, "entities": [entity], "bound": bound, "apart": apart}
