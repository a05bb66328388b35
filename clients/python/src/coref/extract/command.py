"""The command line of `coref extract`. Exit codes: 0 done, 1 failed or left a file out, 2 bad usage."""

import argparse
import os
import pickle
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import replace
from importlib.util import find_spec
from pathlib import Path

from . import filings, workers
from .name_types import NameTypes
from .records import TaggedDocument, UnreadableFile, UnusableModel

DEFAULT_MODEL = "dslim/bert-base-NER"
_LIBRARIES = ("pypdfium2", "sentencex", "torch", "tqdm", "trafilatura", "transformers")
_MAX_DEFAULT_CORES = 8
_FAILED, _BAD_USAGE, _INTERRUPTED = 1, 2, 130


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="coref extract",
        description="Finds the people and companies in PDF, HTML and text files, and writes them for coref ingest.",
        allow_abbrev=False,
    )
    add = parser.add_argument
    add("files", nargs="+", type=Path, metavar="FILE", help="a file, or a folder for all files below it")
    add("--out", required=True, type=Path, metavar="OUT.ndjson", help="the filings, one for each document")
    add("--model", default=DEFAULT_MODEL, help="a name on the Hugging Face Hub, or a folder (default: %(default)s)")
    add("--language", default="en", help="the code of the language, to find the ends of sentences (default: en)")
    cores = min(os.cpu_count() or 1, _MAX_DEFAULT_CORES)
    add("--cores", type=int, default=cores, help="each takes about 1 GB of memory (default: %(default)s)")
    add("--revision", type=int, default=int(time.time()), help="of the filings (default: now, so the later run wins)")
    return parser


def main(arguments: Sequence[str]) -> int:
    parser = _parser()
    options = parser.parse_args(arguments)
    if options.cores < 1 or options.revision < 0:
        parser.error("--cores must be at least 1, and --revision at least 0")
    if options.out.suffix not in (".ndjson", ".jsonl") or options.out.is_dir() or not options.out.parent.is_dir():
        parser.error(f"--out is {options.out}; expected a file that ends in .ndjson or .jsonl, in a folder that exists")
    if missing := [library for library in _LIBRARIES if not find_spec(library)]:
        _say(f'coref extract: {missing[0]} is missing. Install the package with its extra: pip install ".[extract]"')
        return _BAD_USAGE
    out = options.out.resolve()
    files = [file for path in options.files for file in _files_of(path) if file.resolve() != out]
    if not files:
        parser.error("the folders have no files")
    try:
        return _extract(files, options)
    except UnusableModel as failure:
        _say(f"coref extract: {failure}")
        return _BAD_USAGE
    except OSError as failure:
        _say(f"coref extract: {failure}. Nothing was written.")
        return _FAILED
    except KeyboardInterrupt:
        return _INTERRUPTED


def _files_of(path: Path, parents: frozenset[Path] = frozenset()) -> Iterator[Path]:
    """Leaves out what `coref ingest` does: names that begin with "_" or "."."""
    try:
        children = sorted(path.iterdir())
    except OSError:  # A file, or something whose reader will say what is wrong with it.
        yield path
        return
    if path.resolve() not in parents:
        for child in children:
            if not child.name.startswith(("_", ".")):
                yield from _files_of(child, parents | {path.resolve()})


def _extract(files: list[Path], options: argparse.Namespace) -> int:
    """Types are settled once all is tagged, so the documents wait on disk. The output appears whole or not at all."""
    from tqdm import tqdm  # type: ignore[import-untyped]

    types, unreadable, mentions = NameTypes(), 0, 0
    ids: set[str] = set()
    with tempfile.TemporaryFile(dir=options.out.parent) as tagged:
        with closing(workers.tag_all(files, options.model, options.language, options.cores)) as results:
            for result, file in zip(tqdm(results, total=len(files), unit="file", disable=None), files):
                if isinstance(result, UnreadableFile):
                    unreadable += 1
                    tqdm.write(_printable(f"{file}: left out: {result}"), file=sys.stderr)
                elif result.id not in ids:
                    ids.add(result.id)
                    mentions += len(result.names)
                    types.count(result.names)
                    pickle.dump(result, tagged)
        if not ids:
            _say("coref extract: no file could be read. Nothing was written.")
            return _FAILED
        tagged.seek(0)
        with tempfile.TemporaryDirectory(dir=options.out.parent, prefix=".coref-") as folder:
            draft = Path(folder, options.out.name)
            with draft.open("wb") as out:
                for _ in ids:
                    document: TaggedDocument = pickle.load(tagged)
                    out.writelines(
                        filings.lines(replace(document, names=types.settle(document.names)), options.revision)
                    )
                out.flush()
                os.fsync(out.fileno())
            draft.replace(options.out)
    copies = len(files) - unreadable - len(ids)
    _say(f"Wrote {options.out}. Mentions: {mentions:,}. Documents: {len(ids):,}. Copies skipped: {copies:,}.")
    if unreadable:
        _say(f"coref extract: {unreadable:,} of {len(files):,} files could not be read.")
    return _FAILED if unreadable else 0


def _printable(text: str) -> str:
    """A file's name may hold a terminal's control codes."""
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def _say(message: str) -> None:
    print(message, file=sys.stderr)
