"""Writes a tagged document in the form that `coref ingest` and `coref resolve` read."""

import json
from collections.abc import Iterator

from .records import Name, TaggedDocument

# Half of what the service takes in one line.
_MAX_PART_BYTES = 1 << 19
# What a mention counts as having besides its name and sentence: its keys, its type, and a usual address.
_OTHER_BYTES = 112
# This leaves room in a line for the filing's own fields.
_MAX_MENTIONS_BYTES = (1 << 20) - 1024


def lines(document: TaggedDocument, revision: int) -> Iterator[bytes]:
    """One filing, or for a very long document several: ID, ID-2 and so on.

    A document without names has a line too, which withdraws what an earlier run found in it.
    """
    date = {"date": document.date} if document.date else {}
    for number, names in enumerate(_parts(document.names), start=1):
        doc = document.id if number == 1 else f"{document.id}-{number}"
        yield _encode({"doc": doc, **date, "revision": revision, "mentions": _mentions(names)}) + b"\n"


def _parts(names: list[Name]) -> list[list[Name]]:
    """Divides by the text alone, since a party that comes to lie in another filing loses its id and its erasure.

    The address depends on where the file lies, and the type on the other documents of the run.
    """
    parts: list[list[Name]] = [[]]
    size = 0
    for name in names:
        length = len(_encode(name.text)) + len(_encode(name.sentence)) + _OTHER_BYTES
        size += length
        if size > _MAX_PART_BYTES:
            parts.append([])
            size = length
        parts[-1].append(name)
    return parts


def _mentions(names: list[Name]) -> list[dict[str, str]]:
    """If the addresses are too long for one line, each keeps only its end, which has the file's name and the page."""
    mentions = [{"type": it.type, "name": it.text, "context": it.sentence, "_url": it.url} for it in names]
    kept = max((len(it.url) for it in names), default=0)
    while len(_encode(mentions)) > _MAX_MENTIONS_BYTES and kept:
        kept = kept * 3 // 4
        for mention, name in zip(mentions, names):
            mention["_url"] = name.url if len(name.url) <= kept else "…" + name.url[len(name.url) - kept :]
    return mentions


def _encode(value: object) -> bytes:
    return json.dumps(value, ensure_ascii=False, separators=(",", ":")).encode(errors="replace")
