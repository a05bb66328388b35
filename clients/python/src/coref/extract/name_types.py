"""Settles whether a name is a person's or a company's. Taggers often say both, and the types never share an entity."""

import re
from collections import Counter, defaultdict
from dataclasses import replace

from .records import Name

Words = tuple[str, ...]


class NameTypes:
    """Give it every document with `count`, and then each with `settle`."""

    def __init__(self) -> None:
        self._documents: Counter[tuple[Words, str]] = Counter()

    def count(self, names: list[Name]) -> None:
        self._documents.update(_votes(names).items())

    def settle(self, names: list[Name]) -> list[Name]:
        return _settle(names, {words: self._type_elsewhere(words, own) for words, own in _votes(names).items()})

    def _type_elsewhere(self, words: Words, own: str) -> str | None:
        """The type that at least two other documents give the name, if they are two thirds of those that have it."""
        others = {kind: self._documents[words, kind] - (kind == own) for kind in ("person", "company")}
        kind = max(others, key=others.__getitem__)
        return kind if others[kind] >= 2 and 3 * others[kind] >= 2 * sum(others.values()) else None


def _votes(names: list[Name]) -> dict[Words, str]:
    """The type of each name, going by its document alone."""
    return {words: _best(scores) for words, scores in _scores(_settle(names, {})).items()}


def _settle(names: list[Name], elsewhere: dict[Words, str | None]) -> list[Name]:
    """A name takes its type in the other documents, or else the one that it mostly has in its own.

    One word may also be short for a full name of the document: "Ford" for Gerald Ford, whatever the other
    documents mean by it. If both types have such support, and the tagger gave both, its tags stay.
    """
    scores = _scores(names)
    usual = {words: elsewhere.get(words) or _best(its) for words, its in scores.items()}
    short_forms = {
        (words[-1:] if kind == "person" else words[:1], kind) for words, kind in usual.items() if len(words) > 1
    }

    def settled(name: Name) -> str:
        words = _words(name)
        supported = [kind for kind in scores[words] if kind == elsewhere.get(words) or (words, kind) in short_forms]
        if name.type in supported:
            return name.type
        return supported[0] if supported else usual[words]

    return [replace(name, type=settled(name)) for name in names]


def _words(name: Name) -> Words:
    return tuple(re.findall(r"\w+", name.text.casefold()))


def _scores(names: list[Name]) -> dict[Words, dict[str, float]]:
    scores: dict[Words, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for name in names:
        scores[_words(name)][name.type] += name.score
    return scores


def _best(scores: dict[str, float]) -> str:
    return max(scores, key=scores.__getitem__)
