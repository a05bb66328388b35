"""How version 0.1 read a frame's rows. A service that has such a body takes the row for a repeat."""

import unicodedata
from collections.abc import Mapping
from dataclasses import replace
from datetime import datetime, time
from typing import Any

import pandas as pd

from .records import Mention, RereadMention


def with_earlier_reading(
    mention: Mention, row: tuple[Any, ...], sources: dict[str, list[int]], id_prefix: str
) -> Mention:
    """`sources` has the columns of those fields and attributes that the earlier version knew."""
    joined = {key: " ".join(filter(None, (_text(row[i]) for i in places))) for key, places in sources.items()}
    name, doc, context = joined.pop("name"), joined.pop("doc", ""), joined.pop("context", "")
    attrs = {key: value for key, value in joined.items() if value and key not in ("id", "type", "revision")}
    # Of a dict it kept only the keys, so such an id names no row in particular.
    named = joined.get("id") and not any(_holds_dict(row[i]) for i in sources["id"])
    id = id_prefix + joined["id"] if named else mention.id
    earlier = replace(mention, id=id, name=name, attrs=attrs, doc=doc or None, context=context or None)
    if earlier == mention or not name or not _is_id(id):
        return mention
    reread = RereadMention(**vars(mention))
    reread.earlier = earlier
    return reread


def _is_id(text: str) -> bool:
    return len(text.encode(errors="replace")) <= 256 and all(unicodedata.category(c) != "Cc" for c in text)


def _holds_dict(value: Any) -> bool:
    return isinstance(value, Mapping) or (pd.api.types.is_list_like(value) and any(map(_holds_dict, value)))


def _text(value: Any) -> str:
    if pd.api.types.is_list_like(value):
        items = map(_text, value)
        return "; ".join(filter(None, sorted(items) if isinstance(value, set | frozenset) else items))
    if pd.isna(value):
        return ""
    if isinstance(value, float) and value.is_integer():
        return str(int(value))
    if isinstance(value, datetime):
        return (value.date() if value.time() == time() else value).isoformat()
    return str(value).strip()
