"""The calls of `Client` that list the model's doubts, and that tune it. docs/analysts.md explains them."""

import json
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import Literal

from .reading import Reader
from .records import Entity, Json, Mention, parse


@dataclass(frozen=True)
class Suggestion:
    """A decision that may be right, with the probability that it is. `mentions` has an id from each side."""

    kind: Literal["same", "different"]
    entities: list[Entity]
    confidence: float
    reason: Literal["close_call", "same_identifier", "other_birth_date", "branch"]
    mentions: list[str]
    terms: Mapping[str, int]
    apart: list[str] = field(default_factory=list)
    apart_size: int = 0
    id: str | None = None


@dataclass(frozen=True)
class Question:
    """Whether the mentions of `first` and those of `second` name the same person or company."""

    id: str
    first: list[Mention]
    second: list[Mention]


@dataclass(frozen=True)
class Tuning:
    """`person` and `company` each have an `offset`, a `temperature` and `weights`."""

    strictness: float
    learned: bool
    person: Json
    company: Json


class Review(Reader):
    def suggestions(self, entity: str | None = None) -> Iterator[Suggestion]:
        """The doubtful merges and cuts of one entity or, the larger entities first, of all."""
        for page in self._pages("/v1/suggestions", entity=entity):
            for item in page["suggestions"]:
                entities = [parse(Entity, {"epoch": page["epoch"], **one}) for one in item["entities"]]
                yield parse(Suggestion, item | {"entities": entities})

    def questions(self, limit: int = 50) -> list[Question]:
        """Up to 50 close calls, drawn anew by each call. Their answers go to `tune`."""
        return [
            Question(asked["id"], _mentions(asked["first"]), _mentions(asked["second"]))
            for asked in self._get("/v1/questions", limit=limit)["questions"]
        ]

    def tuning(self) -> Tuning:
        """That of the newest snapshot's model."""
        return parse(Tuning, self._get("/v1/tuning")["in_force"])

    def tune(
        self, *, strictness: float | None = None, answers: Mapping[str, bool] | None = None, dry_run: bool = False
    ) -> Json:
        """Has a refit change the model, and returns the `wanted` tuning and the answers' `effect`.

        `answers` says for each question's id whether the two are the same. They replace all earlier ones,
        so `answers={}` undoes what was learned. Needs the admin right.
        """
        body: Json = {} if strictness is None else {"strictness": strictness}
        if answers is not None:
            body["answers"] = [{"question": id, "same": same} for id, same in answers.items()]
        query = {"preview": str(dry_run).lower()}
        return self._transport.send("POST", "/v1/tuning", query, json.dumps(body).encode()).json()


def _mentions(side: list[Json]) -> list[Mention]:
    return [parse(Mention, mention) for mention in side]
