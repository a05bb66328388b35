"""Labels tagged news by rule, so that bench/accuracy can score articles that nobody has labelled.

A full name stands for one party. A short form stands for the only full name of its article that it shortens.
A short form that has none stands for what it nearly always stands for in the other articles. The other mentions
are resolved, but not scored. The labels have the tagger's errors and know no aliases, so they serve to compare
two versions and to show large false merges, and are no measure of accuracy by themselves.
"""

import collections
import gzip
import json
import pathlib
import random
import re
from typing import Any

Mention = dict[str, Any]
Name = tuple[str, ...]
Label = tuple[str, Name]

LEGAL_FORMS = frozenset({"inc", "corp", "co", "ltd", "plc", "ag", "sa", "nv", "corporation", "company", "lp"})
FILLERS = frozenset({"the", "of", "and", "for", "s", "jr", "sr"})

# A short form without a full name is labelled if so many articles explain it, and this share of those agree.
MIN_ARTICLES, MIN_AGREEMENT = 3, 0.9

# Polish cases, by the end of the plain form: each replaces that end. The later ones change the stem's last letters.
DECLENSION = {
    "ka": ("ki", "kę", "ką", "ce"),
    "ra": ("ry", "rę", "rą", "rze"),
    "ia": ("ii", "ię", "ią", "ii"),
    "a": ("y", "ę", "ą", "ie"),
    "y": ("y'ego", "ego", "emu", "ym"),
    "i": ("iego", "iego", "iemu", "im"),
    "al": ("alnej", "alną", "alnym", "alnego"),
    "ek": ("ka", "kiem", "kowi", "ku"),
    "k": ("ka", "kiem", "kowi", "ku"),
    "r": ("ra", "rem", "rowi", "rze"),
    "t": ("ta", "tem", "towi", "cie"),
    "d": ("da", "dem", "dowi", "dzie"),
    "e": ("e",) * 4,
    "o": ("o",) * 4,
}
OF_OTHER_CONSONANTS = ("a", "em", "owi", "ie")
CASE_WEIGHTS = (25, 10, 8, 7, 50)  # The last is that of the plain form.


def load(folder: pathlib.Path) -> list[Mention]:
    with gzip.open(folder / "mentions.ndjson.gz", "rt", encoding="utf-8") as lines:
        return [json.loads(line) for line in lines]


def save(folder: pathlib.Path, mentions: list[Mention], truth: dict[str, str]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "mentions.ndjson").write_text("".join(json.dumps(mention) + "\n" for mention in mentions))
    (folder / "truth.tsv").write_text("".join(f"{id}\t{label}\n" for id, label in truth.items()), encoding="utf-8")


def read_name(mention: Mention) -> tuple[Name, bool]:
    """The words that identify, and whether they are a full name."""
    words = [word for word in re.findall(r"\w+", mention["name"].lower().replace(".", "")) if word not in FILLERS]
    if mention["type"] == "person":
        return ((words[0], words[-1]), True) if len(words) > 1 else (tuple(words), False)
    kept = tuple(word for word in words if word not in LEGAL_FORMS)
    return kept, len(words) > 1


def shortens(kind: str, short: Name, full: Name) -> bool:
    if kind == "person":
        return short == full[-1:]
    acronym = len(full) > 2 and short == ("".join(word[0] for word in full),)
    return acronym or short in (full[: len(short)], full[-len(short) :])


def labels(mentions: list[Mention]) -> dict[str, str]:
    """By mention id."""
    names = {mention["id"]: read_name(mention) for mention in mentions}
    mentions = [mention for mention in mentions if names[mention["id"]][0]]
    full_names: dict[tuple[str, str], set[Name]] = collections.defaultdict(set)
    for mention in mentions:
        name, is_full = names[mention["id"]]
        if is_full and (len(name) > 1 or mention["type"] == "company"):
            full_names[mention["doc"], mention["type"]].add(name)

    found: dict[str, Label] = {}
    articles: dict[Label, dict[Name, set[str]]] = collections.defaultdict(lambda: collections.defaultdict(set))
    unexplained = []
    for mention in mentions:
        kind, (name, is_full) = mention["type"], names[mention["id"]]
        fuller = [full for full in full_names[mention["doc"], kind] if shortens(kind, name, full)]
        if is_full:
            has_legal_form = not LEGAL_FORMS.isdisjoint(mention["name"].lower().replace(".", "").split())
            if has_legal_form or fuller == [name]:
                found[mention["id"]] = kind, name
        elif len(fuller) == 1:
            found[mention["id"]] = kind, fuller[0]
            articles[kind, name][fuller[0]].add(mention["doc"])
        elif not fuller:
            unexplained.append(mention)

    for mention in unexplained:
        kind, name = mention["type"], names[mention["id"]][0]
        counts = collections.Counter({full: len(docs) for full, docs in articles[kind, name].items()})
        for full, count in counts.most_common(1):
            if count >= max(MIN_ARTICLES, MIN_AGREEMENT * counts.total()):
                found[mention["id"]] = kind, full
    return {mention: f"{kind} {' '.join(name)}" for mention, (kind, name) in found.items()}


def inflect(word: str, case: int) -> str:
    if not (word.istitle() and word.isalpha()) or len(word) < 4 or word.lower() in LEGAL_FORMS:
        return word
    for end, forms in DECLENSION.items():
        if word.endswith(end):
            return word.removesuffix(end) + forms[case]
    return word + OF_OTHER_CONSONANTS[case]


def inflected(mentions: list[Mention]) -> list[Mention]:
    """The same articles as if their language had cases, with half of the names in another than the plain one."""
    chance = random.Random(1)
    changed = []
    for mention in mentions:
        (case,) = chance.choices(range(len(CASE_WEIGHTS)), CASE_WEIGHTS)
        name = mention["name"]
        if case < len(OF_OTHER_CONSONANTS):
            name = " ".join(inflect(word, case) for word in name.split())
        changed.append({**mention, "name": name, "context": mention["context"].replace(mention["name"], name)})
    return changed


def on_one_subject(mentions: list[Mention]) -> list[Mention]:
    """The articles that name one of the three most named people: a small collection with a few large entities."""
    people = collections.Counter(mention["name"] for mention in mentions if mention["type"] == "person")
    leaders = dict(people.most_common(3))
    docs = {mention["doc"] for mention in mentions if mention["name"] in leaders}
    return [mention for mention in mentions if mention["doc"] in docs]


def sets(folder: pathlib.Path) -> dict[str, tuple[list[Mention], dict[str, str]]]:
    """By name, the mentions and labels of the sets that one folder of tagged news gives."""
    mentions = load(folder)
    truth, few = labels(mentions), on_one_subject(mentions)
    return {
        folder.name: (mentions, truth),
        f"{folder.name}_cases": (inflected(mentions), truth),
        f"{folder.name}_few": (few, truth),
        f"{folder.name}_few_cases": (inflected(few), truth),
    }
