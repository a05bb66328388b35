#!/usr/bin/env python3
"""Derives labelled sets of real prose without attributes, for journal/long-texts.md.

    bench/text-sets.py PATENTSVIEW_INVENTORS HISTORICAL_50K OUT && bench/accuracy OUT
"""
import collections
import json
import pathlib
import random
import sys

GIVEN = "John David James Michael Robert Paul Peter".split()
FAMILY = "Smith Jones Brown Taylor Wilson Davies Evans Thomas".split()


def mentions(folder):
    with open(folder / "mentions.ndjson") as lines:
        return [json.loads(line) for line in lines]


def save(folder, rows):
    """Each row is a label or None, a name and a text."""
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "mentions.ndjson", "w") as out, open(folder / "truth.tsv", "w") as truth:
        for number, (label, name, text) in enumerate(rows):
            print(json.dumps({"id": f"m{number}", "type": "person", "name": name, "context": text}), file=out)
            if label:
                print(f"m{number}\t{label}", file=truth)


def much_named(patents, names, chance):
    """Each assignee is one person, with a name of their own."""
    texts = collections.defaultdict(list)
    for m in {m["doc"]: m for m in patents if ";" not in m["attrs"].get("org", ";")}.values():
        texts[m["attrs"]["org"]].append(m["context"])
    names = sorted({name for name in names if len(name.split()) == 2})
    chance.shuffle(names)
    assignees = sorted(texts)
    chance.shuffle(assignees)
    return [(org, name, text) for org, name in zip(assignees[:2500], names) for text in texts[org][:600]]


def namesakes(patents, truth, chance):
    """The labelled inventors, eight to a name."""
    texts = collections.defaultdict(list)
    for m in patents:
        if m["id"] in truth:
            texts[truth[m["id"]]].append(m["context"])
    inventors = sorted(texts)
    chance.shuffle(inventors)
    names = [f"{given} {family}" for given in GIVEN for family in FAMILY]
    return [(who, names[i // 8], text) for i, who in enumerate(inventors) for text in texts[who][:150]]


def main(inventors, historical, out):
    patents, chance = mentions(inventors), random.Random(1)
    truth = dict(line.split("\t") for line in (inventors / "truth.tsv").read_text().splitlines())
    save(out / "inventors", [(truth.get(m["id"]), m["name"], m.get("context", "")) for m in patents])
    save(out / "much_named", much_named(patents, [m["name"] for m in mentions(historical)], chance))
    rows = namesakes(patents, truth, chance)
    save(out / "namesakes", rows)
    save(out / "snippets", [(who, name, " ".join(text.split()[:50])) for who, name, text in rows])
    save(out / "one_name", [(who, "Wei Wang", text) for who, _, text in rows])


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*map(pathlib.Path, sys.argv[1:]))
