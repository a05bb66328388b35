"""Random dates and ranges for `random-histories`, and what the documents say that each range holds."""

import calendar
import random
import re
from collections.abc import Iterable, Mapping
from datetime import date
from typing import Any

Days = tuple[date, date]


def days_of(period: str) -> Days:
    """The first and the last day of yyyy, yyyy-mm or yyyy-mm-dd, with or without the dashes."""
    digits = period.replace("-", "")
    year, month, day = int(digits[:4]), int(digits[4:6] or 0), int(digits[6:] or 0)
    last = date(year, month or 12, day or calendar.monthrange(year, month or 12)[1])
    return date(year, month or 1, day or 1), last


def lies_within(periods: Iterable[str], first: str, last: str) -> bool:
    """As a search asks: whether all days of one of them are in the range."""
    return any(days_of(first)[0] <= start and end <= days_of(last)[1] for start, end in map(days_of, periods))


def filing_date(mention: Mapping[str, Any]) -> str | None:
    written = re.sub(r"(\d\d)/(\d\d)/(\d{4})", r"\3-\2-\1", mention.get("date", ""))
    return written[:10] if written[:4].isdigit() else None


def overlaps(period: str | None, first: str | None, last: str | None) -> bool:
    """As an entity's listing asks: whether any of its days is in the range."""
    if period is None:
        return False
    start, end = days_of(period)
    return (not first or days_of(first)[0] <= end) and (not last or start <= days_of(last)[1])


class RandomDates:
    def __init__(self, seed: int) -> None:
        self.chance = random.Random(seed)  # Its own, so that dates do not change the course of a history.

    def period(self, years: range) -> str:
        day = f"{self.chance.choice(years)}-{self.chance.randint(1, 12):02}-{self.chance.randint(13, 28)}"
        return day[: self.chance.choice((4, 7, 10, 10))]

    def between(self, years: range, ends: Iterable[str] = ()) -> tuple[str, str]:
        """It often begins or ends exactly at one of `ends`, which have no dashes."""
        periods = [self.period(years), self.period(years)]
        exact = ["-".join(filter(None, (end[:4], end[4:6], end[6:]))) for end in sorted(ends)]
        if exact and self.chance.random() < 0.5:
            periods[0] = self.chance.choice(exact)
        first, last = sorted(periods, key=days_of)
        return first, last

    def of_a_filing(self, years: range) -> dict[str, str]:
        period = self.period(years)
        spellings = [period]
        if len(period) == 10:
            spellings += ["/".join(reversed(period.split("-"))), f"{period}T09:30:00Z"]
        return self.chance.choice(({}, {"date": "unknown"}, *({"date": self.chance.choice(spellings)},) * 6))
