"""Snapshot A with the changes to B is snapshot B. Watchlists and histories tell the same past."""

import collections
import math
from collections.abc import Iterator

from ..id_oracle import Answer
from .history import NOT_READ, History, Violation
from .successors import feed_of
from .warehouse import Row, State, warehouse_of


def rows_fit_the_snapshot_before(history: History) -> Iterator[Violation]:
    warehouse = warehouse_of(history)
    for span in warehouse.spans:
        if len({row.id for row in span.rows}) < len(span.rows):
            yield Violation("changes", "a mention has two rows", span.event)
        for row in span.rows if span.since in warehouse.counts else []:
            if not _fits(row, before := warehouse.state(row.id, span.since)):
                yield Violation("changes", f"{row} does not follow from {before}", span.event)


def _fits(row: Row, before: State) -> bool:
    shape = row.was is not None, row.entity is not None, row.version is not None
    shapes = {
        "added": (False, True, True),
        "moved": (True, True, False),
        "revised": (True, True, True),
        "erased": (True, False, False),
    }
    return row.was == before.entity and shape == shapes.get(row.kind) and (row.kind, row.was) != ("moved", row.entity)


def the_changes_lead_to_each_snapshot(history: History) -> Iterator[Violation]:
    """The warehouse agrees with every answer and every stream of each epoch that it has reached."""
    warehouse = warehouse_of(history)
    for epoch, observations, _ in history.by_epoch() if warehouse.spans else []:
        for seen in observations if epoch in warehouse.counts else []:
            held = warehouse.state(seen.id, epoch)
            if seen.version not in (NOT_READ, held.version) or seen.entity not in (None, held.entity):
                yield Violation("changes", f"by the changes, epoch {epoch} has {seen.id!r} as {held}", seen.event)
    for epoch, count in warehouse.counts.items():
        if history.snapshots.get(epoch, {}).get("mentions", count) != count:
            yield Violation("changes", f"by the changes, {history.snapshots[epoch]} has {count} mentions", {})


def a_long_span_is_the_sum_of_its_epochs(history: History) -> Iterator[Violation]:
    warehouse = warehouse_of(history)
    for span in warehouse.spans:
        if not span.event["follows"] and {span.since, span.to} <= warehouse.counts.keys():
            wrong = warehouse.differences(span.since, span.to).keys() - {row.id for row in span.rows}
            for row in span.rows:
                if warehouse.state(row.id, span.since).after(row) != warehouse.state(row.id, span.to):
                    wrong.add(row.id)
            if wrong:
                yield Violation("changes", f"{len(wrong)} rows are wrong or missing: {sorted(wrong)[:3]}", span.event)


def changes_are_kept(history: History) -> Iterator[Violation]:
    """Only a first load may begin them anew. No run lets them expire, and restores come after the clients stop."""
    base = history.with_due_epochs([write for write in history.writes if write.get("external")])
    end_of_base = max((epoch for epoch, _ in base), default=0)
    kept_since = math.inf
    for exchange in history.requests("mention-changes"):
        if exchange["status"] == 200 and 0 < exchange["since"] < exchange["epoch"]:
            kept_since = min(kept_since, exchange["since"])
        if exchange["status"] == 410 and exchange["body"].get("earliest", 0) > max(kept_since, end_of_base):
            yield Violation("changes", f"the changes after {kept_since} are gone: {exchange['body']}", exchange)


def watchlists_name_what_changed(history: History) -> Iterator[Violation]:
    """An id that was retired by the first epoch stands for its successor, and is not judged."""
    warehouse = warehouse_of(history)
    feed = feed_of(history)
    for exchange in history.answers("watch"):
        since, to = exchange["asked"]["from"], exchange["epoch"]
        if not {since, to} <= warehouse.counts.keys():
            continue
        moves = collections.defaultdict(set)
        for mention_id, (before, after) in warehouse.differences(since, to).items():
            if before.entity != after.entity:
                moves[before.entity].add(("lost", mention_id))
                moves[after.entity].add(("gained", mention_id))
        for mention_id in warehouse.revised(since, to):
            if (entity := warehouse.state(mention_id, since).entity) == warehouse.state(mention_id, to).entity:
                moves[entity].add(("revised", mention_id))
        answers = {entry["id"]: entry for entry in exchange["body"]["entities"]}
        for entity in exchange["asked"]["entities"]:
            if (
                to <= feed.read_to
                and not feed.is_retired(entity, since)
                and not _tells(answers.get(entity), moves[entity], feed.last_told(entity, to))
            ):
                detail = f"{entity} has {sorted(moves[entity])[:5]} since {since}, and not {answers.get(entity)}"
                yield Violation("changes", detail, exchange)


def _tells(entry: dict | None, moves: set[tuple[str, str]], fate: Answer) -> bool:
    """An ambiguous id is listed with its candidates, even if it has neither gained nor lost a mention."""
    if fate.status == 300:
        if not entry or tuple(sorted(entry.get("candidates", ()))) != fate.entities:
            return False
    elif not entry or not moves:
        return not entry and not moves
    told = {(way, mention_id) for way in ("gained", "lost", "revised") for mention_id in entry[way]}
    return told <= moves if entry["truncated"] else told == moves


def histories_are_those_of_the_changes(history: History) -> Iterator[Violation]:
    warehouse = warehouse_of(history)
    for exchange in history.answers("mention-history"):
        stays = {stay["epoch"]: stay["entity"] for stay in exchange["body"]["history"]}
        first = 0 if exchange["body"]["complete"] else min(stays)
        epochs = {*stays, *(epoch - 1 for epoch in stays), *warehouse.epochs_that_changed(exchange["id"])}
        for epoch in sorted(epochs & warehouse.counts.keys()):
            told = stays.get(max((began for began in stays if began <= epoch), default=None))
            if first <= epoch <= exchange["epoch"] and told != warehouse.state(exchange["id"], epoch).entity:
                yield Violation("changes", f"the history {stays} is wrong about epoch {epoch}", exchange)


CHECKS = [
    rows_fit_the_snapshot_before,
    the_changes_lead_to_each_snapshot,
    a_long_span_is_the_sum_of_its_epochs,
    changes_are_kept,
    watchlists_name_what_changed,
    histories_are_those_of_the_changes,
]
