"""A careful rule matcher: passes from strong evidence to weak, with vetoes between whole entities.

A pass groups records by a key, and joins two of a group if their names agree and nothing that
their entities have gathered so far forbids it.
"""

from collections import defaultdict
from itertools import product

from rapidfuzz.distance import OSA

from . import records

# How many of a group's entities a record is tried against, so that no group is quadratic.
TRIES = 12

PERSON_PASSES = [
    ("name", "email"),
    ("name", "birth_date", "house"),
    ("family_sound", "email"),
    ("birth_date", "house"),
    ("birth_month", "house"),
    ("birth_month", "org"),
    ("birth_month", "phone"),
    ("birth_month", "postcode", "family_sound"),
    ("birth_month", "linked", "family_sound"),
    ("name", "birth_date", "city"),
    ("name", "phone"),
    ("name", "house"),
    ("name", "org"),
    ("name", "postcode"),
    ("name", "linked"),
    ("phone",),
    ("email",),
    ("house", "family_sound"),
    ("house", "given_sound"),
    ("org", "family_sound"),
    ("org", "given_sound"),
    ("linked", "family_sound"),
    ("rare_words", "family_sound"),
]
PERSON_GUESSES = [("name", "birth_date"), ("name", "birth_month"), ("name", "city"), ("name",)]
COMPANY_PASSES = [
    ("name", "house"),
    ("name", "phone"),
    ("name", "email"),
    ("name", "postcode"),
    ("name", "linked"),
    ("name", "rare_words"),
    ("name", "incorporated"),
    ("house",),
    ("phone",),
    ("email",),
    ("linked", "brand"),
]
COMPANY_GUESSES = [("name", "city"), ("name",), ("brand", "house"), ("brand", "linked")]


def close(a, b):
    return a == b or (min(len(a), len(b)) > 3 and OSA.distance(a, b, score_cutoff=1) <= 1)


def same_given(a, b):
    if len(a["given"]) == 1 or len(b["given"]) == 1:
        return a["initial"] == b["initial"]
    return (
        close(a["given"], b["given"])
        or a["given_sound"] == b["given_sound"]
        or a["given"].startswith(b["given"])
        or b["given"].startswith(a["given"])
        or not set(a["formal_names"]).isdisjoint(b["formal_names"])
    )


def same_person_name(a, b):
    same_family = (
        close(a["family"], b["family"])
        or a["family_sound"] == b["family_sound"]
        or a["former"] == b["family"]
        or b["former"] == a["family"]
    )
    born_together = a["birth_month"] and a["birth_month"] == b["birth_month"]
    return same_given(a, b) and (same_family or born_together)


def same_company_name(a, b):
    return (
        (close(a["brand"], b["brand"]) and close(a["tail"], b["tail"]))
        or a["former"] == b["name"]
        or b["former"] == a["name"]
    )


def anything(a, b):
    return True


class Entities:
    """Union-find, where each entity keeps a few values of the fields that can veto a join."""

    def __init__(self, rows, vetoes):
        self.rows = rows
        self.vetoes = vetoes
        self.parent = list(range(len(rows)))
        self.values = [{f: {row[f]} for f in vetoes if row[f]} for row in rows]

    def find(self, i):
        while self.parent[i] != i:
            self.parent[i] = self.parent[self.parent[i]]
            i = self.parent[i]
        return i

    def allowed(self, a, b):
        ours, theirs = self.values[a], self.values[b]
        return all(
            any(self.vetoes[field](x, y) for x in ours[field] for y in theirs[field])
            for field in ours.keys() & theirs.keys()
        )

    def join(self, a, b):
        self.parent[b] = a
        for field, values in self.values[b].items():
            if len(kept := self.values[a].setdefault(field, set())) < 4:
                kept |= values
        self.values[b] = None

    def groups(self, fields):
        groups = defaultdict(list)
        for i, row in enumerate(self.rows):
            values = [row[field] for field in fields]
            if all(values):
                for key in product(*(v if isinstance(v, list) else (v,) for v in values)):
                    groups[key].append(i)
        return (group for group in groups.values() if len(group) > 1)

    def match(self, fields, same_name, vetoes=True):
        for group in self.groups(fields):
            earlier = []
            for i in group:
                joined = False
                for j in earlier[-TRIES:]:
                    a, b = self.find(j), self.find(i)
                    if a == b:
                        joined = joined or self.rows[i]["name"] == self.rows[j]["name"]
                    elif self._agree(i, j, same_name) and (not vetoes or self.allowed(a, b)):
                        self.join(a, b)
                if not joined:
                    earlier.append(i)

    def _agree(self, i, j, same_name):
        a, b = self.rows[i], self.rows[j]
        return a["doc"] != b["doc"] and same_name(a, b)

    def guess(self, fields):
        """Weak evidence counts only where it leaves no choice: no two of the group conflict."""
        for group in self.groups(fields):
            roots = list({self.find(i) for i in group})
            if len(roots) <= 4 and all(self.allowed(a, b) for a in roots for b in roots if a < b):
                for other in roots[1:]:
                    self.join(roots[0], other)


def resolve(files):
    people, companies = records.read(files)
    equal = str.__eq__
    person_vetoes = {
        "identifier": close,
        "birth_date": close,
        "birth_month": close,
        "birth_year": equal,
        "gender": equal,
        "middle": equal,
    }
    company_vetoes = {
        "identifier": lambda a, b: a == b or (close(a, b) and a[:-1] != b[:-1]),
        "incorporated": equal,
    }
    for kind, rows, vetoes, same_name, passes, guesses in [
        ("p", people, person_vetoes, same_person_name, PERSON_PASSES, PERSON_GUESSES),
        ("c", companies, company_vetoes, same_company_name, COMPANY_PASSES, COMPANY_GUESSES),
    ]:
        entities = Entities(rows, vetoes)
        entities.match(("identifier",), anything, vetoes=False)
        for fields in passes:
            entities.match(fields, same_name)
        for fields in guesses:
            entities.guess(fields)
        for i, row in enumerate(rows):
            yield row["id"], f"{kind}{entities.find(i)}"
