"""Finds the links of Markdown pages that lead to no file, or to no heading in it."""

import os
import re
from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

GENERATED = {"target", "node_modules", "__pycache__", "dist", "data"}


def files_below(root: Path) -> Iterator[Path]:
    for folder, subfolders, names in os.walk(root):
        subfolders[:] = [name for name in subfolders if name not in GENERATED and not name.startswith(".")]
        yield from (Path(folder, name) for name in names)


@cache
def tokens(page: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(page.read_text(encoding="utf-8"))


def anchors(page: Path) -> set[str]:
    """The anchors of its headings, as GitHub makes them."""
    headings = [text.content for start, text in pairwise(tokens(page)) if start.type == "heading_open"]
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def links(page: Path) -> list[str]:
    inline = [child for token in tokens(page) for child in token.children or []]
    return [str(token.attrs[key]) for token in inline for key in ("href", "src") if key in token.attrs]


def works(link: str, page: Path, root: Path) -> bool:
    address = urlsplit(link)
    if address.scheme:
        return True
    target = (page.parent / unquote(address.path)).resolve() if address.path else page
    if not target.exists() or not target.is_relative_to(root):
        return False
    return not address.fragment or unquote(address.fragment) in anchors(target)


def broken_links(root: Path) -> list[str]:
    root = root.resolve()
    pages = [file for file in files_below(root) if file.suffix == ".md"]
    assert root / "docs/api.md" in pages
    return [
        f"{page.relative_to(root)}: {link}" for page in pages for link in links(page) if not works(link, page, root)
    ]
