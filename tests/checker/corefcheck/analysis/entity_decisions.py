"""Decisions on whole entities are as durable and as fresh as mentions, and bind the mentions that the entities had."""

import collections
import math
from collections.abc import Iterator

from .decisions import ABSENT, STANDING, allowed_states, state_of, streamed_decisions
from .history import REFUSED, History, Violation

Key = tuple[object, ...]


def each_entity_decision_is_as_it_was_last_ruled(history: History) -> Iterator[Violation]:
    """No other decision names its mentions, so one that stands has to hold."""
    requests = _requests(history)
    for epoch, key, decision, event in _views(history):
        allowed = allowed_states(requests.get(key, []), epoch, history.first_seen[epoch])
        bound = requests[key][0][1]["binding"]["bound"] if key in requests else []
        if all(history.may_be_erased(mention_id, epoch) for mention_id in bound):
            allowed.add(ABSENT)
        if (state := state_of(decision)) not in allowed:
            yield Violation("decisions", f"{key} is {state} in epoch {epoch}, not {sorted(allowed)}", event)
        elif state == STANDING:
            least = sum(not history.may_be_erased(mention_id, epoch) for mention_id in bound)
            most = sum(not history.is_erased(mention_id, epoch) for mention_id in bound)
            if decision["status"] != "held" or not least <= decision["bound"] <= most:
                detail = f"epoch {epoch} has {decision}, which has to hold with {least} to {most} mentions"
                yield Violation("decisions", detail, event)


def entity_decisions_name_no_erased_mention(history: History) -> Iterator[Violation]:
    for epoch, _, decision, event in _views(history):
        if decision and any(history.is_erased(mention_id, epoch) for mention_id in decision["apart"]):
            yield Violation("erasure", f"epoch {epoch} names an erased mention in {decision}", event)


def snapshots_obey_their_entity_decisions(history: History) -> Iterator[Violation]:
    """Judged in each epoch that has to hold the decision, or that says it does."""
    if not (requests := _requests(history)):
        return
    shown = {(epoch, key) for epoch, key, decision, _ in _views(history) if state_of(decision) == STANDING}
    for epoch, observations, _ in history.by_epoch():
        entities = {observation.id: observation.entity for observation in observations if observation.entity}
        for key, sent in requests.items():
            if (epoch, key) in shown or allowed_states(sent, epoch, history.first_seen[epoch]) == {STANDING}:
                binding = sent[0][1]["binding"]
                found = {mention_id: entities[mention_id] for mention_id in binding["bound"] if mention_id in entities}
                if not _is_obeyed(binding, found):
                    yield Violation("decisions", f"epoch {epoch} does not obey {binding}: {found}", sent[0][1])


def _is_obeyed(binding: dict, entities: dict[str, str]) -> bool:
    if binding["kind"] == "same":
        return len(set(entities.values())) <= 1
    apart = {entity for mention_id, entity in entities.items() if mention_id in binding["apart"]}
    return apart.isdisjoint(entity for mention_id, entity in entities.items() if mention_id not in binding["apart"])


def _requests(history: History) -> dict[Key, list[tuple[float, dict]]]:
    """For each decision, the requests that may have been stored, each with the epoch in which it is due."""
    requests = collections.defaultdict(list)
    due = {id(request): epoch for epoch, request in history.with_due_epochs(history.entity_rulings)}
    for request in history.entity_rulings:
        if request["status"] not in REFUSED:
            requests[_key(request["binding"])].append((due.get(id(request), math.inf), request))
    return dict(requests)


def _views(history: History) -> Iterator[tuple[int, Key, dict | None, dict]]:
    """What each answer says of a decision that was sent, also of one that was refused. An absent one is None."""
    for exchange in history.answered:
        if exchange["op"] == "entity-decision":
            decision = exchange["body"] if exchange["status"] == 200 else None
            yield exchange["epoch"], _key(exchange["binding"]), decision, exchange
    sent = {_key(request["binding"]) for request in history.entity_rulings}
    for epoch, decisions, event in streamed_decisions(history):
        listed = {_key(decision): decision for decision in decisions if not decision["mentions"]}
        for key in sent:
            yield epoch, key, listed.get(key), event


def _key(decision: dict) -> Key:
    """The clients decide once on each entity of an epoch."""
    return decision["kind"], decision["as_of"], *sorted(decision["entities"])


CHECKS = [
    each_entity_decision_is_as_it_was_last_ruled,
    entity_decisions_name_no_erased_mention,
    snapshots_obey_their_entity_decisions,
]
