"""Explanations add up, and the feed of changes tells what the assignments show."""

import collections

from ..id_feed import FOLLOWING
from .history import Violation

MAX_DESTINATIONS = 1000


def explanations_add_up(history):
    for exchange in history.answers("explanation"):
        body = exchange["body"]
        for part in [body, *body["alternatives"]]:
            if sum(term["score"] for term in part["terms"]) != part["gain"]:
                yield Violation("explanations", f"{part['terms']} do not add up to {part['gain']}", exchange)
        entities = [body["entity"], *(alternative["entity"] for alternative in body["alternatives"])]
        if len(set(entities)) != len(entities):
            yield Violation("explanations", f"an entity is named twice among {entities}", exchange)


def a_lone_mention_gains_nothing(history):
    explained = collections.defaultdict(list)
    for exchange in history.answers("explanation"):
        explained[exchange["epoch"]].append(exchange)
    for stream in history.streams:
        if stream.op == "assignments" and explained[stream.epoch]:
            sizes = collections.Counter(line.entity for line in history.read(stream))
            for exchange in explained.pop(stream.epoch):
                if sizes[exchange["body"]["entity"]] == 1 and exchange["body"]["gain"] != 0:
                    yield Violation("explanations", f"a lone mention gains {exchange['body']['gain']}", exchange)


def changes_are_those_of_the_assignments(history):
    feeds = collections.defaultdict(list)
    for pages in history.listings("changes"):
        if pages[-1]["body"]["next"] is None:
            feeds[pages[0]["body"]["to"]].append(pages)
    for (_, before), (stream, after) in history.consecutive_partitions():
        for pages in feeds[stream.epoch]:
            moves = (change for change in whole_changes(pages) if change["kind"] not in FOLLOWING)  # See `successors`.
            told = collections.Counter(map(_told, moves))
            restored = {change["entity"] for change in whole_changes(pages) if change["kind"] == "restored"}
            told.update(("created", entity, len(after.get(entity, ())), ()) for entity in restored)
            shown = collections.Counter(_shown(before, after))
            if told != shown:
                detail = f"told, and not so: {list(told - shown)[:3]}; so, and not told: {list(shown - told)[:3]}"
                yield Violation("changes", f"epoch {stream.epoch}: {detail}", pages[-1])


def the_feed_names_each_erased_mention(history):
    """Over the whole run: each that a snapshot has held is named once, by the epoch that erased it, and no other."""
    listings = [pages for pages in history.listings("erased-mentions") if pages[-1]["body"]["next"] is None]
    if not listings:
        return
    pages = listings[-1]
    named = {}
    for change in (change for page in pages for change in page["body"]["changes"]):
        mention_id, epoch = change["mention"], change["epoch"]
        in_time = history.may_be_erased(mention_id, epoch) and not history.is_erased(mention_id, epoch - 1)
        if history.ours(mention_id) and (mention_id in named or not in_time):
            yield Violation("changes", f"the feed says that epoch {epoch} erased {mention_id!r}", pages[-1])
        named[mention_id] = epoch
    erased = {mention_id for mention_id, epoch in history.erased_from.items() if epoch <= pages[0]["body"]["to"]}
    for epoch, observations, _ in history.by_epoch():
        held = {seen.id for seen in observations if seen.version is not None} & erased
        for mention_id in held if epoch >= pages[0]["body"]["from"] else []:
            if named.get(mention_id, -1) <= epoch:
                erased.remove(mention_id)
                detail = f"epoch {epoch} held {mention_id!r}, and the feed has its erasure in {named.get(mention_id)}"
                yield Violation("changes", detail, pages[-1])


def history_forks_only_at_a_restore(history):
    first = None
    for exchange in history.answers("latest", "snapshot", "changes", "merges"):
        first = first or exchange["body"].get("history")
        if exchange["body"].get("history", first) != first:
            yield Violation("changes", f"the history was {first}, and is {exchange['body']['history']}", exchange)


def whole_changes(pages):
    """The entries of a listing, with those joined that one change took for its many destinations."""
    changes, continued = [], None
    for entry in (entry for page in pages for entry in page["body"]["changes"]):
        subject = entry.get("epoch"), entry.get("kind"), entry["entity"]
        if subject == continued:
            last = changes[-1]
            changes[-1] = {
                **last,
                "mentions": last["mentions"] + entry["mentions"],
                "into": last["into"] + entry["into"],
            }
        else:
            changes.append(entry)
        continued = subject if len(entry["into"]) == MAX_DESTINATIONS else None
    return changes


def _told(change):
    into = sorted((share["entity"], share["mentions"]) for share in change["into"])
    return change["kind"], change["entity"], change.get("mention", change["mentions"]), tuple(into)


def _shown(before, after):
    now_in = {mention: entity for entity, members in after.items() for mention in members}
    for entity in after.keys() - before.keys():
        yield "created", entity, len(after[entity]), ()
    for entity, members in before.items():
        staying = members & now_in.keys()  # `each_epoch_holds_the_one_before` judges whether the rest were erased.
        for mention in members - staying:
            yield "mention_erased", entity, mention, ()
        if not staying and entity not in after:
            yield "erased", entity, len(members), ()
        elif left := collections.Counter(now_in[mention] for mention in staying - after.get(entity, set())):
            yield "split" if entity in after else "merged", entity, left.total(), tuple(sorted(left.items()))


CHECKS = [
    explanations_add_up,
    a_lone_mention_gains_nothing,
    changes_are_those_of_the_assignments,
    the_feed_names_each_erased_mention,
    history_forks_only_at_a_restore,
]
