"""A value as text, as the commands read it from a table."""

import math
import re
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime, time, timedelta
from decimal import Decimal
from typing import Any, TypeGuard

import numpy as np
import pandas as pd

_TRAILING_ZEROS = re.compile(r"(\.\d+?)0+\b")
_FULL_PRECISION_DIGITS = 15


def is_pairs(cell: Any) -> bool:
    """As pandas reads a map from Parquet."""
    return isinstance(cell, list) and all(isinstance(item, tuple) and len(item) == 2 for item in cell)


def is_records(cell: Any) -> TypeGuard[Iterable[Any]]:
    """As pandas reads a list of structs from Parquet: an array of dicts."""
    return pd.api.types.is_list_like(cell) and any(isinstance(item, Mapping) for item in cell)


def text(value: Any, in_id: bool = False) -> str:
    """As the commands read Parquet: pandas keeps 1971 as 1971.0 once a value is missing, and a date as its midnight."""
    if isinstance(value, Mapping):
        return " ".join(filter(None, (text(part, in_id) for part in value.values())))
    if isinstance(value, bytes):
        return value.decode()
    if is_pairs(value):
        return "; ".join(filter(None, (text(dict(enumerate(pair)), in_id) for pair in value)))
    if pd.api.types.is_list_like(value):
        items = [text(item, in_id) for item in value]
        if in_id and len(items) > 1:
            raise ValueError(f"An id has to be one value; convert the column of {value!r}.")
        # A set has another order in each process.
        return "; ".join(filter(None, sorted(items) if isinstance(value, set | frozenset) else items))
    if pd.isna(value):
        return ""
    # The items of a list come as NumPy's own types.
    if isinstance(value, np.datetime64) and np.datetime_data(value.dtype)[0] not in ("Y", "M"):
        value = pd.Timestamp(value)
    elif isinstance(value, np.float16):
        value = float(value)
    if in_id and isinstance(value, bool | np.bool_ | float | np.floating | datetime | time):
        raise ValueError(f"An id has to be text, an integer, a decimal or a date; convert the column of {value!r}.")
    if pd.api.types.is_bool(value):
        return str(value).lower()
    if pd.api.types.is_float(value) and math.isfinite(value):
        if _may_be_rounded(value):
            raise ValueError(f"{value!r} may be an integer that pandas has rounded; read its column with dtype=str.")
        return format(Decimal(str(value)), "f").removesuffix(".0") if value else "0"
    if isinstance(value, Decimal):
        return format(value, "f")
    if isinstance(value, datetime):
        return _instant(value)
    if isinstance(value, time):
        return _TRAILING_ZEROS.sub(r"\1", value.isoformat())
    return str(value)


def _may_be_rounded(value: Any) -> bool:
    """One empty cell makes pandas hold a column of integers as floats, which are exact only below 2**53."""
    if abs(float(value)) < 2**53:
        return False
    return abs(value) < 2**64 or len(Decimal(str(value)).normalize().as_tuple().digits) >= _FULL_PRECISION_DIGITS


def _begins_day(value: datetime) -> bool:
    """Where summer time skips midnight, that day begins at one."""
    if value.tzinfo and value.time() == time(1):
        return (value.astimezone(UTC) - timedelta(seconds=1)).astimezone(value.tzinfo).date() != value.date()
    return value.time() == time()


def _instant(value: datetime) -> str:
    if _begins_day(value):
        return value.date().isoformat()
    if value.utcoffset():
        return _TRAILING_ZEROS.sub(r"\1", value.isoformat())
    return re.sub(r"(\.\d{3})000$", r"\1", value.replace(tzinfo=None).isoformat()) + "Z"
