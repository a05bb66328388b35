"""Finds the names of people and companies, with a token classifier of Hugging Face's Transformers."""

from typing import Any, NamedTuple

import sentencex  # type: ignore[import-not-found]
import torch  # type: ignore[import-not-found]
import transformers  # type: ignore[import-not-found]

from .documents import Document
from .records import Name, TaggedDocument, UnusableModel

_TYPES = {"PER": "person", "PERSON": "person", "ORG": "company", "ORGANIZATION": "company", "ORGANISATION": "company"}
_PUNCTUATION = " ,;:\"'“”‘’<>-"
_APOSTROPHES = "'’"
_HYPHENS = "-\u2010\u2011"
_LEGAL_FORMS = frozenset({"co", "corp", "gmbh", "inc", "llc", "ltd", "plc"})
_MIN_SCORE = 0.5
_MAX_NAME_CHARS = 200
_CONTEXT_CHARS = 300  # On each side of the name, since a table or a list can be one endless sentence.
_BATCH_SENTENCES = 8
_MAX_TOKENS = 512
_OVERLAP_TOKENS = 32


class _Span(NamedTuple):
    start: int
    end: int
    kind: str | None
    score: float


class Tagger:
    def __init__(self, model: str, language: str, threads: int) -> None:
        """`model` is a name on the hub, or a folder. Code that comes with a model is never run."""
        torch.set_num_threads(threads)
        transformers.logging.set_verbosity_error()
        transformers.logging.disable_progress_bar()
        try:
            labels = transformers.AutoConfig.from_pretrained(model, trust_remote_code=False).id2label.values()
            if not any(label.rpartition("-")[2].upper() in _TYPES for label in labels):
                raise ValueError("it has no label such as PER or ORG")
            self._pipeline = transformers.pipeline(
                "token-classification",
                model,
                trust_remote_code=False,
                aggregation_strategy="first",
                stride=_OVERLAP_TOKENS,
            )
        except Exception as failure:
            raise UnusableModel(f"the model {model} cannot be used: {failure}") from None
        tokenizer = self._pipeline.tokenizer
        tokenizer.model_max_length = min(tokenizer.model_max_length, _MAX_TOKENS)
        self._language = language

    def tag(self, document: Document) -> TaggedDocument:
        sentences = [
            (sentence.strip(), paragraph.url)
            for paragraph in document.paragraphs
            for sentence in sentencex.segment(self._language, paragraph.text)
            if sentence.strip()
        ]
        # A batch is padded to its longest sentence, so sentences of one length go together.
        texts = sorted({sentence for sentence, _ in sentences}, key=lambda text: (len(text), text))
        spans = dict(zip(texts, self._pipeline(texts, batch_size=_BATCH_SENTENCES)))
        names: dict[tuple[str, str], Name] = {}
        for sentence, url in sentences:
            for start, end, kind, score in _joined(sentence, spans[sentence]):
                text = sentence[start:end].strip(_PUNCTUATION).lstrip(". ")
                if kind and score >= _MIN_SCORE and _is_name(text):
                    context = sentence[max(0, start - _CONTEXT_CHARS) : end + _CONTEXT_CHARS]
                    names.setdefault((text, context), Name(text, kind, score, context, url))
        return TaggedDocument(document.id, document.date, list(names.values()))


def _joined(sentence: str, tagged: list[dict[str, Any]]) -> list[_Span]:
    """Taggers begin a new person within a word, as in "Jean-Luc Picard" and "O'Brien"."""
    spans: list[_Span] = []
    for it in tagged:
        span = _Span(it["start"], it["end"], _TYPES.get(it["entity_group"].upper()), float(it["score"]))
        if spans and _is_one_person(sentence, spans[-1], span):
            first = spans.pop()
            span = span._replace(start=first.start, score=max(first.score, span.score))
        spans.append(span)
    return spans


def _is_one_person(sentence: str, first: _Span, second: _Span) -> bool:
    """A hyphen between equals joins two people: "Clinton-Gore", "Bill Clinton-Al Gore"."""
    joiners = _APOSTROPHES + _HYPHENS
    left = sentence[first.start : first.end].rstrip(joiners)
    right = sentence[second.start : second.end].lstrip(joiners)
    between = sentence[first.start + len(left) : second.end - len(right)]
    if not first.kind == second.kind == "person" or len(between) != 1:
        return False
    return between in _APOSTROPHES or (between in _HYPHENS and (" " in left) != (" " in right))


def _is_name(text: str) -> bool:
    """Taggers break long names, and an initial or a legal form by itself names nobody."""
    if text.casefold().rstrip(".") in _LEGAL_FORMS:
        return False
    return len(text) <= _MAX_NAME_CHARS and sum(map(str.isalnum, text)) > 1 and any(map(str.isalpha, text))
