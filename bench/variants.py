"""Derives harder and odder labelled sets from public ones, to catch a model that fits only those.

bench/accuracy resolves them, and with --keep leaves them in a folder.
"""
import collections
import json
import random

SOURCES = ("historical_50k", "febrl3", "patstat_companies", "aminer_authors")


def load(folder):
    """A list of (entity, mention)."""
    truth = dict(line.split("\t") for line in (folder / "truth.tsv").read_text().splitlines())
    with open(folder / "mentions.ndjson") as lines:
        return [(f"{folder.name}:{truth[m['id']]}", m) for m in map(json.loads, lines)]


def save(folder, rows):
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "mentions.ndjson", "w") as mentions, open(folder / "truth.tsv", "w") as truth:
        for number, (entity, mention) in enumerate(rows):
            print(json.dumps({**mention, "id": f"m{number}"}), file=mentions)
            print(f"m{number}\t{entity}", file=truth)


def thin(rows, entities, sizes):
    """Some of the entities, each cut to a size that is drawn from `sizes`."""
    chance = random.Random(1)
    groups = collections.defaultdict(list)
    for row in rows:
        groups[row[0]].append(row)
    kept = chance.sample(list(groups.values()), min(entities, len(groups)))
    return [row for group in kept for row in group[: chance.choice(sizes)]]


def with_attrs(rows, change):
    return [(entity, {**m, "attrs": change(m.get("attrs", {}))}) for entity, m in rows]


def unknown_keys(rows):
    return with_attrs(rows, lambda attrs: {"x_" + key: value for key, value in attrs.items()})


def without(rows, *keys):
    return with_attrs(rows, lambda attrs: {k: v for k, v in attrs.items() if k not in keys})


def as_text(rows):
    """Every attribute folded into the context."""
    return [
        (entity, {**m, "attrs": {}, "context": ". ".join([m.get("context", ""), *m["attrs"].values()])})
        for entity, m in rows
    ]


def one_line_address(rows):
    parts = ("address", "city", "region", "postcode")
    line = lambda attrs: {"address": ", ".join(attrs[key] for key in parts if key in attrs)}
    return with_attrs(rows, lambda attrs: {k: v for k, v in attrs.items() if k not in parts} | line(attrs))


def two_sources(rows, reform):
    """Half of the mentions come from a source that writes the same facts in another form."""
    chance = random.Random(1)
    return [chance.choice(forms) for forms in zip(rows, reform(rows))]


def long_texts(rows):
    """Contexts of some 200 words: 60 from the entity's own titles, the rest from anyone's."""
    chance = random.Random(1)
    words = collections.defaultdict(list)
    for entity, mention in rows:
        words[entity] += mention.get("context", "").split()
    anyone = [word for own in words.values() for word in own]
    text = lambda entity: chance.choices(words[entity] or anyone, k=60) + chance.choices(anyone, k=140)
    return [(entity, {**m, "attrs": {}, "context": " ".join(text(entity))}) for entity, m in rows]


def affiliations(rows):
    """The distinct affiliations that name just one of some institutions, as companies. Rough labels."""
    institutions = """Tsinghua Zhejiang Carnegie Purdue Illinois Stanford Nanyang Huazhong Microsoft IBM
        Peking Fudan Berkeley Maryland Waterloo Toronto Nokia Minnesota Wisconsin Beihang Xidian
        Edinburgh Cornell Princeton Rutgers Irvine Shandong""".split()
    orgs = sorted({m["attrs"].get("org", "") for _, m in rows})
    named = [(org, [name for name in institutions if name in org]) for org in orgs]
    return [(found[0], {"type": "company", "name": org}) for org, found in named if len(found) == 1]


def commonest_names(rows, count):
    names = dict(collections.Counter(m["name"] for _, m in rows).most_common(count))
    return [row for row in rows if row[1]["name"] in names]


def variants(folders):
    history, febrl, patents, authors = (load(folders[name]) for name in SOURCES)
    everything = 10**9
    return {
        "historical_300": thin(history, 60, [5]),
        "historical_pairs": thin(history, everything, [1, 2]),
        "historical_singles": thin(history, everything, [1] * 9 + [2]),
        "historical_unknown": unknown_keys(thin(history, 1500, [1, 2, 3, 20])),
        "febrl_300": thin(febrl, 200, [2]),
        "febrl_sparse": without(febrl, "identifier", "address", "postcode"),
        "febrl_unknown": unknown_keys(thin(febrl, everything, [2])),
        "patstat_300": thin(patents, everything, [5]),
        "patstat_names": with_attrs(patents, lambda attrs: {}),
        "aminer_one_name": commonest_names(authors, 1),
        "aminer_five_names": commonest_names(authors, 5),
        "aminer_text": as_text(authors),
        "aminer_long_text": long_texts(commonest_names(authors, 20)),
        "aminer_affiliations": affiliations(authors),
        "two_addresses": two_sources(without(febrl, "identifier", "birth_date"), one_line_address),
        "two_historical": two_sources(without(history, "birth_date"), as_text),
        "two_aminer": two_sources(authors, as_text),
        "two_aminer_keys": two_sources(authors, unknown_keys),
        "mixture": authors + patents + febrl,
    }
