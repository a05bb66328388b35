"""What `coref tune --dry-run` must print, given the assignments of its sample under both tunings."""

import collections
import re

Assignment = dict[str, str]


def pieces(whole: Assignment, apart: Assignment) -> dict[str, collections.Counter[str]]:
    """For each entity of one assignment that the other divides, the sizes of its pieces."""
    sizes: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for mention, entity in whole.items():
        sizes[entity][apart[mention]] += 1
    return {entity: counts for entity, counts in sizes.items() if len(counts) > 1}


def has_examples(text: str, whole: Assignment, apart: Assignment) -> bool:
    divided = pieces(whole, apart)
    _, *examples = re.split(r"^  (?=\d+ pieces$)", text, flags=re.MULTILINE)
    for example in examples:
        shown = re.findall(r"^    (\d+) like (.*?)\t", example, re.MULTILINE)
        sizes = divided.get(whole[shown[0][1]], collections.Counter())
        if int(example.split()[0]) != len(sizes) or len({apart[m] for _, m in shown}) != min(3, len(sizes)):
            return False
        if len({whole[m] for _, m in shown}) > 1 or any(int(size) != sizes[apart[m]] for size, m in shown):
            return False
    return len(examples) == min(5, len(divided))


def is_report_of(text: str, before: Assignment, after: Assignment) -> bool:
    counts = len(before), len(set(before.values())), len(set(after.values()))
    wanted = ["A sample of {} mentions has {} entities, and would have {}.".format(*counts)]
    for title, divided in (("Merges", pieces(after, before)), ("Splits", pieces(before, after))):
        moved = sum(sum(sizes.values()) - max(sizes.values()) for sizes in divided.values())
        wanted.append(f"{title}: {len(divided)}, which move {moved} mentions")
    merges, _, splits = text.partition("\nSplits: ")
    return (
        set(wanted) <= set(text.split("\n"))
        and has_examples(merges, after, before)
        and has_examples(splits, before, after)
    )
