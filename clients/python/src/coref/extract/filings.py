"""Writes a tagged document in the form that `coref ingest` and `coref resolve` read."""

import json
from collections.abc import Iterator

from .records import TaggedDocument

# Half of what the service takes in one line, which leaves room for the name of a source.
_MAX_MENTION_BYTES = 1 << 19


def lines(document: TaggedDocument, revision: int) -> Iterator[bytes]:
    """One filing, or for a very long document several: ID, ID-2 and so on.

    A document without names has a line too, which withdraws what an earlier run found in it.
    """
    parts: list[list[dict[str, str]]] = [[]]
    size = 0
    for name in document.names:
        mention = {"type": name.type, "name": name.text, "context": name.sentence, "_url": name.url}
        length = len(_encode(mention))
        size += length
        if size > _MAX_MENTION_BYTES:
            parts.append([])
            size = length
        parts[-1].append(mention)
    date = {"date": document.date} if document.date else {}
    for number, mentions in enumerate(parts, start=1):
        doc = document.id if number == 1 else f"{document.id}-{number}"
        yield _encode({"doc": doc, **date, "revision": revision, "mentions": mentions}) + b"\n"


def _encode(value: object) -> bytes:
    return json.dumps(value, ensure_ascii=False, separators=(",", ":")).encode(errors="replace")
