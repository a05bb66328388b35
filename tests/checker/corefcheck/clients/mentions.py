"""Made-up mentions: enough alike for entities to form, merge and split, and awkward in their ids."""

import json
import random

SYLLABLES = "ka lo mi ran te vos an dre il ma nu or pe qui sa ul ber cho den fi gar hol jen wy zé".split()
CITIES = ["Leeds", "Kraków", "Lagos", "Lyon", "Osaka", "Quito", "Perth", "Αθήνα", "Tartu", "Pune"]
ID_ENDINGS = ["", "", "", "#2", "/a b", "+%2F?", "é漢😀", '"\\']
HOT_NAME = "Kalo Miran"
HUGE = "-huge"
"""Ends the ids of wide mentions, whose entities alone may be too large to explain."""


def subject(number):
    """The person or company with this number. It is the same in every run."""
    rng = random.Random(number)

    def word(syllables):
        return "".join(rng.choices(SYLLABLES, k=syllables)).capitalize()

    attrs = {"city": rng.choice(CITIES), "address": f"{rng.randint(1, 200)} {word(3)} Road"}
    if number % 4 == 0:
        return "company", f"{word(3)} {word(2)} Ltd", {**attrs, "identifier": f"{rng.randrange(10**8):08}"}
    born = f"{rng.randint(1940, 2000)}-{rng.randint(1, 12):02}-{rng.randint(1, 28):02}"
    return "person", f"{word(2)} {word(3)}", {**attrs, "birth_date": born, "email": f"{word(4).lower()}@example.org"}


def mention(rng, prefix, serial):
    """A new mention. A tenth name one of a few subjects, whose entities grow to many pages."""
    number = rng.randrange(5) if rng.random() < 0.1 else rng.randrange(serial // 3 + 50)
    kind, name, attrs = subject(number)
    if rng.random() < 0.15:
        at = rng.randrange(1, len(name))
        name = name[:at] + name[at + 1 :]
    return {
        "id": f"{prefix}{serial}{rng.choice(ID_ENDINGS)}",
        "doc": f"filing-{serial}z",
        "type": kind,
        "name": name,
        "attrs": {"city": attrs["city"], **{key: value for key, value in attrs.items() if rng.random() < 0.7}},
    }


def as_namesake(rng: random.Random, new: dict) -> dict:
    """A mention of one of 5,000 people who have the same name."""
    _, _, attrs = subject(4 * rng.randrange(10**7, 10**7 + 5000) + 1)
    return {**new, "type": "person", "name": HOT_NAME, "attrs": attrs}


def revised(rng, earlier):
    """The same id under another revision, which may come out of order and may name someone else."""
    kind, name, attrs = subject(rng.randrange(1000))
    other = {"type": kind, "name": name, "attrs": attrs} if rng.random() < 0.5 else {"context": "corrected"}
    return {**earlier, **other, "revision": rng.randint(1, 5)}


def conflicting(rng, earlier):
    return {**earlier, "context": f"another reading, {rng.randrange(10**6)}"}


def ndjson(rng, mentions):
    """Lays the JSON out at random, so that a repeat is seldom the same bytes."""
    layout = {"sort_keys": rng.random() < 0.5, "ensure_ascii": rng.random() < 0.5}
    return "".join(json.dumps(mention, **layout) + "\n" for mention in mentions).encode()
