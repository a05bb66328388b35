"""What `Client.ingest` takes, as lines of NDJSON."""

import json
import logging
import os
import tempfile
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import KW_ONLY, dataclass, field
from itertools import islice
from pathlib import Path
from typing import IO, Any

from . import cells, jar
from .records import Json, Mention, Type, as_sent


class Rows(Iterator[Mention]):
    """A frame's rows, as an iterator that can go back, so that a call which has failed leaves it where it was."""

    def __init__(self, read: Callable[[], Iterator[Mention]], has_revisions: bool) -> None:
        self.has_revisions = has_revisions
        self._read = read
        self._rest = read()
        self._taken = 0

    def __next__(self) -> Mention:
        mention = next(self._rest)
        self._taken += 1
        return mention

    @contextmanager
    def rewound_on_failure(self) -> Iterator[None]:
        start = self._taken
        try:
            yield
        except BaseException:
            self._rest, self._taken = islice(self._read(), start, None), start
            raise

    def copy(self) -> "Rows":
        start = self._taken
        return Rows(lambda: islice(self._read(), start, None), self.has_revisions)


@dataclass(frozen=True)
class File:
    """A file for `Client.ingest`, which is read by the same code as for `coref ingest`, and not by pandas.

    `type` and `columns` are as for `frames.mentions`. `ignore` names columns that are no evidence, and `options` are
    any others of the command for tables, such as `["--encoding", "windows-1252"]`.
    """

    path: str | os.PathLike[str]
    _: KW_ONLY
    type: Type | None = None
    columns: Mapping[str, str | Sequence[str]] = field(default_factory=dict)
    ignore: Sequence[str] = ()
    options: Sequence[str] = ()


Input = Iterable[Mention | Mapping[str, Any]] | File | str | os.PathLike[str]
FILES = (File, str, os.PathLike)


@dataclass(frozen=True)
class Source:
    """Where mentions come from. The service or the reader of files puts it in front of their ids."""

    name: str | None
    shared_docs: bool

    def __post_init__(self) -> None:
        if self.shared_docs if self.name is None else not self.name.strip():
            raise ValueError("The source is empty; give a name, such as crm.")

    def parameters(self) -> Json:
        return {"source": self.name, "shared_docs": "true" if self.shared_docs else None}

    def options(self) -> list[str]:
        return [f"--source={self.name}", *["--shared-docs"] * self.shared_docs] if self.name else []


@dataclass(frozen=True)
class Table:
    """The rows of a table, in a file that can be read more than once."""

    file: IO[bytes]
    has_revisions: bool
    is_delta: bool = False
    # Of the stored mentions whose earlier statements a file of BODS has to have.
    history_ids: Sequence[str] = ()

    def __iter__(self) -> Iterator[bytes]:
        self.file.seek(0)
        return (line.rstrip(b"\n") for line in self.file)


@contextmanager
def lines_of(given: Input, source: Source | None) -> Iterator[Iterable[bytes]]:
    """A table is converted whole before any of it is sent, and comes as a `Table`. Only a file gets the source."""
    if isinstance(given, FILES):
        with _converted(given if isinstance(given, File) else File(given), source) as lines:
            yield lines
    elif isinstance(given, Rows):
        with given.rewound_on_failure(), tempfile.TemporaryFile() as file:
            file.writelines(_line(row) + b"\n" for row in given)
            yield Table(file, given.has_revisions)
    else:
        yield map(_line, given)


@contextmanager
def _converted(file: File, source: Source | None) -> Iterator[Iterable[bytes]]:
    options = [f"--map={key}={v if isinstance(v, str) else '+'.join(v)}" for key, v in file.columns.items()]
    options += [f"--ignore={column}" for column in file.ignore]
    options += [f"--type={file.type}"] if file.type else []
    options += source.options() if source else []
    with tempfile.TemporaryDirectory() as folder:
        path, out = os.path.abspath(file.path), Path(folder, "rows.ndjson")
        history = Path(folder, "history.json")
        done = jar.run("ConvertCommand", [path, "--out", str(out), "--history", str(history), *options, *file.options])
        for note in done.stderr.splitlines():
            if note.startswith((path, "  ")):  # Its profile, and the rows that were left out. Not Java's own notes.
                logging.getLogger("coref").warning("%s", note)
        kind = done.stdout.strip()
        with out.open("rb") as lines:
            ids = json.loads(history.read_bytes()) if history.exists() else ()
            table = Table(lines, kind == "table with revisions", kind == "delta", ids)
            yield iter(table) if kind == "lines" else table


def _line(mention: Mention | Mapping[str, Any]) -> bytes:
    given = as_sent(mention) if isinstance(mention, Mention) else mention
    fields = {name: None if isinstance(v, float) and v != v else v for name, v in given.items()}
    if not isinstance(mention, Mention):
        _require_unrounded(fields)
    attrs = fields.get("attrs")
    if isinstance(attrs, Mapping):
        fields["attrs"] = {key: _attribute(value) for key, value in attrs.items()}
    return json.dumps(fields, ensure_ascii=False, default=_as_json).encode(errors="backslashreplace")


def _require_unrounded(fields: Mapping[str, Any]) -> None:
    """Raises for an identifier that may have been rounded, in a mention or in those of a filing."""
    attrs, mentions = fields.get("attrs"), fields.get("mentions")
    for name, value in [*fields.items(), *(attrs.items() if isinstance(attrs, Mapping) else [])]:
        for item in value if isinstance(value, list | tuple | set) else [value]:
            if isinstance(item, float) and not str(name).startswith("_"):
                cells.text(item)
    for mention in mentions if isinstance(mentions, list | tuple) else []:
        if isinstance(mention, Mapping):
            _require_unrounded(mention)


def _attribute(value: object) -> object:
    """A number, a date or a list is the same text as in a frame."""
    return value if isinstance(value, str | Mapping) else cells.text(value) or None


def _as_json(value: object) -> object:
    if isinstance(value, Mapping):
        return dict(value)
    return list(value) if cells.is_records(value) else cells.text(value) or None
