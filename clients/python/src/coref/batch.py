"""Resolves a data frame on this machine, with no server."""

import json
import re
import tempfile
from collections.abc import Mapping, Sequence
from functools import reduce
from pathlib import Path
from typing import Any

import pandas as pd

from . import cells, frames, jar
from .records import Type, as_sent

# Each file is read by one thread, and is named by the position of its first row.
_ROWS_A_FILE = 25_000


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
    if frame.empty:
        found = pd.DataFrame(columns=["entity", "confidence"])
    else:
        found = _resolved(frame.drop(columns=list(ignore)), type, columns, options)
    index = frame.index[: len(found)]
    result = frame.assign(**{entity_column: pd.Series(found["entity"].array, index, dtype=str)})
    if confidence_column:
        result[confidence_column] = pd.Series(found["confidence"].array, index, dtype=float)
    return result


def _resolved(
    frame: pd.DataFrame, type: Type | None, columns: Mapping[str, str | Sequence[str]], options: Sequence[str]
) -> pd.DataFrame:
    """Each row's entity and confidence, in the frame's order."""
    with tempfile.TemporaryDirectory() as folder:
        doc_in_parts = len(_sources_without_id(frame, type, columns).get("doc", [])) > 1
        by_row = doc_in_parts or any(_is_nested(column) for _, column in frame.items())
        write = _write_mentions if by_row else _write_columns
        rows, out = Path(folder, "rows"), Path(folder, "entities.tsv")
        rows.mkdir()
        write(frame, type, columns, rows)
        _run(rows, ["--out", str(out), "--shared-ids", *options])
        return (
            pd.read_csv(out, sep="\t", names=["id", "entity", "confidence"], dtype={"entity": str})
            .set_index("id")
            .reindex(range(len(frame)))
        )


def _write_mentions(
    frame: pd.DataFrame, type: Type | None, columns: Mapping[str, str | Sequence[str]], folder: Path
) -> None:
    """Each row's position is its id, so that ids which are missing or repeated cannot lose a row."""
    sources, whole = _sources_without_id(frame, type, columns), frames._whole(columns)
    with (folder / "0.ndjson").open("w", encoding="utf-8") as file:
        for position, row in frames._numbered_rows(frame):
            print(json.dumps(as_sent(frames._mention(row, sources, whole, type, "", position))), file=file)


def _sources_without_id(
    frame: pd.DataFrame, type: Type | None, columns: Mapping[str, str | Sequence[str]]
) -> dict[str, list[int]]:
    header = [*map(str, frame.columns)]
    sources = frames._sources(header, columns)
    sources.pop("id", None)
    frames._require_fields(sources, ["id"] + ["type"] * (type is not None), header)
    return sources


def _write_columns(
    frame: pd.DataFrame, type: Type | None, columns: Mapping[str, str | Sequence[str]], folder: Path
) -> None:
    """The same mentions as Parquet, for a frame whose columns each make one value. Text is not copied cell by cell."""
    sources = _sources_without_id(frame, type, columns)
    table = {"id": pd.Series(range(len(frame)))} | ({"type": pd.Series([type] * len(frame))} if type else {})
    for key, places in sources.items():
        table[key] = reduce(_joined, (_texts(frame.iloc[:, place].reset_index(drop=True)) for place in places))
    whole = pd.DataFrame(table)
    for first in range(0, len(frame), _ROWS_A_FILE):
        part = whole.iloc[first : first + _ROWS_A_FILE]
        part.to_parquet(folder / f"{first}.parquet", engine="pyarrow", compression=None, index=False)


def _is_nested(column: "pd.Series[Any]") -> bool:
    """Whether a cell may be a dict or a list of pairs, whose entries are attributes of their own."""
    if column.dtype.kind in "biufM" or pd.api.types.infer_dtype(column) == "string":
        return False
    return any(isinstance(cell, Mapping) or (cells.is_pairs(cell) and len(cell) > 0) for cell in column)


def _texts(column: "pd.Series[Any]") -> "pd.Series[Any]":
    if pd.api.types.infer_dtype(column) == "string" or column.dtype.kind in "iu":
        return column.astype("string").fillna("")
    if column.dtype.kind in "bfM":  # Each distinct value is written once. A missing one has the code -1.
        codes, values = pd.factorize(column.to_numpy() if column.dtype == "float32" else column)
        return pd.Series([*map(cells.text, values), ""], dtype="string").take(codes).reset_index(drop=True)
    return pd.Series([*map(cells.text, column)], dtype="string")


def _joined(first: "pd.Series[Any]", second: "pd.Series[Any]") -> "pd.Series[Any]":
    return (first.str.strip(frames._SPACES) + " " + second.str.strip(frames._SPACES)).str.strip(frames._SPACES)


def _run(rows: Path, options: list[str]) -> None:
    try:
        jar.run("ResolveCommand", [str(rows), *options])
    except ValueError as refusal:
        reason = str(refusal).rpartition("\n")[2]  # The profile of the rows comes before it.
        reason = reason.removesuffix(" (--skip-bad-rows leaves such rows out)")
        line = re.escape(str(rows)) + r".(\d+)\.\w+:(\d+)"
        raise ValueError(re.sub(line, lambda match: f"row {int(match[1]) + int(match[2]) - 1}", reason)) from None
