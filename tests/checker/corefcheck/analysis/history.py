"""The record, indexed for the checks."""

import bisect
import collections
import functools
import itertools
import json
import math
import sys
from typing import NamedTuple

from ..record import Version

REFUSED = range(400, 500)
"""After any of these statuses, nothing was stored."""

WITHOUT_EPOCH = {"ingest", "decide", "revoke", "erase", "erase-unknown", "set-rights", "revoke-token", "me", "audit"}
WITHOUT_EPOCH |= {"load", "decide-entities", "revoke-entities"}

BY_MENTION = {"mention", "explanation", "mention-history"}
"""They answer 410 for an erased mention."""

NOT_READ = object()
"""The version in a observation that shows the mention's entity but not its body."""


class Violation(NamedTuple):
    promise: str
    detail: str
    event: dict
    check: str = "probe"

    def __str__(self):
        when = f"at {self.event['end']:.2f} s" if "end" in self.event else "at the end"
        where = f", {self.event['node']}{self.event['path'][:70]}" if "path" in self.event else ""
        return f"{self.detail} ({when}{where})"


class Observation(NamedTuple):
    """What one answer showed of one mention. The version is None if the mention was absent."""

    id: str
    version: object
    entity: object
    event: dict


class Stream(NamedTuple):
    """All slices of a snapshot's assignments or mentions, each of which ended cleanly."""

    op: str
    epoch: int
    slices: list

    @property
    def event(self):
        return self.slices[-1]


class History:
    def __init__(self, events, read_stream):
        self._events = collections.defaultdict(list)
        for event in events:
            self._events[event["event"]].append(event)
        self._read_stream = read_stream
        self._parsed_lines = {}
        self.run = self.of("run")[0]
        self.exchanges = sorted(self.of("exchange"), key=lambda exchange: exchange["start"])
        self.writes = self.requests("ingest")
        batches = {batch["number"]: [Version(*version) for version in batch["versions"]] for batch in self.of("batch")}
        for write in self.writes:
            write["versions"] = batches[write["batch"]]
        self.acknowledged = [write for write in self.writes if write["status"] == 200]
        self.awaited = [write for write in self.acknowledged if "epoch" in write]
        """Those that were answered with their entities."""
        self.loads = [write for write in self.writes if "load" in write]
        self.loaded_ids = {version.id for write in self.loads for version in write["versions"]}
        """The rows of loads. `loads.py` judges which of their bodies wins, and that the others are kept."""
        self.rulings = self.requests("decide", "revoke")
        self.entity_rulings = self.requests("decide-entities", "revoke-entities")
        self.erasures = [request for request in self.requests("erase") if not _was_erased_before(request)]
        self.answered = [e for e in self.exchanges if is_from_a_snapshot(e) and "epoch" in e]
        self.upgraded_epoch = max((event.get("epoch", 0) for event in self.of("upgrade")), default=0)
        """No later epoch was published by an earlier version."""
        self.last_epoch = next((event["epoch"] for event in self.of("last")), None)

    def of(self, event):
        return self._events[event]

    def requests(self, *ops):
        return [exchange for exchange in self.exchanges if exchange["op"] in ops]

    def answers(self, *ops):
        return [exchange for exchange in self.answered if exchange["op"] in ops and exchange["status"] == 200]

    def ours(self, mention_id):
        """A cluster may hold other mentions than this run's."""
        return self.run["empty"] or mention_id.startswith(self.run["prefix"])

    @functools.cached_property
    def newest_reads(self):
        """Answers that have to come from the newest epoch, in the order in which they began."""
        return [exchange for exchange in self.answered if "pinned" not in exchange or _not_published(exchange)]

    def newest_epoch_bound(self, time):
        """No epoch above this one had been published at that time."""
        starts, lowest_from = self._lowest_epochs
        return lowest_from[bisect.bisect_left(starts, time)]

    @functools.cached_property
    def _lowest_epochs(self):
        epochs = [read["epoch"] for read in self.newest_reads] + [math.inf]
        return [read["start"] for read in self.newest_reads], list(itertools.accumulate(reversed(epochs), min))[::-1]

    @functools.cached_property
    def first_seen(self):
        """When each epoch was first known to be published."""
        seen = {}
        for exchange in self.answered:
            seen[exchange["epoch"]] = min(exchange["end"], seen.get(exchange["epoch"], math.inf))
        return dict(sorted(seen.items()))

    @functools.cached_property
    def first_sent(self):
        """When each version was first sent in a request that may have been stored."""
        sent = {}
        for write in self.writes:
            if write["status"] not in REFUSED:
                for version in write["versions"]:
                    sent.setdefault(version, write["start"])
        return sent

    @functools.cached_property
    def texts(self):
        """The name and the city of each version."""
        batches = self.of("batch")
        return {Version(*v): text for batch in batches for v, text in zip(batch["versions"], batch.get("texts", []))}

    @functools.cached_property
    def types(self):
        """Those that each id may have had."""
        types = collections.defaultdict(set)
        for version in self.first_sent:
            types[version.id].add(version.type)
        return types

    @functools.cached_property
    def snapshots(self):
        """The figures of each epoch, as first answered."""
        return {exchange["epoch"]: exchange["body"] for exchange in reversed(self.answers("latest", "snapshot"))}

    def with_due_epochs(self, writes):
        """Each of the writes that was acknowledged, with the first epoch that must hold it, earliest first.

        That is E+2, where E is the lowest epoch answered to a request begun after the acknowledgement; or
        sooner, if the same gateway then said that nothing waits, or the request has waited for its entities.
        """
        nothing_waits = collections.defaultdict(list)
        for exchange in self.answers("backlog"):
            if exchange["body"]["waiting"] == 0:
                nothing_waits[exchange["body"]["gateway"]].append((exchange["start"], exchange["epoch"]))
        due = []
        for write in writes:
            if write["status"] != 200:
                continue
            reports = nothing_waits[write.get("gateway")]
            later = bisect.bisect(reports, (write["end"], math.inf))
            reported = reports[later][1] if later < len(reports) else math.inf
            awaited = write.get("epoch", math.inf) if write["op"] == "ingest" else math.inf
            due.append((min(self.newest_epoch_bound(write["end"]) + 2, reported, awaited), write))
        return sorted(due, key=lambda pair: pair[0])

    def may_be_erased(self, mention_id, epoch):
        """Whether its absence from this epoch is excused."""
        return mention_id in self.erasable_from and self.erasable_from[mention_id] <= epoch

    def is_erased(self, mention_id, epoch):
        """Whether its absence from this epoch is required."""
        return self.erased_from.get(mention_id, math.inf) <= epoch

    @functools.cached_property
    def erasable_from(self):
        """The first epoch that can have erased each id: after the request, and after any list that lacks the id."""
        first = {}
        for request in self.erasures:
            if request["status"] not in REFUSED and request["id"] not in first:
                published = [epoch for epoch, time in self.first_seen.items() if time < request["start"]]
                without = [epoch for epoch, ids, _ in self.erasure_lists if request["id"] not in ids]
                first[request["id"]] = max([0, *published, *without]) + 1
        return first

    @functools.cached_property
    def erased_from(self):
        """The first epoch in which each id's erasure is due, or was shown."""
        first = {}
        due = [(epoch, request["id"]) for epoch, request in self.with_due_epochs(self.erasures)]
        for epoch, mention_id, *_ in [*due, *self.erasures_shown]:
            first[mention_id] = min(epoch, first.get(mention_id, math.inf))
        return first

    @functools.cached_property
    def erasures_shown(self):
        """(epoch, mention id, the answer) for each 410, repeated erasure, and line of a list of erasures."""
        gone = [(e["epoch"], e["id"], e) for e in self.answered if e["status"] == 410]
        gone += [
            (self.newest_epoch_bound(e["end"]), e["id"], e) for e in self.requests("erase") if _was_erased_before(e)
        ]
        return gone + [(epoch, mention_id, event) for epoch, ids, event in self.erasure_lists for mention_id in ids]

    @functools.cached_property
    def erasure_lists(self):
        """(epoch, all ids that it has erased, the answer)."""
        return [
            (slices[0]["epoch"], {json.loads(line)["id"] for part in slices for line in self.lines(part)}, slices[-1])
            for slices in self.whole_listings("erasures")
        ]

    def is_bisecting(self, epoch):
        """Whether it has mentions in quarantine only because they failed together with those that were meant to."""
        figures = self.snapshots.get(epoch, {})
        return bool(self.of("failing") and figures.get("quarantined") and not figures["settled"])

    def listings(self, *ops):
        """The pages or slices that were answered, a list for each listing."""
        pages = collections.defaultdict(list)
        for exchange in self.answers(*ops):
            pages[exchange["listing"]].append(exchange)
        return list(pages.values())

    def whole_listings(self, *ops):
        """The streams of which every slice came."""
        return [slices for slices in self.listings(*ops) if len(slices) == slices[0]["parts"]]

    def lines(self, part):
        return self._read_stream(part["stream"]).splitlines()

    @functools.cached_property
    def streams(self):
        whole = self.whole_listings("assignments", "mentions")
        return sorted((Stream(s[0]["op"], s[0]["pinned"], s) for s in whole), key=lambda stream: stream.epoch)

    def read(self, stream):
        """The stream's lines as observations. They are not kept, because a run has millions."""
        observations = []
        for part in stream.slices:
            for line in self.lines(part):
                if line not in self._parsed_lines:
                    self._parsed_lines[line] = _parse(stream.op, line)
                observations.append(Observation(*self._parsed_lines[line], part))
        return observations

    @functools.cached_property
    def observations(self):
        """What the answers other than streams showed, by epoch."""
        found = collections.defaultdict(list)
        for exchange in self.answered:
            body, observations = exchange.get("body"), found[exchange["epoch"]]
            if exchange["op"] in BY_MENTION and exchange["status"] != 200:
                observations.append(Observation(exchange["id"], None, None, exchange))
            elif exchange["op"] == "mention":
                observations.append(Observation(exchange["id"], Version(*body["mention"]), body["entity"], exchange))
            elif exchange["op"] == "explanation":
                observations.append(Observation(exchange["id"], NOT_READ, body["entity"], exchange))
            elif exchange["op"] == "entity" and exchange["status"] == 200:
                observations.extend(Observation(v[0], Version(*v), body["id"], exchange) for v in body["mentions"])
            elif exchange["op"] == "conflicts" and exchange["status"] == 200:
                observations.extend(
                    Observation(c["id"], Version(*c["kept"]), None, exchange) for c in body["conflicts"]
                )
        for write in self.awaited:
            entities = write["body"].get("entities", {})
            found[write["epoch"]].extend(Observation(key, NOT_READ, entity, write) for key, entity in entities.items())
        return found

    def by_epoch(self):
        """For each epoch in order: its number, its observations, and its streams with theirs."""
        for epoch in sorted({*self.observations, *(stream.epoch for stream in self.streams)}):
            streams = [(stream, self.read(stream)) for stream in self.streams if stream.epoch == epoch]
            yield epoch, [*self.observations.get(epoch, []), *(s for _, lines in streams for s in lines)], streams

    def consecutive_partitions(self):
        """Pairs of (stream, each entity's mentions), wherever the assignments of two epochs in a row were read."""
        streams = {stream.epoch: stream for stream in self.streams if stream.op == "assignments"}
        for epoch, stream in streams.items():
            if earlier := streams.get(epoch - 1):
                yield (earlier, self._partition(earlier)), (stream, self._partition(stream))

    def _partition(self, stream):
        members = collections.defaultdict(list)
        for line in self.read(stream):
            members[line.entity].append(line.id)
        return {entity: frozenset(ids) for entity, ids in members.items()}

    @functools.cached_property
    def last_versions(self):
        """The version of each mention in the last snapshot, or None if that could not be read."""
        for stream in self.streams:
            if stream.op == "mentions" and stream.epoch == self.last_epoch:
                return {observation.id: observation.version for observation in self.read(stream)}
        return None


def is_from_a_snapshot(exchange):
    statuses = (200, 404, 410) if exchange["op"] in BY_MENTION else (200, 300, 404)
    return exchange["op"] not in WITHOUT_EPOCH and exchange["status"] in statuses


def _was_erased_before(request):
    """Such an answer stores nothing. It is a statement about the newest snapshot."""
    return request["status"] == 200 and request["body"].get("status") == "erased"


def _not_published(exchange):
    """A 404 for a named epoch is a statement about the newest one."""
    return exchange["status"] == 404 and exchange["epoch"] < exchange["pinned"]


def _parse(op, line):
    text = line.decode(errors="replace")
    if op == "assignments":
        mention_id, _, entity = text.partition("\t")
        return sys.intern(mention_id), NOT_READ, sys.intern(entity)
    try:
        version = Version.of(json.loads(text))
    except ValueError:
        version = Version(text, 0, "unreadable", "")
    return version.id, version, None
