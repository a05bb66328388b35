"""Reads the text, the date and the address of a PDF, HTML or text file."""

import codecs
import hashlib
import re
from contextlib import closing
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import pypdfium2  # type: ignore[import-not-found]
import trafilatura  # type: ignore[import-not-found]

from .records import UnreadableFile

_ID_DIGITS = 24
_HEAD_BYTES = 1024
_MAX_URL_CHARS = 2000
_HTML_START = re.compile(rb"<!doctype html|<html[\s>]", re.I)
_CONTROL_CHARACTER = re.compile(r"[\x00-\x08]")
_BLANK_LINE = re.compile(r"\n\s*\n")
# A soft hyphen, and what PDFium puts for a hyphen that ends a line.
_SOFT_HYPHENS = re.compile("[\u00ad\ufffe\x02]")


@dataclass(frozen=True)
class Paragraph:
    text: str
    url: str


@dataclass(frozen=True)
class Document:
    id: str
    date: str | None
    paragraphs: list[Paragraph]


def read(file: Path) -> Document:
    """The id is a hash of the bytes: it survives a move, tells nothing of the people, and is no other document's."""
    if file.exists() and not file.is_file():
        raise UnreadableFile("it is no regular file")
    content, url, suffix = file.read_bytes(), file.resolve().as_uri(), file.suffix.lower()
    if suffix == ".pdf" or content.startswith(b"%PDF-"):
        date, paragraphs = _read_pdf(content, url)
    elif suffix in (".html", ".htm", ".xhtml") or _HTML_START.search(content[:_HEAD_BYTES]):
        date, paragraphs = _read_html(content, url)
    else:
        date, paragraphs = None, _paragraphs(_BLANK_LINE.split(_decode(content)), url)
    if not paragraphs:
        raise UnreadableFile("it has no text; a scan needs OCR first")
    return Document(hashlib.sha256(content).hexdigest()[:_ID_DIGITS], date, paragraphs)


def _paragraphs(texts: list[str], url: str) -> list[Paragraph]:
    cleaned = (" ".join(_SOFT_HYPHENS.sub("", text).split()) for text in texts)
    return [Paragraph(text, url) for text in cleaned if text]


def _read_pdf(content: bytes, url: str) -> tuple[str | None, list[Paragraph]]:
    paragraphs = []
    with closing(pypdfium2.PdfDocument(content)) as pdf:
        for number, page in enumerate(pdf, start=1):
            with closing(page):
                text = page.get_textpage().get_text_bounded()
            paragraphs += _paragraphs(_BLANK_LINE.split(text), f"{url}#page={number}")
        created = pdf.get_metadata_value("CreationDate").removeprefix("D:")[:8]
    try:
        return datetime.strptime(created, "%Y%m%d").date().isoformat(), paragraphs
    except ValueError:
        return None, paragraphs


def _read_html(content: bytes, url: str) -> tuple[str | None, list[Paragraph]]:
    # The extensive search would take any date that the text mentions for that of the page.
    dates = {"extensive_search": False, "original_date": True}
    page = trafilatura.bare_extraction(
        content, with_metadata=True, include_comments=False, date_extraction_params=dates
    )
    if page is None:
        return None, []
    if page.url and page.url.startswith(("http://", "https://")) and len(page.url) <= _MAX_URL_CHARS:
        url = page.url
    return page.date, _paragraphs((page.text or "").splitlines(), url)


def _decode(content: bytes) -> str:
    try:
        is_utf16 = content.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        text = content.decode("utf-16" if is_utf16 else "utf-8-sig")
    except UnicodeDecodeError:
        # A guessed encoding would misspell names without a word of warning.
        raise UnreadableFile("it is not PDF, HTML, or text in UTF-8 or UTF-16") from None
    if _CONTROL_CHARACTER.search(text):
        raise UnreadableFile("it is not PDF, HTML or text")
    return text
