"""Takes the names of people and companies apart, as a careful user does before any matching."""

import re
from collections import Counter
from functools import lru_cache

from nicknames import NickNamer
from unidecode import unidecode

TITLES = {"mr", "mrs", "ms", "miss", "dr", "prof", "sir"}
JUNIOR = {"jr", "junior"}
LEGAL_FORMS = re.compile(
    r"( (ltd|limited|llp|plc|public limited company|llc|inc|incorporated|corp|corporation|co"
    r"|company|gmbh|kg|ug|haftungsbeschrankt|ag|aktiengesellschaft|sl|slu|sa|sae|sociedad"
    r"|limitada|anonima|sp|spolka|z|o|oo|j|akcyjna|jawna|ooo|ao|zao|pao|jsc|cjsc|pjsc|pvt"
    r"|private|nig|nigeria|bv|nv|and))+$"
)
ABBREVIATIONS = {
    "intl": "international",
    "svcs": "services",
    "hldgs": "holdings",
    "grp": "group",
    "mgmt": "management",
    "mfg": "manufacturing",
    "ii": "2",
    "no": "",
}
SOUNDS = [
    (re.compile(spelling), sound)
    for spelling, sound in [
        ("ph|ff$", "f"),
        ("x", "ks"),
        ("ck|kh|q|c(?!h)", "k"),
        ("tch|sch|sh", "ch"),
        ("[wf]", "v"),
        ("z", "s"),
        ("^[aeiouyj]+", "a"),
        ("(?<=.)[aeiouyh]", ""),
        (r"(.)\1", r"\1"),
    ]
]
NICKNAMES = NickNamer()


@lru_cache(maxsize=1 << 18)
def words(text):
    """Lower-case Latin words, without accents or punctuation."""
    return tuple(re.findall("[a-z0-9]+", unidecode(text).lower().replace("'", "")))


@lru_cache(maxsize=1 << 18)
def sound(word):
    """A key that most transliterations of a word share."""
    for spelling, replacement in SOUNDS:
        word = spelling.sub(replacement, word)
    return word


@lru_cache(maxsize=1 << 16)
def formal_names(given):
    """The name itself, and those that it is short for."""
    return [given, *sorted(NICKNAMES.canonicals_of(given))]


@lru_cache(maxsize=1 << 18)
def company_words(name):
    """Without the legal form. Words are cut to a stem, so abbreviations agree."""
    text = " ".join(words(name.replace(".", "").replace("&", " and ")))
    core = LEGAL_FORMS.sub("", text).split() or ["?"]
    rest = (ABBREVIATIONS.get(word, word)[:3] for word in core[1:] if word != "and")
    return (core[0], *filter(None, rest))


class PersonNames:
    """Splits names. Which words are family names is learned from those written "Family, Given"."""

    def __init__(self, names):
        self.family = Counter()
        for name in names:
            family, comma, given = name.partition(",")
            if comma and not JUNIOR.intersection(words(given)):
                self.family.update(words(family))
                self.family.subtract(words(given))

    def split(self, name):
        """Returns the given name, the middle name or None, and the family name."""
        junior = not JUNIOR.isdisjoint(words(name))
        if "\u4e00" <= name[0] <= "\u9fff":
            return "".join(words(name[1:])), None, "".join(words(name[0]))
        name = re.sub(r"(?<=\w)-(?=\w)", "", name)
        before, comma, after = name.partition(",")
        if comma and not junior and words(before):
            family, forenames = words(before), words(after)
        else:
            family, forenames = self._without_comma(name)
        forenames = forenames or ("?",)
        return forenames[0], forenames[1] if len(forenames) > 1 else None, family[0]

    def _without_comma(self, name):
        parts = [word for word in words(name) if word not in TITLES and word not in JUNIOR]
        if len(parts) < 2:
            return parts or ["?"], ()
        first = name.split()[0]
        if first.isupper() and len(first.rstrip(".")) > 1 and not name.isupper():
            length = min(sum(w.isupper() and "." not in w for w in name.split()), len(parts) - 1)
            return parts[: max(1, length)], parts[max(1, length) :]
        if len(parts) == 2 and self.family[parts[0]] > max(0, self.family[parts[1]]):
            return parts[:1], parts[1:]
        length = 2 if len(parts) > 2 and self.family[parts[-2]] > 0 else 1
        return parts[-length:], parts[:-length]
