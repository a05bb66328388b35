"""The documents lead where they say, and so do the messages and comments that name them."""

import re
from pathlib import Path

from links import broken_links, files_below, links
from running import ROOT


def test_every_link_leads_to_a_file_and_a_heading():
    assert broken_links(ROOT) == []


def test_a_missing_file_or_heading_is_noticed(tmp_path: Path):
    (tmp_path / "docs").mkdir()
    (tmp_path / "docs/api.md").write_text("# A `b`, c\n[1](#a-b-c) [2](api.md#d) ![3](e.png) `[4](f.md)`")
    assert broken_links(tmp_path) == ["docs/api.md: api.md#d", "docs/api.md: e.png"]


def test_the_index_lists_every_page():
    pages = {page.name for page in ROOT.glob("docs/*.md")}
    assert pages - set(links(ROOT / "docs/README.md")) == {"README.md"}


def test_the_code_names_only_pages_that_exist():
    missing = [
        f"{file.relative_to(ROOT)}: {page}"
        for file in files_below(ROOT)
        if file.suffix not in (".md", ".log") and not file.is_relative_to(ROOT / "journal")
        for page in re.findall(r"\bdocs/[\w-]+\.md", file.read_text(errors="replace"))
        if not (ROOT / page).exists()
    ]
    assert missing == []
