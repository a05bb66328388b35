"""What the workers hand back."""

from dataclasses import dataclass


class UnreadableFile(Exception):
    """One file gives no text. The run goes on without it."""


class UnusableModel(Exception):
    """The model cannot tag people and companies. The run ends."""


@dataclass(frozen=True)
class Name:
    text: str
    type: str
    score: float
    sentence: str
    url: str


@dataclass(frozen=True)
class TaggedDocument:
    id: str
    date: str | None
    names: list[Name]
