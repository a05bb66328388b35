"""The smaller promises of docs/api.md, on the form and the sense of answers."""

import collections
import itertools

from ..clients.mentions import HUGE
from ..record import Version, asks_for_ticket
from .decisions import OUTCOME
from .history import Violation, is_from_a_snapshot

SEARCH_PAGE = 10
ALWAYS_ALLOWED = {None, 200, 503}
ALSO_ALLOWED = {
    "ingest": {429},
    "load": {429},
    "decide": {409, 429},
    "revoke": {429},
    "decide-entities": {409, 429},
    "revoke-entities": {429},
    "decision": {404},
    "entity-decision": {404},
    "decisions": {404, 410, 429},
    "me": {401},
    "erase": {404, 429},
    "erase-unknown": {404, 429},
    "erasures": {404, 410, 429},
    "explanation": {404, 410},
    "mention": {404, 410},
    "entity": {300, 404, 410},
    "conflicts": {410},
    "snapshot": {404, 410},
    "assignments": {404, 410, 429},
    "mentions": {404, 410, 429},
    "superseded": {404, 410, 429},
    "redirects": {404, 410, 429},
    "mention-changes": {410, 429},
    "mention-history": {404, 410},
    "watch": {410},
}


def statuses_are_documented(history):
    huge = _in_huge_entities(history)
    for exchange in history.exchanges:
        allowed = ALWAYS_ALLOWED | ALSO_ALLOWED.get(exchange["op"], set())
        if "bad_line" in exchange:
            allowed = (allowed | {400}) - {200}
        if exchange["op"] == "erase-unknown":
            allowed = allowed - {200}
        if exchange["op"] == "explanation" and (exchange["id"].endswith(HUGE) or exchange["id"] in huge):
            allowed = allowed | {422}
        if exchange["op"] in ("decide", "revoke", "decide-entities"):
            named = exchange["binding"]["apart"] if "binding" in exchange else exchange["ruling"][1:]
            epoch = history.newest_epoch_bound(exchange["end"])
            if any(history.may_be_erased(mention_id, epoch) for mention_id in named):
                allowed = allowed | {410}
        if exchange["status"] not in allowed and not (exchange["op"] in OUTCOME and asks_for_ticket(exchange)):
            yield Violation("api", f"status {exchange['status']}: {exchange.get('body')}", exchange)


def _in_huge_entities(history):
    """The mentions that some epoch showed in one entity with a wide mention. Readers look after each 422."""
    refused = {exchange["id"] for exchange in history.requests("explanation") if exchange["status"] == 422}
    entities, huge = collections.defaultdict(set), set()
    for _, observations, _ in history.by_epoch() if refused else []:
        for mention_id, _, entity, _ in observations:
            if entity and mention_id in refused:
                entities[mention_id].add(entity)
            if entity and mention_id.endswith(HUGE):
                huge.add(entity)
    return {mention_id for mention_id, seen_in in entities.items() if seen_in & huge}


def only_a_person_and_a_company_get_409(history):
    """The clients' chains are far below the limit on decisions."""
    for request in itertools.filterfalse(asks_for_ticket, history.requests("decide")):
        kind, one, other = request["ruling"]
        types = history.types[one], history.types[other]
        if all(types) and request["status"] == 409 and (kind != "same" or len(types[0] | types[1]) == 1):
            yield Violation("decisions", f"{request['ruling']} got a 409: {request['body']}", request)
        if all(types) and request["status"] == 200 and kind == "same" and not types[0] & types[1]:
            yield Violation("decisions", f"{request['ruling']} makes a person a company, and got a 200", request)


def errors_are_problem_documents(history):
    for exchange in history.exchanges:
        status, body = exchange["status"] or 0, exchange.get("body", {})
        if status < 400:
            continue
        if not (exchange["content_type"] or "").startswith("application/problem+json") or body.get("status") != status:
            yield Violation("api", f"the {status} is no problem document: {body}", exchange)
        if status == 429 and not exchange["retry_after"]:
            yield Violation("api", "a 429 without Retry-After", exchange)
        if (
            status == 400
            and "bad_line" in exchange
            and [e["line"] for e in body.get("errors", [])] != [exchange["bad_line"]]
        ):
            yield Violation("api", f"line {exchange['bad_line']} was bad, and the answer is {body}", exchange)


def answers_name_their_epoch(history):
    for exchange in history.exchanges:
        if is_from_a_snapshot(exchange):
            epoch = exchange.get("epoch")
            if epoch is None or exchange.get("body", {}).get("epoch", epoch) != epoch or "unreadable" in exchange:
                yield Violation(
                    "api", f"Coref-Epoch is {epoch}, and the body {str(exchange.get('body'))[:200]}", exchange
                )


def acknowledgements_count_the_mentions(history):
    """The count that a command prints is probed where it runs."""
    for write in history.acknowledged:
        if not write.get("external") and write["body"].get("acknowledged") != len(write["versions"]):
            yield Violation("api", f"{len(write['versions'])} were sent, and the answer is {write['body']}", write)


def searches_are_ordered_and_filtered(history):
    for exchange in history.answers("search"):
        entities = exchange["body"]["entities"]
        scores = [entity["score"] for entity in entities]
        if scores != sorted(scores, reverse=True) or len({entity["id"] for entity in entities}) != len(entities):
            yield Violation("api", f"a search is out of order or repeats an entity: {scores}", exchange)
        if any(entity["type"] != exchange["query"].get("type", entity["type"]) for entity in entities):
            yield Violation("api", "a search gives another type than was asked for", exchange)


def searches_find_the_very_name(history):
    """Judged where the epoch is known to have the body that the name was taken from."""
    sent = {version for write in history.writes for version in write["versions"]}
    bodies = collections.Counter(version.id for version in sent)
    searches = collections.defaultdict(list)
    for exchange in history.answers("search"):
        searches[exchange["epoch"]].append(exchange)
    held = set()
    for epoch, observations, _ in history.by_epoch():
        held.update(observation.id for observation in observations if observation.version is not None)
        entities = {observation.id: observation.entity for observation in observations if observation.entity}
        versions = {seen.id: seen.version for seen in observations if isinstance(seen.version, Version)}
        for search in searches[epoch]:
            wanted = search["id"]
            named = "named" in search and Version(*search["named"])
            another = (named and named not in sent) or (bodies[wanted] > 1 and versions.get(wanted) != named)
            if wanted not in held or another or history.is_bisecting(epoch):
                continue
            if history.may_be_erased(wanted, epoch) and wanted not in entities:
                continue
            found = [entity["id"] for entity in search["body"]["entities"] if entity["score"] == 100]
            if not found or (len(found) < SEARCH_PAGE and entities.get(wanted, found[0]) not in found):
                yield Violation("search", f"the name of {wanted!r}, in {entities.get(wanted)}, finds {found}", search)


def conflicts_are_real(history):
    """A repeat is no conflict, however it was laid out. A body that a revision of another party has replaced may be."""
    bodies = collections.Counter((version.id, version.revision) for version in history.first_sent)
    replaced = _replaced_by_another_party(history)
    for pages in history.listings("conflicts"):
        listed = [(conflict, page) for page in pages for conflict in page["body"]["conflicts"]]
        for conflict, page in listed:
            rejected = Version(*conflict["rejected"])
            real = rejected in history.first_sent and (
                bodies[rejected.id, rejected.revision] > 1 or rejected in replaced
            )
            if history.ours(rejected.id) and (not real or rejected == Version(*conflict["kept"])):
                yield Violation("conflicts", f"{conflict} is no conflict that was sent", page)
        count = history.snapshots.get(pages[0]["epoch"], {}).get("conflicts", len(listed))
        if pages[-1]["body"]["next"] is None and count != len(listed):
            yield Violation("conflicts", f"the snapshot has {count} conflicts, and {len(listed)} are listed", pages[-1])


def _replaced_by_another_party(history):
    """The bodies of which a higher revision was sent with another type, name or city."""
    sent = collections.defaultdict(list)
    for version in history.first_sent:
        sent[version.id].append(version)
    return {
        lower
        for versions in sent.values()
        for lower, higher in itertools.permutations(versions, 2)
        if lower.revision < higher.revision
        and (lower.type, history.texts.get(lower)) != (higher.type, history.texts.get(higher))
    }


CHECKS = [
    statuses_are_documented,
    only_a_person_and_a_company_get_409,
    errors_are_problem_documents,
    answers_name_their_epoch,
    acknowledgements_count_the_mentions,
    searches_are_ordered_and_filtered,
    searches_find_the_very_name,
    conflicts_are_real,
]
