"""The call of `Client` that screens a list."""

import json
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

from .errors import BadInput, Refused
from .inputs import Input, Rows, lines_of
from .reading import Reader, source_filter
from .records import Entity, Json, Reason, parse

# Few enough that a busy service answers before it is taken for silent.
_REQUEST_ROWS = 250
_REQUEST_BYTES = 1 << 19


@dataclass(frozen=True)
class Match:
    """`confidence` is the model's probability, at most 0.99. `name_score` is 100 for the very name.

    `matched` has the entity's name that is like the row's, and the row's identifiers and contacts that it has.
    """

    entity: Entity
    confidence: float
    name_score: int
    terms: Mapping[str, int]
    estimated: bool
    matched: list[Reason] = field(default_factory=list)


@dataclass(frozen=True)
class Screened:
    """A row's id, and its matches, the best first. If `incomplete` gives a reason, the row is not cleared."""

    id: str
    matches: list[Match]
    incomplete: str | None = None


class Screening(Reader):
    def match(
        self, rows: Input, *, limit: int | None = None, sources: str | Iterable[str] | None = None
    ) -> list[Screened]:
        """The entities that each row may be about. It takes what `ingest` takes, and stores nothing.

        Each mention of a filing is a row. With `sources`, each entity has a mention of one of them.
        Without a `limit`, a row gets five, or up to 20 with strong evidence.
        """
        query = {"limit": limit, "source": source_filter(sources)}
        screened: list[Screened] = []
        sent = 0
        # A frame's rows are often sent next, so they are not used up.
        with lines_of(rows.copy() if isinstance(rows, Rows) else rows, None) as lines:
            for batch in _batches(lines):
                screened += self._screen(batch, query, sent)
                sent += len(batch)
        return screened

    def _screen(self, batch: list[bytes], query: Json, before: int) -> list[Screened]:
        try:
            answer = self._transport.send("POST", "/v1/matches", query, b"\n".join(batch))
        except BadInput as refusal:
            if not (errors := refusal.problem.get("errors")):
                raise
            detail = f"The row at index {before + errors[0]['line'] - 1}: {errors[0]['detail']}."
            raise BadInput(detail, refusal.status, refusal.problem) from None
        lines = answer.body.splitlines()
        if "Coref-Epoch" not in answer.headers or len(lines) != sum(map(_rows_in, batch)):
            raise Refused(f"{answer.url} did not answer as coref does; check the URL.", answer.status, {})
        return [_screened(json.loads(line), int(answer.headers["Coref-Epoch"])) for line in lines]


def _screened(line: Json, epoch: int) -> Screened:
    matches = (match | {"entity": parse(Entity, {"epoch": epoch, **match["entity"]})} for match in line["matches"])
    return Screened(line["id"], [parse(Match, match) for match in matches], line.get("incomplete"))


def _rows_in(line: bytes) -> int:
    fields = json.loads(line)
    has_name = any(key.strip().lower() == "name" and value is not None for key, value in fields.items())
    return len(fields["mentions"]) if isinstance(fields.get("mentions"), list) and not has_name else 1


def _batches(lines: Iterable[bytes]) -> Iterator[list[bytes]]:
    batch: list[bytes] = []
    size = rows = 0
    for line in lines:
        more = _rows_in(line)
        if batch and (rows + more > _REQUEST_ROWS or size >= _REQUEST_BYTES):
            yield batch
            batch, size, rows = [], 0, 0
        batch.append(line)
        size, rows = size + len(line), rows + more
    if batch:
        yield batch
