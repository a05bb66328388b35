"""Analysts' decisions are as durable and as fresh as mentions, and snapshots obey them."""

import collections
import json
import math

from ..record import asks_for_ticket
from .history import REFUSED, Violation

ABSENT, STANDING, REVOKED = "absent", "standing", "revoked"
OUTCOME = {"decide": STANDING, "revoke": REVOKED, "decide-entities": STANDING, "revoke-entities": REVOKED}


def each_decision_is_as_it_was_last_ruled(history):
    """What is due must show, unless a request that was not surely earlier has overruled it."""
    requests = collections.defaultdict(list)
    due = {id(request): epoch for epoch, request in history.with_due_epochs(history.rulings)}
    for request in history.rulings:
        if request["status"] not in REFUSED:
            requests[tuple(request["ruling"])].append((due.get(id(request), math.inf), request))
    for epoch, listed, complete, event in decision_views(history):
        states = {ruling: state_of(decision) for ruling, decision in listed.items()}
        if complete:
            states = {**dict.fromkeys(requests, ABSENT), **states}
        for ruling, state in states.items():
            if not all(map(history.ours, ruling[1:])):
                continue
            allowed = allowed_states(requests[ruling], epoch, history.first_seen[epoch])
            if _may_be_erased(history, ruling, epoch):
                allowed.add(ABSENT)
            if state not in allowed:
                yield Violation("decisions", f"{ruling} is {state} in epoch {epoch}, not {sorted(allowed)}", event)


def _may_be_erased(history, ruling, epoch):
    """A decision goes with either of its mentions."""
    return any(history.may_be_erased(mention_id, epoch) for mention_id in ruling[1:])


def allowed_states(requests, epoch, seen_at):
    binding = [request for due, request in requests if due <= epoch]
    # A request with a ticket has the place in the order at which the ticket was drawn.
    last_begun = max((request.get("ticket_asked_at", request["start"]) for request in binding), default=-math.inf)
    states = {
        OUTCOME[request["op"]]
        for _, request in requests
        if request["start"] < seen_at and (request["status"] != 200 or request["end"] >= last_begun)
    }
    return states if any(OUTCOME[request["op"]] == STANDING for request in binding) else states | {ABSENT}


def only_a_possible_late_try_needs_a_ticket(history):
    """That is a decision which may have been revoked, or the revocation of one that may have been made again."""
    requests = collections.defaultdict(list)
    for request in [*history.rulings, *history.entity_rulings]:
        requests[json.dumps(request.get("ruling") or request["binding"])].append(request)
    for sent in requests.values():
        revocations = [it["start"] for it in sent if OUTCOME[it["op"]] == REVOKED and it["status"] not in REFUSED]
        for request in filter(asks_for_ticket, sent):
            if "ticket_asked_at" in request or min(revocations, default=math.inf) > request["end"]:
                yield Violation("decisions", f"a needless 409: {request['body']}", request)


def decisions_never_change_or_vanish(history):
    """Only the stream of a snapshot's decisions gives their tickets."""
    said, tickets, held = {}, {}, set()
    for epoch, listed, complete, event in decision_views(history):
        for ruling, decision in listed.items():
            ticket = decision and decision.get("ticket")
            if ticket is not None and complete:
                if tickets.setdefault((epoch, ruling), ticket) != ticket:
                    yield Violation("decisions", f"epoch {epoch} has two tickets for {ruling}", event)
                decision = {field: value for field, value in decision.items() if field != "ticket"}
            if said.setdefault((epoch, ruling), decision) != decision:
                yield Violation("decisions", f"epoch {epoch} has {said[epoch, ruling]} and {decision}", event)
        present = {ruling for ruling, decision in listed.items() if decision}
        for ruling in (held if complete else held & listed.keys()) - present:
            if not _may_be_erased(history, ruling, epoch):
                yield Violation("decisions", f"{ruling} was in a snapshot, and is not in epoch {epoch}", event)
        held |= present


def snapshots_obey_their_decisions(history):
    views = collections.defaultdict(list)
    for epoch, listed, _, event in decision_views(history):
        views[epoch] += [(ruling, decision, event) for ruling, decision in listed.items() if decision]
    for epoch, observations, _ in history.by_epoch():
        entities = {observation.id: observation.entity for observation in observations if observation.entity}
        for (kind, one, other), decision, event in views[epoch]:
            if (decision["status"] == "held" or decision["in_force"]) and one in entities and other in entities:
                if (entities[one] == entities[other]) != (kind == "same"):
                    yield Violation("decisions", f"epoch {epoch} does not obey {decision}", event)


def contradictions_are_real_and_reported(history):
    """Else a service could excuse any decision that it does not obey, by calling it contradicted."""
    types = history.types
    on_entities = {
        epoch: [it for it in decisions if not it["mentions"] and state_of(it) == STANDING]
        for epoch, decisions, _ in streamed_decisions(history)
    }
    for epoch, listed, complete, event in decision_views(history):
        if not complete:
            continue
        standing = {ruling: decision for ruling, decision in listed.items() if state_of(decision) == STANDING}
        chains = _chains(ruling for ruling in standing if ruling[0] == "same")
        broken = {chains[one] for kind, one, other in standing if kind == "different" and other in chains.get(one, ())}
        for (kind, one, other), decision in standing.items():
            chain = chains.get(one, {one})
            contradicted = decision["status"] == "contradicted"
            if kind == "different":
                one_type = len(set().union(*(types[mention] for mention in chain))) == 1
                right = decision["in_force"] and (other in chain if contradicted else not (other in chain and one_type))
            else:
                excused = chain in broken or len(types[one] | types[other]) != 1 or history.is_bisecting(epoch)
                right = not contradicted or excused
            if not right:
                yield Violation("decisions", f"epoch {epoch} has {decision}, with the chain {sorted(chain)}", event)
        counted = [*standing.values(), *on_entities[epoch]]
        counts = {
            "decisions": len(counted),
            "contradicted": sum(decision["status"] == "contradicted" for decision in counted),
        }
        if any(history.snapshots.get(epoch, counts)[name] != count for name, count in counts.items()):
            yield Violation("decisions", f"the snapshot is {history.snapshots[epoch]}, and lists {counts}", event)


def a_same_yields_only_where_it_must(history):
    """With those that are in force, it would join the two mentions of a `different`, or a person and a company."""
    for epoch, listed, complete, event in decision_views(history):
        if not complete or history.is_bisecting(epoch):
            continue
        standing = {ruling: decision for ruling, decision in listed.items() if state_of(decision) == STANDING}
        sames = [ruling for ruling in standing if ruling[0] == "same"]
        chains = _chains(ruling for ruling in sames if standing[ruling]["in_force"])
        for ruling in sames:
            if not standing[ruling]["in_force"]:
                joined = set().union(*(chains.get(mention, {mention}) for mention in ruling[1:]))
                parted = any(kind == "different" and joined.issuperset(pair) for kind, *pair in standing)
                if not parted and len(set().union(*(history.types[mention] for mention in joined))) == 1:
                    yield Violation("decisions", f"epoch {epoch} could obey {standing[ruling]}", event)


def _chains(sames):
    """For each mention, all that `same` joins it to."""
    chains = {}
    for _, *pair in sames:
        joined = frozenset().union(*(chains.get(mention, {mention}) for mention in pair))
        chains.update(dict.fromkeys(joined, joined))
    return chains


def decision_views(history):
    """(epoch, decisions by ruling, whether those are all, the answer), by epoch. An absent decision is None."""
    views = []
    for exchange in history.answered:
        if exchange["op"] == "decision":
            found = {key: value for key, value in exchange["body"].items() if key != "epoch"}
            listed = {tuple(exchange["ruling"]): found if exchange["status"] == 200 else None}
            views.append((exchange["epoch"], listed, False, exchange))
    for exchange in history.answers("decisions-of"):
        views.append((exchange["epoch"], _by_ruling(exchange["body"]["decisions"]), False, exchange))
    views += [(epoch, _by_ruling(decisions), True, event) for epoch, decisions, event in streamed_decisions(history)]
    return sorted(views, key=lambda view: view[0])


def streamed_decisions(history):
    """(epoch, all of its decisions, the answer)."""
    for slices in history.whole_listings("decisions"):
        yield slices[0]["epoch"], [json.loads(line) for part in slices for line in history.lines(part)], slices[-1]


def _by_ruling(decisions):
    """Those on whole entities name no mentions, and are for `entity_decisions.py`."""
    return {(it["kind"], *sorted(it["mentions"])): it for it in decisions if it["mentions"]}


def state_of(decision):
    return ABSENT if decision is None else REVOKED if decision["status"] == "revoked" else STANDING


CHECKS = [
    each_decision_is_as_it_was_last_ruled,
    only_a_possible_late_try_needs_a_ticket,
    decisions_never_change_or_vanish,
    snapshots_obey_their_decisions,
    contradictions_are_real_and_reported,
    a_same_yields_only_where_it_must,
]
