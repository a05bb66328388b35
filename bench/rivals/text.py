"""Finds attributes in running text by their shape.

The patterns know what a date or a postcode looks like. They do not know the generator's sentences,
which no real text would repeat.
"""

import calendar
import re

MONTHS = {name: number for number, name in enumerate(calendar.month_name) if name}
WORD = r"[^\W\d_a-z][\w.'-]+"
DATE_IN_WORDS = re.compile(rf"(?:(\d\d?) )?({'|'.join(MONTHS)}) (\d{{4}})")
PHRASE = re.compile(rf"{WORD}(?: {WORD})+")
SHAPES = {
    "email": re.compile(r"[\w.]+@[\w.-]+\w"),
    "phone": re.compile(r"\+\d[\d ]{9,}\d|\b0\d{3} \d{7}\b"),
    "birth_date": re.compile(r"\b(?:(?:19|20)\d\d-\d\d(?:-\d\d)?|\d\d/\d\d/\d{4})\b"),
    "identifier": re.compile(r"\b(?:[A-Z]{2}\d\d|\d{4})[ -]?\d{5,8}[A-Z]?\b"),
    "postcode": re.compile(r"\b(?:[A-Z]{2}\d ?\d[A-Z]{2}|\d{5,6}|\d\d-\d{3})\b"),
    "address": re.compile(
        rf"(?<!Flat )(?<!Apt )\b\d{{1,4}} {WORD}(?: {WORD})*"
        rf"|(?!Flat|Apt|No\.|Plot)(?:{WORD} )+\d{{1,3}}\b"
    ),
}


def attributes(context, name):
    """What the text says of its subject, and what is left of the text."""
    rest = DATE_IN_WORDS.sub(_iso_date, context.replace(name, " ", 1))
    found = {}
    for key, shape in SHAPES.items():
        if match := shape.search(rest):
            found[key] = match.group()
            rest = rest[: match.start()] + " , " + rest[match.end() :]
    found["associates"] = ";".join(PHRASE.findall(re.sub(r"(?<=\w\w)\. ", " , ", rest)))
    return found, rest


def _iso_date(match):
    day, month, year = match.groups()
    return f"{year}-{MONTHS[month]:02}" + (f"-{int(day):02}" if day else "")
