"""Data frames in and out. This module needs pandas: install `coref-client[frames]`."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import datetime, time
from typing import Any, cast

import pandas as pd

from .client import Client
from .records import Change, Decision, Entity, Mention, Type

_FIELDS = ("id", "type", "name", "doc", "context", "revision")


def mentions(
    frame: pd.DataFrame, *, type: Type | None = None, columns: Mapping[str, str | Sequence[str]] = {}
) -> Iterator[Mention]:
    """A mention for each row, to give to `Client.ingest`.

    `columns` says which column holds a field or an attribute, and a list of columns is joined by spaces:
    `{"id": "number", "name": ["first", "last"]}`. The other columns are taken by their own names, so drop
    those that are no evidence. A missing value counts as absent.
    """
    sources = _sources([str(column) for column in frame.columns], columns, typed=type is not None)
    return (_mention(row, sources, type) for row in frame.itertuples(index=False, name=None))


def table(records: Iterable[Mention | Entity | Decision | Change]) -> pd.DataFrame:
    """A row for each record, and a column for each field and each attribute."""
    return pd.DataFrame([_flat(vars(record)) for record in records])


def assignments(client: Client, epoch: int | None = None) -> pd.DataFrame:
    """The columns `id` and `entity` of one snapshot, which `frame.attrs["epoch"]` names."""
    epoch = client.snapshot(epoch).epoch
    frame = pd.DataFrame(client.assignments(epoch), columns=["id", "entity"])
    frame.attrs["epoch"] = epoch
    return frame


def _sources(header: list[str], columns: Mapping[str, str | Sequence[str]], typed: bool) -> dict[str, list[int]]:
    def place(column: str) -> int:
        if column not in header:
            raise KeyError(f"There is no column {column!r}. The columns are: {', '.join(header)}")
        return header.index(column)

    sources = {key: [place(c) for c in ([v] if isinstance(v, str) else v)] for key, v in columns.items()}
    taken = {i for places in sources.values() for i in places}
    for i, column in enumerate(header):
        if i not in taken and sources.setdefault(column, [i]) != [i]:
            raise KeyError(f"{column!r} would come from two columns; drop or rename one")
    if typed and "type" in sources:
        raise KeyError("The type is given, and is also a column; drop one")
    for field in ("id", "name") if typed else ("id", "name", "type"):
        if field not in sources:
            raise KeyError(f"No column is the {field}; name one in `columns`. The columns are: {', '.join(header)}")
    return sources


def _mention(row: tuple[Any, ...], sources: dict[str, list[int]], type: Type | None) -> Mention:
    joined = {key: " ".join(filter(None, (_text(row[i]) for i in places))) for key, places in sources.items()}
    return Mention(
        id=joined["id"],
        type=type or cast(Type, joined["type"]),
        name=joined["name"],
        attrs={key: value for key, value in joined.items() if value and key not in _FIELDS},
        doc=joined.get("doc") or None,
        context=joined.get("context") or None,
        revision=int(joined.get("revision") or 0),
    )


def _text(value: Any) -> str:
    """As a CSV would have it: pandas keeps 1971 as 1971.0 once a value is missing, and a date as its midnight."""
    if pd.api.types.is_list_like(value):
        return "; ".join(filter(None, map(_text, value)))
    if pd.isna(value):
        return ""
    if isinstance(value, float) and value.is_integer():
        return str(int(value))
    if isinstance(value, datetime):
        return (value.date() if value.time() == time() else value).isoformat()
    return str(value).strip()


def _flat(fields: dict[str, Any]) -> dict[str, Any]:
    row = {name: value for name, value in fields.items() if name != "attrs"}
    return row | {f"attr.{key}" if key in row else key: value for key, value in fields.get("attrs", {}).items()}
