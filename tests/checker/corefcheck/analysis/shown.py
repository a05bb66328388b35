"""What an answer shows of an entity, or finds it by, comes from the mentions that it has in that epoch."""

import collections

from ..clients.mentions import CITIES
from ..record import Version
from .history import Violation


def entities_show_only_their_own_text(history):
    """So nothing is left of an erased or replaced body."""
    for entity, bodies, exchange in _described(history):
        if bodies and _spaced(entity.get("name", "")) not in {_spaced(name) for name, _ in bodies} | {"(quarantined)"}:
            yield Violation("shown", f"{entity['id']} is named {entity['name']!r}, as none of its mentions", exchange)
        if _lacks(bodies, city := (entity.get("attrs") or {}).get("city")):
            yield Violation("shown", f"{entity['id']} shows the city {city}, which none of its mentions has", exchange)


def narrowing_keeps_only_entities_with_the_value(history):
    for entity, bodies, exchange in _described(history):
        if _lacks(bodies, city := exchange.get("query", {}).get("attr.city")):
            yield Violation("search", f"{entity['id']} is found in {city}, which none of its mentions has", exchange)


def _lacks(bodies, city):
    """Other cities than the writers' own may be spelled in several ways."""
    cities = {city for _, city in bodies}
    return city in CITIES and cities and cities <= set(CITIES) and city not in cities


def _spaced(name):
    return " ".join(name.split())


def _described(history):
    """(entity, the name and city of each body that it may have, answer). No bodies, if any is unknown."""

    def texts(versions):
        found = [history.texts.get(version) for version in versions]
        return found if all(found) else []

    for pages in history.listings("entity"):
        if pages[-1]["body"]["next"] is None:
            versions = [Version(*version) for page in pages for version in page["body"]["mentions"]]
            yield pages[0]["body"], texts(versions), pages[0]
    sent, searches = collections.defaultdict(list), collections.defaultdict(list)
    for version in history.first_sent:
        sent[version.id].append(version)
    for search in history.answers("search"):
        searches[search["epoch"]].append(search)
    for epoch, observations, streams in history.by_epoch():
        if assignments := next((lines for stream, lines in streams if stream.op == "assignments"), None):
            known = {seen.id: [seen.version] for seen in observations if isinstance(seen.version, Version)}
            members = collections.defaultdict(list)
            for line in assignments:
                members[line.entity] += known.get(line.id) or sent.get(line.id, [None])
            for search in searches[epoch]:
                for entity in search["body"]["entities"]:
                    yield entity, texts(members[entity["id"]]), search


CHECKS = [entities_show_only_their_own_text, narrowing_keeps_only_entities_with_the_value]
