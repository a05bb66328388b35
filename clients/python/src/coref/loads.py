"""Makes sure, before a table is sent, that none of its rows takes the place of another."""

import json
import logging
import random
import tempfile
from collections.abc import Iterable, Sequence
from itertools import zip_longest
from pathlib import Path

from . import jar
from .errors import BadInput, Refused
from .records import Json
from .transport import Transport

_HALF_SAMPLE = 1000
_SAMPLE_BYTES = 2 << 20
_NAMES_OTHERS = 409
_ANSWER_TOO_LARGE = 422
_IDS_PER_REQUEST = 250


def samples_of(lines: Iterable[bytes]) -> list[list[bytes]]:
    """As TableSample for the commands. Raises `ValueError` if different rows have one id and revision."""
    bodies: dict[tuple[str, int], int] = {}
    first: list[Json] = []
    others: list[Json] = []
    chance = random.Random(0)
    for index, line in enumerate(lines):
        row = json.loads(line)
        if not row["id"] or not row["name"]:
            detail = f"The mention at index {index}: its id or its name is empty. Nothing was stored."
            raise BadInput(detail, 400, {"detail": detail})
        if bodies.setdefault((row["id"], row.get("revision", 0)), hash(line)) != hash(line):
            raise ValueError(
                f"Different rows have the same id, such as {row['id']!r}, and only one of them would be resolved."
                ' Give each its own id, or tell the newest by a column "revision". Nothing was stored.'
            )
        row["context"] = row["doc"] = None
        if index < 2 * _HALF_SAMPLE:
            (first if index < _HALF_SAMPLE else others).append(row)
        elif (place := chance.randrange(index + 1 - _HALF_SAMPLE)) < _HALF_SAMPLE:
            others[place] = row
    both = _within_limit(row for pair in zip_longest(first, others) for row in pair if row)
    # In a long table the first rows must not outvote all the rest.
    rest = _within_limit(others) if len(bodies) > 2 * _HALF_SAMPLE else []
    return [sample for sample in (both, rest) if sample]


def _within_limit(rows: Iterable[Json]) -> list[bytes]:
    sample, size = [], 0
    for row in rows:
        line = json.dumps(row, ensure_ascii=False).encode(errors="backslashreplace")
        if size + len(line) < _SAMPLE_BYTES:
            sample.append(line)
            size += len(line) + 1
    return sample


def draw_number(transport: Transport) -> int:
    return int(_post(transport, [], {})["load"])


def check(transport: Transport, samples: Iterable[Sequence[bytes]], source: Json) -> None:
    """Raises `Refused` if a sample's ids mostly name other people already."""
    answers = [_post(transport, sample, source) for sample in samples]
    if strangers := max(answer["strangers"] for answer in answers):
        logging.getLogger("coref").warning(
            "At least %d ids name someone else already. Without a higher revision, their rows become conflicts",
            strangers,
        )
    if erased := max(answer["erased"] for answer in answers):
        logging.getLogger("coref").warning("At least %d rows have erased ids, and stay erased", erased)


def check_history(transport: Transport, rows: str, ids: Sequence[str]) -> None:
    """Raises `ValueError` if the converted file of BODS lacks statements about the stored mentions with these ids."""
    with tempfile.TemporaryDirectory() as folder:
        stored = Path(folder, "stored.ndjson")
        with stored.open("w", encoding="utf-8") as lines:
            for start in range(0, len(ids), _IDS_PER_REQUEST):
                lines.writelines(
                    json.dumps(it) + "\n" for it in _holders(transport, ids[start : start + _IDS_PER_REQUEST])
                )
        if stored.stat().st_size:
            jar.run("CheckHistoryCommand", [rows, str(stored)])


def _holders(transport: Transport, ids: Sequence[str]) -> list[Json]:
    try:
        answer = transport.send("POST", "/v1/relations/holders", body=json.dumps({"ids": ids}).encode())
    except Refused as refusal:
        if refusal.status != _ANSWER_TOO_LARGE or len(ids) == 1:
            raise
        return _holders(transport, ids[: len(ids) // 2]) + _holders(transport, ids[len(ids) // 2 :])
    return [it["mention"] for it in answer.confirm("mentions")["mentions"]]


def _post(transport: Transport, sample: Sequence[bytes], source: Json) -> Json:
    try:
        return transport.send("POST", "/v1/loads", source, b"\n".join(sample) + b"\n").confirm("load")
    except BadInput as refusal:
        # The service counts the lines of the sample, which the caller does not know.
        error = refusal.problem["errors"][0]
        id = json.loads(sample[error["line"] - 1])["id"]
        raise BadInput(f"The row {id!r}: {error['detail']}. Nothing was stored.", 400, refusal.problem) from None
    except Refused as refusal:
        if refusal.status != _NAMES_OTHERS:
            raise
        advice = "Pass a new `source` to keep both, or `shared_ids=True` if these rows are to replace those."
        raise Refused(f"{refusal}. {advice} Nothing was stored.", refusal.status, refusal.problem) from None
