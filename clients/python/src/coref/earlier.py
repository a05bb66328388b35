"""How version 0.1 read a frame's rows. A service that has such a body takes the row for a repeat."""

from dataclasses import replace
from datetime import datetime, time
from typing import Any

import pandas as pd

from .records import Mention, RereadMention


def with_earlier_reading(mention: Mention, row: tuple[Any, ...], sources: dict[str, list[int]]) -> Mention:
    """`sources` has the columns of those fields and attributes that the earlier version knew."""
    joined = {key: " ".join(filter(None, (_text(row[i]) for i in places))) for key, places in sources.items()}
    name, doc, context = joined.pop("name"), joined.pop("doc", ""), joined.pop("context", "")
    attrs = {key: value for key, value in joined.items() if value and key not in ("id", "type", "revision")}
    earlier = replace(mention, name=name, attrs=attrs, doc=doc or None, context=context or None)
    if earlier == mention or not name:
        return mention
    reread = RereadMention(**vars(mention))
    reread.earlier = earlier
    return reread


def _text(value: Any) -> str:
    if pd.api.types.is_list_like(value):
        return "; ".join(filter(None, map(_text, value)))
    if pd.isna(value):
        return ""
    if isinstance(value, float) and value.is_integer():
        return str(int(value))
    if isinstance(value, datetime):
        return (value.date() if value.time() == time() else value).isoformat()
    return str(value).strip()
