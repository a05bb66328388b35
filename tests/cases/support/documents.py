"""Writes small HTML and PDF files, and runs `coref extract` on them. That downloads its model."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

from harness import chance, require

FILLER = "The court heard the matter on Monday, and the hearing is expected to last until the end of the summer. "


def usual_names(count):
    """Names that a tagger of English knows for names."""
    given = ["Helen", "Daniel", "Peter", "Alice", "Thomas", "Sarah", "Brian", "Laura", "Edward", "Susan"]
    family = [
        "Marsh",
        "Whitfield",
        "Jenkins",
        "Collins",
        "Porter",
        "Walsh",
        "Bennett",
        "Holloway",
        "Fletcher",
        "Dawson",
    ]
    return [" ".join(pair) for pair in zip(chance.sample(given, count), chance.sample(family, count))]


def extract_python(folder):
    """The Python in EXTRACT_PYTHON, which has the extra's libraries, or else a new one, as in test_extract.py."""
    if "EXTRACT_PYTHON" in os.environ:
        return os.environ["EXTRACT_PYTHON"]
    home = folder / "extra"
    if shutil.which("micromamba"):
        channel = ["--override-channels", "--channel", "conda-forge"]
        create = ["micromamba", "create", "--yes", "--prefix", home, *channel, "python=3.11", "pip", "pytorch-cpu=2.13"]
    else:
        create = [sys.executable, "-m", "venv", home]
    libraries = "pandas pyarrow pypdfium2 sentencex torch tqdm trafilatura transformers".split()
    install = [home / "bin/pip", "install", "--constraint", "tests/acceptance/extract-constraints.txt", *libraries]
    for command in (create, install):
        done = subprocess.run(command, capture_output=True, text=True)
        require(done.returncode == 0, f"the extra cannot be installed: {done.stderr[-300:]}")
    return home / "bin/python"


def extract(folder, files):
    """Runs `coref extract` on {name: bytes}. Gives the names that it wrote, and the files that it complained of."""
    (folder / "documents").mkdir()
    for name, content in (files | {"plain.txt": b"It will rain."}).items():
        (folder / "documents" / name).write_bytes(content)
    out = folder / "filings.ndjson"
    command = [
        extract_python(folder),
        "-B",
        "-m",
        "coref",
        "extract",
        folder / "documents",
        "--out",
        out,
        "--cores",
        "1",
    ]
    environment = os.environ | {"PYTHONPATH": str(Path("clients/python/src").resolve())}
    done = subprocess.run(command, capture_output=True, text=True, env=environment)
    require(out.exists(), f"extract exited with {done.returncode}: {done.stderr[-300:]}")
    names = {it["name"] for line in out.read_bytes().splitlines() for it in json.loads(line)["mentions"]}
    return names, {name for name in files if name in done.stderr}


def page(body):
    head = '<head><meta charset="utf-8"><title>Notice</title></head>'
    return f"<!doctype html><html>{head}<body>{body}</body></html>".encode()


def pdf(texts, in_catalog="", on_page="", objects=()):
    """One page with these triples of x, y and a text. Further objects are numbered from 6."""
    drawn = "".join(f"BT /F 11 Tf {x} {y} Td ({text}) Tj ET\n" for x, y, text in texts)
    parts = [
        f"<< /Type /Catalog /Pages 2 0 R {in_catalog} >>",
        "<< /Type /Pages /Kids [3 0 R] /Count 1 >>",
        f"<< /Type /Page /Parent 2 0 R /MediaBox [0 0 595 842] /Resources << /Font << /F 4 0 R >> >>"
        f" /Contents 5 0 R {on_page} >>",
        "<< /Type /Font /Subtype /Type1 /BaseFont /Helvetica /Encoding /WinAnsiEncoding >>",
        stream(drawn),
        *objects,
    ]
    content, table = "%PDF-1.7\n", "0000000000 65535 f \n"
    for number, part in enumerate(parts, start=1):
        table += f"{len(content):010} 00000 n \n"
        content += f"{number} 0 obj\n{part}\nendobj\n"
    size = len(parts) + 1
    end = f"xref\n0 {size}\n{table}trailer\n<< /Size {size} /Root 1 0 R >>\nstartxref\n{len(content)}\n%%EOF\n"
    return (content + end).encode("cp1252")


def stream(content, entries=""):
    return f"<< /Length {len(content)} {entries} >>\nstream\n{content}\nendstream"


def appearance(text):
    """What a viewer draws for a box with this text."""
    entries = "/Type /XObject /Subtype /Form /BBox [0 0 300 20] /Resources << /Font << /F 4 0 R >> >>"
    return stream(f"BT /F 11 Tf 2 5 Td ({text}) Tj ET", entries)
