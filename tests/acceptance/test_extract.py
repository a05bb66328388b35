"""`coref extract` with a real model, installed as its guide says, from a folder of articles to an answer."""

import json
import os
import shutil
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from coref import Client
from playwright.sync_api import Browser
from running import ENVIRONMENT, ROOT, coref, started

SMALL_MODEL = "dslim/distilbert-NER"
PAGE = """<!doctype html><html><head><meta charset="windows-1252"><title>Harbour deal</title>
<link rel="canonical" href="https://news.example/harbour-deal">
<meta property="article:published_time" content="2026-03-04T09:00:00Z"></head><body>
<nav><a href="/columns">Columns by Peter Jenkins</a></nav>
<article><p>Maria Okafor, the chief executive of Quillon Shipping Ltd, said on Tuesday that the company would buy
the harbour. The price has not been agreed, and the talks are expected to last until the summer.</p>
<p>The sale is opposed by José Müller, who leads the dockers and has called for a strike in the spring if the
workers are not consulted. Okafor said that no jobs would be lost.</p></article></body></html>"""
REPORT = """<p style="break-after: page">Annual report.</p>
<p>The board of Quillon Shipping Ltd thanks its chief executive, Maria Okafor, for the purchase of the harbour.</p>"""
NOTE = "The court heard from Daniel\nWhitfield on Monday. " + "and it went on " * 300 + "until Helen Marsh spoke."


def run(*command: object, expect: int = 0, **environment: str) -> subprocess.CompletedProcess[str]:
    parts = [str(part) for part in command]
    done = subprocess.run(parts, env=ENVIRONMENT | environment, capture_output=True, text=True, timeout=900)
    assert done.returncode == expect, done.stderr
    return done


@pytest.fixture(scope="module")
def command(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """PyTorch comes from conda-forge if it can, since PyPI's build brings gigabytes of libraries for GPUs."""
    folder = tmp_path_factory.mktemp("extra") / "env"
    if shutil.which("micromamba"):
        channel = ("--override-channels", "--channel", "conda-forge")
        run("micromamba", "create", "--yes", "--prefix", folder, *channel, "python=3.11", "pip", "pytorch-cpu=2.13")
    else:
        run(sys.executable, "-m", "venv", folder)
    pinned = Path(__file__).with_name("extract-constraints.txt")
    run(folder / "bin/pip", "install", "--constraint", pinned, f"{ROOT}[extract]")
    yield folder / "bin/coref"
    shutil.rmtree(folder)


@pytest.fixture(scope="module")
def articles(browser: Browser, tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("articles")
    (folder / "2026").mkdir()
    (folder / "2026/deal.html").write_text(PAGE, encoding="windows-1252")
    (folder / "note.txt").write_text(NOTE)
    (folder / "note copy.txt").write_text(NOTE)
    (folder / "weather.txt").write_text("It will rain.")
    (folder / ".hidden").write_bytes(b"\0")
    page = browser.new_page()
    page.set_content(REPORT)
    page.pdf(path=folder / "report.pdf")
    return folder


@pytest.fixture(scope="module")
def extracted(command: Path, articles: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    out = tmp_path_factory.mktemp("out") / "filings.ndjson"
    done = run(command, "extract", articles, "--out", out, "--cores", 2)
    assert "Documents: 4. Copies skipped: 1." in done.stderr
    return out


def filings_of(out: Path) -> list[dict]:
    return [json.loads(line) for line in out.read_bytes().splitlines()]


def names(filing: dict) -> list[tuple[str, str]]:
    return [(mention["type"], mention["name"]) for mention in filing["mentions"]]


def test_each_name_has_its_sentence_date_and_origin(extracted: Path, articles: Path):
    page, note, report, weather = filings_of(extracted)
    okafor, quillon = ("person", "Maria Okafor"), ("company", "Quillon Shipping Ltd")
    assert names(page) == [okafor, quillon, ("person", "José Müller"), ("person", "Okafor")]
    assert page["date"] == "2026-03-04"
    assert page["mentions"][-1]["context"] == "Okafor said that no jobs would be lost."
    assert page["mentions"][-1]["_url"] == "https://news.example/harbour-deal"
    assert names(report) == [quillon, okafor] and "date" in report
    assert report["mentions"][0]["_url"] == f"{(articles / 'report.pdf').as_uri()}#page=2"
    assert names(note) == [("person", "Daniel Whitfield"), ("person", "Helen Marsh")] and "date" not in note
    assert names(weather) == []


def test_a_name_with_a_hyphen_or_an_apostrophe_is_one_person(command: Path, tmp_path: Path):
    (tmp_path / "note.txt").write_text(
        "Mr. O’Brien and Jean-Luc Picard agreed.\n\nThe judge heard Mary Smith-Jones and Anne-Marie Dupont.\n\n"
        "The Clinton-Gore campaign paid London-based Barclays.",
        encoding="utf-8",
    )
    run(command, "extract", tmp_path / "note.txt", "--out", tmp_path / "out.ndjson", "--cores", 1)
    [note] = filings_of(tmp_path / "out.ndjson")
    people = [name for kind, name in names(note) if kind == "person"]
    assert people == ["O’Brien", "Jean-Luc Picard", "Mary Smith-Jones", "Anne-Marie Dupont", "Clinton", "Gore"]


def test_somebody_is_found_and_a_later_run_on_moved_files_keeps_the_ids(
    command: Path, articles: Path, extracted: Path, tmp_path: Path
):
    with started(tmp_path / "data") as service:
        client = Client(service.url, service.token)
        access = {"COREF_URL": service.url, "COREF_TOKEN": service.token}
        run(command, "ingest", extracted, "--source", "news", "--wait", **access)
        assert "Maria Okafor" in run(command, "search", "Maria Okafor", **access).stdout
        page, note, report, _ = (f"news:{filing['doc']}" for filing in filings_of(extracted))
        okafor = client.mention(f"{page}#1").entity
        assert client.mention(f"{page}#4").entity == client.mention(f"{report}#2").entity == okafor
        assert client.mention(f"{note}#1").entity != okafor

        moved, again = shutil.copytree(articles, tmp_path / "moved"), tmp_path / "again.ndjson"
        (moved / "2026/deal.html").unlink()
        run(command, "extract", moved, "--out", again, "--cores", 1)
        run(command, "ingest", again, "--source", "news", "--replace", "--yes", "--wait", **access)
        assert client.mention(f"{report}#2").entity == okafor
        assert client.mention(f"{report}#2").mention.extra["_url"].startswith(moved.as_uri())
        assert service.status_of(f"/v1/mentions/{page}%231") == 404


def test_files_that_cannot_be_read_are_named_and_the_rest_is_tagged_by_a_model_in_a_folder(
    command: Path, articles: Path, browser: Browser, tmp_path: Path
):
    save = "import sys, transformers; transformers.pipeline('ner', sys.argv[1]).save_pretrained(sys.argv[2])"
    run(command.with_name("python"), "-c", save, SMALL_MODEL, tmp_path / "model")
    bad = {
        "cut.pdf": (articles / "report.pdf").read_bytes()[:300],
        "scan.pdf": browser.new_page().pdf(),
        "empty.html": b"",
        "latin.txt": "José Müller".encode("latin-1"),
        "photo.png": b"\x89PNG\r\n\x1a\n\0\0",
    }
    for name, content in bad.items():
        (tmp_path / name).write_bytes(content)
    files, out = [tmp_path / name for name in (*bad, "absent.txt")], tmp_path / "out.ndjson"
    options = ("--out", out, "--model", tmp_path / "model", "--cores", 1)

    done = run(command, "extract", *files, articles / "note.txt", *options, expect=1, HF_HUB_OFFLINE="1")

    assert [line.partition(": left out: ")[0] for line in done.stderr.splitlines()[:-2]] == list(map(str, files))
    [note] = filings_of(out)
    assert ("person", "Daniel Whitfield") in names(note)


def test_a_crash_costs_only_the_file_that_was_being_read(command: Path, articles: Path, tmp_path: Path):
    (tmp_path / "empty.txt").touch()
    (tmp_path / "long.txt").write_text(" ".join(f"Helen Marsh paid {sum} pounds." for sum in range(50_000)))
    files, out = [tmp_path / "empty.txt", tmp_path / "long.txt", articles / "note.txt"], tmp_path / "out.ndjson"
    arguments = [command, "extract", *files, "--out", out, "--model", SMALL_MODEL, "--cores", "1"]
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as extract:
        assert any("empty.txt" in line for line in extract.stderr)
        children = " ".join(it.read_text() for it in Path(f"/proc/{extract.pid}/task").glob("*/children")).split()
        [worker] = [pid for pid in children if "spawn_main" in Path(f"/proc/{pid}/cmdline").read_text()]
        os.kill(int(worker), signal.SIGKILL)
        assert "long.txt: left out: the process that read it crashed" in extract.stderr.read()
    assert extract.returncode == 1 and len(filings_of(out)) == 1


def test_a_model_that_tags_no_names_is_refused_and_the_earlier_output_stays(
    command: Path, articles: Path, tmp_path: Path
):
    (tmp_path / "config.json").write_text('{"model_type": "bert"}')
    out = tmp_path / "out.ndjson"
    out.write_text("earlier")
    done = run(command, "extract", articles, "--out", out, "--model", tmp_path, "--cores", 1, expect=2)
    assert "no label such as PER or ORG" in done.stderr and out.read_text() == "earlier"


def test_without_the_extra_the_command_says_how_to_install_it(tmp_path: Path):
    arguments = ("extract", __file__, "--out", tmp_path / "out.ndjson")
    assert ".[extract]" in coref(*arguments, expect=2).stderr
    source = str(ROOT / "clients/python/src")
    assert ".[extract]" in run(sys.executable, "-m", "coref", *arguments, expect=2, PYTHONPATH=source).stderr
