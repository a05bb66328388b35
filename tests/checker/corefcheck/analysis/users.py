"""Tokens hold from their creation to their revocation, at every node. The audit trail is complete, and only grows."""

import collections
import math

from .history import Violation

ACTIONS = {"decide": "decide", "revoke": "revoke_decision", "erase": "erase", "revoke-token": "revoke_token"}
ACTIONS |= {"decide-entities": "decide", "revoke-entities": "revoke_decision"}


def a_token_works_until_it_is_revoked(history):
    """The clients use only tokens whose creation was answered."""
    begun, answered = collections.defaultdict(lambda: math.inf), collections.defaultdict(lambda: math.inf)
    for request in history.requests("revoke-token"):
        token = request["token_id"]
        begun[token] = min(begun[token], request["start"])
        if request["status"] == 200:
            answered[token] = min(answered[token], request["end"])
    for use in history.requests("me"):
        token = use["token_id"]
        if use["status"] == 200 and use["start"] > answered[token]:
            yield Violation("users", f"token {token} works, though it was revoked at {answered[token]:.2f} s", use)
        if use["status"] == 401 and use["end"] < begun[token]:
            yield Violation("users", f"token {token} is refused, though it was not revoked", use)


def nothing_takes_effect_without_an_audit_entry(history):
    """Each acknowledged decision leaves one. A repeated erasure or revocation of a token need not leave another."""
    since = max((event["end"] for event in history.of("upgrade")), default=0)
    for pages, entries in _trails(history):
        wanted = collections.Counter()
        for request in history.requests(*ACTIONS):
            if request["status"] == 200 and since < request["start"] and request["end"] < pages[0]["start"]:
                subject = _subject_of(request)
                wanted[subject] = wanted[subject] + 1 if "ruling" in request or "binding" in request else 1
        for subject in wanted - collections.Counter(map(_subject, entries)):
            yield Violation("users", f"the audit trail lacks an entry for {subject}", pages[-1])


def an_erasure_in_doubt_that_took_effect_has_an_entry(history):
    for pages, entries in _trails(history):
        subjects = set(map(_subject, entries))
        for mention_id in {
            i for _, ids, event in history.erasure_lists if event["end"] < pages[0]["start"] for i in ids
        }:
            if history.ours(mention_id) and ("erase", mention_id) not in subjects:
                yield Violation("users", f"the audit trail lacks the erasure of {mention_id!r}", pages[-1])


def each_audit_entry_has_its_request(history):
    """A request that is refused as wrong leaves none, and any other leaves one at most."""
    possible = collections.Counter(
        _subject_of(request) for request in history.requests(*ACTIONS) if request["status"] in (200, 429, 503, None)
    )
    for pages, entries in _trails(history) if history.run["empty"] else []:
        found = collections.Counter(_subject(entry) for entry in entries if entry["action"] in ACTIONS.values())
        for subject in found - possible:
            yield Violation("users", f"no request explains an audit entry for {subject}", pages[-1])


def audit_entries_never_change_or_vanish(history):
    longest = []
    for pages, entries in _trails(history):
        if entries[: len(longest)] != longest:
            yield Violation(
                "users", f"the audit trail does not begin with its earlier {len(longest)} entries", pages[-1]
            )
        longest = entries


def each_answered_search_is_logged(history):
    """Its entry names the entities that it found. It may appear twice, but with one id."""
    searches = {request["reference"]: request for request in history.requests("logged-search")}
    for pages, entries in _trails(history) if searches else []:
        logged = {}
        for entry in entries:
            if entry.get("reference") in searches and logged.setdefault(entry["reference"], entry) != entry:
                yield Violation("users", f"one search has {entry} and {logged[entry['reference']]}", pages[-1])
        for reference, search in searches.items():
            if search["status"] == 200 and search["end"] < pages[0]["start"]:
                entry, found = logged.get(reference), sorted(entity["id"] for entity in search["body"]["entities"])
                if not entry or sorted(entry["details"].get("entities", [])) != found:
                    detail = f"a search found {found}, and at {pages[0]['start']:.2f} s the trail has {entry}"
                    yield Violation("users", detail, search)


def _trails(history):
    """Each whole listing, with its entries. One client reads them, one after another."""
    listings = collections.defaultdict(list)
    for page in history.requests("audit"):
        if page["status"] == 200:
            listings[page["listing"]].append(page)
    for pages in listings.values():
        if pages[-1]["body"]["next"] is None:
            yield pages, [entry for page in pages for entry in page["body"]["entries"]]


def _subject_of(request):
    if binding := request.get("binding"):
        return ACTIONS[request["op"]], binding["kind"], *sorted(binding["entities"])
    return ACTIONS[request["op"]], *request.get("ruling", [request.get("id") or request.get("token_id")])


def _subject(entry):
    details = entry["details"]
    if "kind" in details and details.get("entities"):
        return entry["action"], details["kind"], *sorted(details["entities"])
    if "mentions" in details:
        return entry["action"], details["kind"], *sorted(details["mentions"])
    return entry["action"], details.get("mention") or details.get("token")


CHECKS = [
    a_token_works_until_it_is_revoked,
    nothing_takes_effect_without_an_audit_entry,
    an_erasure_in_doubt_that_took_effect_has_an_entry,
    each_audit_entry_has_its_request,
    audit_entries_never_change_or_vanish,
    each_answered_search_is_logged,
]
