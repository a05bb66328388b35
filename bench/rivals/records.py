"""Reads mentions into clean, flat records. Both rivals start from these."""

import json
import re
from collections import Counter
from functools import lru_cache

from . import text
from .names import PersonNames, company_words, formal_names, sound, words

STREET_WORDS = set(
    "road rd street st lane ln avenue ave close cl drive dr way gardens gdns crescent cres place"
    " pl boulevard blvd court ct north west east calle avenida avda plaza paseo camino ronda de ul"
    " ulica ulitsa al aleja os osiedle plac prospekt pr pereulok per bulvar lu jie dong dadao no"
    " nagar marg plot colony sharia midan square am".split()
)
FLAT = re.compile(r"(?i)(flat|apt) \d+,? ?")
RARE_WORD_SHARE = 3e-4


def mentions(files):
    for file in files:
        with open(file, encoding="utf-8") as lines:
            yield from map(json.loads, lines)


def read(files):
    """Returns the records of people, and those of companies."""
    names = PersonNames(m["name"] for m in mentions(files) if m["type"] == "person")
    people, companies = [], []
    for mention in mentions(files):
        attrs, rest = mention.get("attrs"), mention.get("context", "")
        if not attrs:
            attrs, rest = text.attributes(rest, mention["name"])
        record = _shared(mention, attrs, rest)
        if mention["type"] == "person":
            people.append(record | _person(mention["name"], attrs, names))
        else:
            companies.append(record | _company(mention["name"], attrs))
    _keep_rare_words(people + companies)
    return people, companies


def _shared(mention, attrs, rest):
    address, _, tail = FLAT.sub("", attrs.get("address", "")).partition(", ")
    city, postcode = attrs.get("city"), attrs.get("postcode")
    if not city and (match := text.SHAPES["postcode"].search(tail)):
        city, postcode = tail[: match.start()], match.group()
    identifier = _joined(attrs.get("identifier")) or ""
    phone = re.sub(r"\D", "", attrs.get("phone", ""))[-10:]
    linked = [attrs.get("org", ""), *attrs.get("associates", "").split(";")]
    return {
        "id": mention["id"],
        "doc": mention.get("doc", mention["id"]),
        "house": _house(address),
        "city": _joined(city),
        "postcode": _joined(postcode),
        "identifier": identifier if len(identifier) > 7 and identifier.strip("0") else None,
        "phone": phone or None,
        "email": attrs.get("email", "").lower() or None,
        "linked": sorted({_linked(name) for name in linked if name}) or None,
        "rare_words": re.findall(r"\w{4,}", rest.lower()),
    }


def _person(name, attrs, names):
    given, middle, family = names.split(name)
    former = names.split(attrs["former_name"])[2] if "former_name" in attrs else None
    org = attrs.get("org")
    return _birth(attrs.get("birth_date", "")) | {
        "name": f"{given} {family}",
        "given": given,
        "given_sound": sound(given),
        "formal_names": formal_names(given),
        "initial": given[0],
        "middle": middle and middle[0],
        "family": family,
        "family_sound": sound(family),
        "former": former,
        "org": org and " ".join(company_words(org)[:2]),
        "occupation": _joined(attrs.get("occupation")),
        "gender": attrs.get("gender"),
        "birth_place": _joined(attrs.get("birth_place")),
    }


def _company(name, attrs):
    parts = company_words(name)
    return {
        "name": " ".join(parts),
        "brand": parts[0],
        "tail": " ".join(parts[1:]),
        "former": " ".join(company_words(attrs["former_name"])) if "former_name" in attrs else None,
        "incorporated": attrs.get("incorporated") or attrs.get("birth_date"),
    }


def _birth(date):
    if "/" in date:
        date = "-".join(reversed(date.split("/")))
    if date.startswith("1900"):
        date = ""
    elif date.endswith("-01-01"):
        date = date[:4]
    return {
        "birth_year": date[:4] or None,
        "birth_month": date[:7] if len(date) >= 7 else None,
        "birth_date": date if len(date) == 10 else None,
    }


def _house(address):
    """The house number and the start of the street's name."""
    parts = words(address)
    number = next((word for word in parts if word.isdigit()), None)
    street = next((w for w in parts if len(w) > 2 and w.isalpha() and w not in STREET_WORDS), None)
    return f"{number} {street[:7]}" if number and street else None


@lru_cache(maxsize=1 << 18)
def _linked(name):
    """A key for a person or a company that is named alongside: its two longest words' sounds."""
    core = sorted(set(words(name)) - {"limited", "incorporated"}, key=lambda w: (-len(w), w))[:2]
    return " ".join(sorted(map(sound, core)))


def _joined(value):
    return "".join(words(value)) or None if value else None


def _keep_rare_words(records):
    uses = Counter(word for record in records for word in set(record["rare_words"]))
    most = max(30, RARE_WORD_SHARE * len(records))
    for record in records:
        record["rare_words"] = (
            sorted({w for w in record["rare_words"] if 1 < uses[w] <= most}) or None
        )
