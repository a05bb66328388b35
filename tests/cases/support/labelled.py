"""Random labels for `coref evaluate --labels`, and the report that they must give, worked out pair by pair."""

import collections
import csv
import itertools
import math
import random
from pathlib import Path
from typing import Any

Assignment = dict[str, str]
Pairs = dict[tuple[str, str], bool]


def random_labels(entity_of: Assignment, chance: random.Random) -> Assignment:
    """The mentions of a few entities, with some of them given to another."""
    entities = chance.sample(sorted(set(entity_of.values())), min(15, len(set(entity_of.values()))))
    ids = sorted(mention for mention, entity in entity_of.items() if entity in entities)
    ids = chance.sample(ids, min(150, len(ids)))
    return {mention: entity_of[mention] if chance.random() < 0.7 else chance.choice(entities) for mention in ids}


def pairs_of(labels: Assignment) -> Pairs:
    return {(a, b): labels[a] == labels[b] for a, b in itertools.combinations(sorted(labels), 2)}


def save(file: Path, rows: list[list[str]], chance: random.Random) -> None:
    """In one of the ways of a spreadsheet."""
    with file.open("w", newline="", encoding=chance.choice(("utf-8", "utf-8-sig", "utf-16"))) as out:
        csv.writer(out, delimiter=chance.choice(",;\t")).writerows(rows)


def share(part: int, whole: int) -> float:
    return part / whole if whole else math.nan


def agrees(scores: dict[str, float], precision: float, recall: float) -> bool:
    """What has nothing to count has to be null."""
    f1 = 2 * precision * recall / (precision + recall) if precision and recall else 0
    wanted = {"precision": precision, "recall": recall, "f1": f1}
    return all(
        scores[key] is None if math.isnan(value) else math.isclose(scores[key], value, abs_tol=1e-9)
        for key, value in wanted.items()
    )


def errors(pairs: Pairs, entity_of: Assignment) -> tuple[list[list[str]], list[list[str]]]:
    wrong = [(a, b) for (a, b), same in sorted(pairs.items()) if same != (entity_of[a] == entity_of[b])]
    return [list(pair) for pair in wrong if not pairs[pair]], [list(pair) for pair in wrong if pairs[pair]]


def has_pairwise_scores(report: dict[str, Any], pairs: Pairs, entity_of: Assignment) -> bool:
    false, missed = errors(pairs, entity_of)
    found = sum(pairs.values()) - len(missed)
    return agrees(report["pairwise"], share(found, found + len(false)), share(found, found + len(missed)))


def is_report_of_pairs(report: dict[str, Any], pairs: Pairs, entity_of: Assignment) -> bool:
    listed = sorted(report["false_merges"]), sorted(report["missed_merges"])
    return (
        report["pairs"] == len(pairs)
        and listed == errors(pairs, entity_of)
        and has_pairwise_scores(report, pairs, entity_of)
    )


def is_report_of_entities(report: dict[str, Any], labels: Assignment, entity_of: Assignment) -> bool:
    pairs = pairs_of(labels)
    pieces = collections.Counter((labels[m], entity_of[m]) for m in labels)
    true, predicted = collections.Counter(labels.values()), collections.Counter(entity_of[m] for m in labels)
    precision = sum(pieces[labels[m], entity_of[m]] / predicted[entity_of[m]] for m in labels) / len(labels)
    recall = sum(pieces[labels[m], entity_of[m]] / true[labels[m]] for m in labels) / len(labels)
    false, missed = errors(pairs, entity_of)
    return (
        report["mentions"] == len(labels)
        and has_pairwise_scores(report, pairs, entity_of)
        and agrees(report["b_cubed"], precision, recall)
        and len(report["false_merges"]) == len(pieces) - len(predicted)
        and len(report["missed_merges"]) == len(pieces) - len(true)
        and all(sorted(pair) in false for pair in report["false_merges"])
        and all(sorted(pair) in missed for pair in report["missed_merges"])
    )
