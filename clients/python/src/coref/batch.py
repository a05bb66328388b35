"""Resolves a data frame on this machine, with no server."""

import json
import re
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path

import pandas as pd

from . import frames, jar
from .records import Type


def resolve(
    frame: pd.DataFrame,
    *,
    type: Type | None = None,
    columns: Mapping[str, str | Sequence[str]] = {},
    ignore: Sequence[str] = (),
    entity_column: str = "entity",
    confidence_column: str | None = None,
    strictness: float | None = None,
    options: Sequence[str] = (),
) -> pd.DataFrame:
    """A copy of the frame with one more column, which is equal for the rows that name the same person or company.

    `type` and `columns` are as for `frames.mentions`, but no id is needed. Every other column is evidence,
    unless it is in `ignore`. `options` go to `coref resolve`, such as `["--seed", "7"]`.
    `confidence_column` names a further column: how likely a row belongs to its entity, or NaN if it stands alone.
    `strictness` is from -4 to 8; more gives fewer false merges.
    Raises `ValueError` for a row that makes no mention, such as one without a name.
    """
    if entity_column in frame.columns:
        raise ValueError(f"The frame has a column {entity_column!r} already; drop it, or pass another entity_column")
    if confidence_column in [entity_column, *frame.columns]:
        raise ValueError(f"The result has a column {confidence_column!r} already; pass another confidence_column")
    options = [*options, *(["--confidence"] if confidence_column else [])]
    options += [] if strictness is None else [f"--strictness={strictness}"]
    cells = [] if frame.empty else _resolved(frame.drop(columns=list(ignore)), type, columns, options)
    index = frame.index[: len(cells)]
    result = frame.assign(**{entity_column: pd.Series([row[0] for row in cells], index, dtype=str)})
    if confidence_column:
        result[confidence_column] = pd.Series([float(row[1] or "nan") for row in cells], index, dtype=float)
    return result


def _resolved(
    frame: pd.DataFrame, type: Type | None, columns: Mapping[str, str | Sequence[str]], options: Sequence[str]
) -> list[list[str]]:
    """For each row, the cells that follow its id in the result."""
    with tempfile.TemporaryDirectory() as folder:
        rows, out = Path(folder, "rows.ndjson"), Path(folder, "entities.tsv")
        _write_mentions(frame, type, columns, rows)
        _run(rows, ["--out", str(out), *options])
        cells = {id: rest for id, *rest in (line.split("\t") for line in out.read_text().splitlines())}
    return [cells[str(position)] for position in range(len(frame))]


def _write_mentions(
    frame: pd.DataFrame, type: Type | None, columns: Mapping[str, str | Sequence[str]], path: Path
) -> None:
    """Each row's position is its id, so that ids which are missing or repeated cannot lose a row."""
    ids = frames._sources([*map(str, frame.columns)], columns).get("id", [])
    frame = frame.astype({frame.columns[i]: str for i in ids if frame.dtypes.iloc[i].kind in "bfM"})
    with path.open("w", encoding="utf-8") as file:
        mentions = frames.mentions(frame, type=type, columns=columns, id_prefix="", number_rows=not ids)
        for position, mention in enumerate(mentions):
            print(json.dumps(vars(mention) | {"id": str(position)}), file=file)


def _run(rows: Path, options: list[str]) -> None:
    try:
        jar.run("ResolveCommand", [str(rows), *options])
    except ValueError as refusal:
        reason = str(refusal).rpartition("\n")[2]  # The profile of the rows comes before it.
        line = re.escape(str(rows)) + r":(\d+)"
        raise ValueError(re.sub(line, lambda match: f"row {int(match[1]) - 1}", reason)) from None
