"""Stores one person for each value, and asks whether a search by another text finds that person."""

import collections

from answers import served
from harness import person, person_name


def judge(folder, trials, expected=True):
    """Each trial is (form, key, stored, sought). `expected` says whether the searches have to find their person."""
    people = [person(f"p{i}", person_name(), **{key: stored}) for i, (_, key, stored, _) in enumerate(trials)]
    wrong = collections.Counter()
    with served(folder, "--threads", 4) as server:
        server.ingest(people)
        for holder, (form, key, _, sought) in zip(people, trials, strict=True):
            found = [it["id"] for it in server.search(holder["name"], {key: sought})]
            wrong[form] += (server.entity_of(holder["id"]) in found) != expected
    outcome = "miss the holder" if expected else "find a stranger"
    return not wrong.total(), f"{wrong.total()} of {len(trials)} searches {outcome}: {dict(wrong)}"
