"""All clients together, from the first mention to the reading of the last snapshot."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass

from ..waiting import spawn, wait_for
from .administrators import Administrators
from .analysts import Analysts
from .api import status_of
from .entity_analysts import EntityAnalysts
from .erasers import Erasers
from .exports import export_and_verify
from .followers import Followers
from .inspectors import Inspectors
from .loaders import Loaders
from .logged_readers import LoggedReaders
from .readers import Readers
from .voters import compare_trees
from .writers import Batch, Writers

WRITE_EVERY = 0.4
CATCH_UP = 0.2
LAST_SEARCHES = 300
"""The last snapshot is known in full, so each of these can be judged."""


@dataclass(frozen=True)
class Load:
    """Rates are for the whole cluster, a second. Intervals are in seconds."""

    base: int = 3000
    mentions: int = 100
    queries: int = 80
    decisions: float = 2
    entity_analysts: int = 0
    logged_searches: float = 0
    erasures: float = 1
    stream_every: int = 8
    export_every: int = 60
    token_every: int = 4
    inspect_every: int = 0
    follow_every: float = 0
    loads: float = 0
    hot_name: float = 0
    stall: int = 120


class Workload:
    def __init__(self, api, coref, load, seed, timeout):
        self.api = api
        self.record = api.record
        self.urls = []
        self.prefix = f"check-{seed}-{int(time.time()):x}-"
        self.writers = Writers(api, self.prefix)
        self.readers = Readers(api, self.writers, self.urls)
        self.analysts = Analysts(api, self.readers)
        self.erasers = Erasers(api, self.writers, self.readers, self.analysts)
        self._administrators = Administrators(api, self.readers, self.urls, self.prefix + "user")
        self._loaders = Loaders(api, self.writers, self.urls, self.prefix)
        self._followers = Followers(api, self.writers, self.readers, self.urls)
        self._entity_analysts = EntityAnalysts(
            api, self.writers, self.readers, self.erasers, self.urls, self._may_erase
        )
        self._logged_readers = LoggedReaders(api, self.writers, self.prefix + "logged")
        self._is_current = False
        self.erasing = False
        self.unsent_base = []
        self.coref = coref
        self.stall = load.stall
        self.base_size = load.base
        self._load = load
        self._seed = seed
        self._timeout = timeout
        self._rng = random.Random(seed)
        self._stopped = threading.Event()
        self.inspectors = Inspectors(api, self.writers, self.readers, self.urls, self.prefix, self._stopped)
        self._silent = False
        self._erasures_paused = False
        self._exporting = threading.Lock()
        self._threads = []
        self._first_epoch = 0
        self._next_epoch = 0
        self._next_old_epoch = 1
        self._share = 1
        self._due = None

    def start(self, urls, retention, sends_base=True):
        """Unless it `sends_base`, that is left in `unsent_base`, and nobody writes until a `without_writes` ends."""
        first = wait_for(lambda: self._latest(urls), self._timeout)
        if not first:
            raise SystemExit(f"None of {urls} answers GET /v1/snapshots/latest. Are the URLs and COREF_TOKEN right?")
        self._first_epoch = self._next_epoch = self.readers.merges_read_to = first["epoch"]
        facts = {"prefix": self.prefix, "seed": self._seed, "retention": retention, "load": asdict(self._load)}
        facts["stall"] = self.stall
        self.record.add("run", **facts, empty=first["mentions"] == 0, unix_origin=time.time() - self.record.now())
        if sends_base:
            self._send_base(urls)
        else:
            self.unsent_base, self._silent = list(self._base()), True
        self._share = 1 / len(urls)
        for url in urls:
            self.add_node(url)
        self._repeat("epochs", 1, self._read_every_epoch)
        self._repeat("old epochs", 1, self._stream_every_old_epoch)
        self._repeat("merges", 3, lambda rng: self._is_current and self.readers.follow_merges(rng))
        self._repeat(
            "wait", 1, lambda rng: self._may_inspect() and self.writers.send_and_wait(rng, rng.choice(self.urls))
        )
        self._repeat("trees", 2, lambda rng: compare_trees(self.api, rng.choice(self.urls)))
        if self._load.token_every:
            administrators = self._administrators
            self._repeat("tokens", self._load.token_every, lambda rng: self._is_current and administrators.step(rng))
            self._repeat("audit", 20, lambda rng: self._is_current and administrators.read_audit_trail(rng))
        if every := self._load.inspect_every:
            for step in self.inspectors.steps():
                self._repeat(step.__name__, every, lambda rng, step=step: self._may_inspect() and step(rng))
        if every := self._load.follow_every:
            followers = self._followers
            slowness = {
                followers.follow: 1,
                followers.ask_for_history: 0.25,
                followers.watch: 2,
                followers.read_span: 8,
            }
            for step, factor in slowness.items():
                self._repeat(step.__name__, factor * every, lambda rng, step=step: self._is_current and step(rng))
        if rate := self._load.loads:
            self._repeat("loads", 1 / rate, lambda rng: self._may_inspect() and self._loaders.step(rng))
            self._repeat("rows", 0.2 / rate, self._loaders.look_up)
        for number in range(self._load.entity_analysts):
            steps = self._entity_analysts.steps(random.Random(f"{self._seed} cases {number}"))
            self._repeat(f"decide on entities {number}", 1, lambda _, steps=steps: self._may_inspect() and next(steps))
            self._repeat(f"review entities {number}", 1, self._entity_analysts.ask)
        if self._load.logged_searches:
            sign_in = self._logged_readers.sign_in
            self._repeat("log searches", 1, lambda rng: self._is_current and sign_in(rng.choice(self.urls)))
        self._repeat("streams", self._load.stream_every, self._stream)
        self._repeat("exports", self._load.export_every, self.export)

    def _base(self) -> Iterator[Batch]:
        rng, writers = self._rng, self.writers
        for _ in range(0, self._load.base, 1000):
            is_hot = self._load.hot_name and rng.random() < self._load.hot_name
            yield writers.namesakes(rng, 1000) if is_hot else writers.new_batch(rng, 1000)

    def _send_base(self, urls: list[str]) -> None:
        """A request that is refused for the backlog is sent again, so that a large base arrives whole."""
        rng, writers = self._rng, self.writers
        for batch in self._base():
            taken = wait_for(lambda batch=batch: writers.send(rng.choice(urls), batch)["status"] != 429, self._timeout)
            if not self.record.probe("progress", taken, "the base is taken"):
                return

    def add_node(self, url):
        self.urls.append(url)
        size = max(1, round(self._load.mentions * self._share * WRITE_EVERY))
        self._repeat(f"write {url}", WRITE_EVERY, lambda rng: self._silent or self.writers.step(rng, url, size), url)
        if self._load.decisions:
            every = 1 / (self._load.decisions * self._share)
            self._repeat(f"decide {url}", every, lambda rng: self._silent or self.analysts.step(rng, url), url)
            self._repeat(f"review {url}", every / 3, lambda rng: self.analysts.ask(rng, url), url)
        if self._load.erasures:
            every = 1 / (self._load.erasures * self._share)
            self._repeat(f"erase {url}", every, lambda rng: self._may_erase() and self.erasers.step(rng, url), url)
            self._repeat(
                f"mistype {url}", 5 * every, lambda rng: self._may_erase() and self.erasers.mistype(rng, url), url
            )
            self._repeat(f"revisit {url}", every / 5, lambda rng: self.erasers.revisit(rng, url), url)
            self._repeat(
                f"resend {url}", every, lambda rng: self._may_erase() and self.erasers.send_again(rng, url), url
            )
        if self._load.token_every:
            self._repeat(f"sign in {url}", 0.5, lambda rng: self._administrators.use_token(rng, url), url)
        if self._load.inspect_every:
            self._repeat(f"ready {url}", 1, lambda rng: self.inspectors.readiness(rng, url), url)

        def ask(rng):
            # A thread for each question: a node that hangs gets no fewer of them, and hides no latency.
            spawn(self.record, self.readers.step, random.Random(rng.random()), url)

        self._repeat(f"read {url}", 1 / (self._load.queries * self._share), ask, url)

        def search(rng):
            spawn(self.record, self._logged_readers.search, random.Random(rng.random()), url)

        if self._load.logged_searches:
            self._repeat(f"search {url}", 1 / (self._load.logged_searches * self._share), search, url)

    def use_current_version(self):
        """Not before an upgrade, since older versions have no erasure and no users, and fewer kinds of change."""
        self._is_current = True
        self.erasing = bool(self._load.erasures)

    def _may_inspect(self):
        return self._is_current and not self._silent

    def _may_erase(self):
        return self.erasing and not self._silent and not self._erasures_paused

    def remove_node(self, url):
        self.urls.remove(url)

    def without_exports(self):
        return self._exporting

    @contextlib.contextmanager
    def without_writes(self):
        """No mentions and no decisions are sent. The readers go on."""
        self._silent = True
        try:
            yield
        finally:
            self._silent = False

    @contextlib.contextmanager
    def without_erasures(self):
        """No mention is erased, and no erased one is sent again: either would stay pending until the next purge."""
        self._erasures_paused, self.writers.avoided = True, self.erasers.ids
        wait_for(lambda: not self.erasers.under_way, self._timeout, every=0.05)
        try:
            yield
        finally:
            self._erasures_paused, self.writers.avoided = False, set()

    def read_changes_since(self, rng, epoch):
        """So that the ids are judged in each epoch after this one, and not only in those that chance picks."""
        for later in range(epoch + 1, self.readers.newest + 1):
            self.readers.changes_with_both_sides(rng, later)

    def finish(self, gone=0):
        """With all faults healed: stops the clients, waits for the search to settle, and reads everything.

        `gone` nodes were destroyed for good, and are not asked.
        """
        self._stopped.set()
        for thread in self._threads:
            thread.join()
        if gone:
            left = wait_for(lambda: self._answering(len(self.urls) - gone), self._timeout)
            self.record.probe("progress", left, f"no more than {gone} nodes are gone")
            self.urls[:] = left or self.urls
        last = wait_for(self._quiet_snapshot, self._timeout)
        if not self.record.probe(
            "progress", last, "after the last write, epochs come until one is settled, and then stop"
        ):
            return
        rng, epoch = self._rng, last["epoch"]
        self._read_every_epoch(rng)
        readings = {
            "assignments": lambda: self.readers.stream(rng, "assignments", epoch),
            "mentions": lambda: self.readers.stream(rng, "mentions", epoch),
            "decisions": lambda: self.readers.stream(rng, "decisions", epoch),
            "conflicts": lambda: self.readers.conflicts(rng, rng.choice(self.urls)),
            "merges": lambda: self.readers.follow_merges(rng),
            "export": lambda: export_and_verify(self.api, self.coref, self.urls, epoch, self.erasers.ids),
        }
        if self.erasing:
            readings["erasures"] = lambda: self.readers.stream(rng, "erasures", epoch)
            readings["erased mentions"] = lambda: self.readers.erased_mentions(rng, self._first_epoch, epoch)
        if self._load.loads:
            readings["replaced rows"] = lambda: self.readers.stream(rng, "superseded", epoch)
        if self._load.follow_every:
            readings["last changes"] = lambda: self._followers.follow(rng)
            readings["changes over the whole run"] = lambda: self._followers.read_whole_run(rng)
        if self._is_current and self._load.token_every:
            readings["audit trail"] = lambda: self._administrators.read_audit_trail(rng)
        for name, reading in readings.items():
            self.record.probe("progress", wait_for(reading, 120), f"the {name} of the last snapshot can be read")
        for url in self.urls:
            answers = wait_for(lambda url=url: self._latest([url]), self._timeout)
            self.record.probe("progress", answers, f"{url} answers in the end")
        alike = wait_for(lambda: compare_trees(self.api, rng.choice(self.urls)), self._timeout)
        self.record.probe("voters", alike, "in the end the status shows the same tree for every voter")
        for _ in range(LAST_SEARCHES):
            self.readers.search(rng, rng.choice(self.urls))
        self.record.add("last", epoch=epoch, end=self.record.now())

    def _answering(self, at_least):
        left = [url for url in self.urls if status_of(url, "/healthz")]
        return left if len(left) >= at_least else None

    def _quiet_snapshot(self):
        """A settled snapshot that must hold all that was acknowledged, and that no other follows."""
        before = self._latest(self.urls)
        if not before:
            return None
        if self._due is None:
            self._due = before["epoch"] + 2
        if before["epoch"] < self._due:
            # Epochs stop when nothing waits, and E+2 is the first that is promised.
            self.writers.send(self._rng.choice(self.urls), self.writers.new_batch(self._rng, 1), triggers_epoch=True)
            wait_for(lambda: (self._latest(self.urls) or before)["epoch"] > before["epoch"], 20)
            return None
        time.sleep(5)
        is_done = before["settled"] and not before.get("queued_expansions")
        return before if is_done and self._latest(self.urls) == before else None

    def _latest(self, urls):
        exchange = self.readers.latest(self._rng, self._rng.choice(urls))
        return exchange["body"] if exchange["status"] == 200 else None

    def _repeat(self, name, interval, step, url=None):
        def loop(rng):
            due = time.monotonic() + interval
            while not self._stopped.wait(due - time.monotonic()) and (url is None or url in self.urls):
                step(rng)
                # Waking late must not lower the rate. A long wait for an answer is not made up for.
                due = max(due + interval * rng.uniform(0.5, 1.5), time.monotonic() - CATCH_UP)

        self._threads.append(spawn(self.record, loop, random.Random(f"{self._seed} {name}")))

    def _read_every_epoch(self, rng):
        while self._next_epoch <= self.readers.newest:
            if self.readers.snapshot(rng.choice(self.urls), self._next_epoch)["status"] not in (200, 404, 410):
                return
            self._next_epoch += 1

    def _stream_every_old_epoch(self, rng: random.Random) -> None:
        """Only these streams tell whom an id of the earlier version has named."""
        while not self._is_current and self._next_old_epoch <= self.readers.newest:
            if not all(self.readers.stream(rng, what, self._next_old_epoch) for what in ("assignments", "mentions")):
                return
            self._next_old_epoch += 1

    def _stream(self, rng):
        epoch = max(0, self.readers.newest - rng.choice([0, 0, 0, 1, 3]))
        began = time.monotonic()
        for what in rng.choice([["assignments"], ["assignments", "assignments"], ["assignments", "mentions"]]):
            self.readers.stream(rng, what, epoch)
        self.readers.stream(rng, "decisions", epoch)
        if self.erasing:
            self.readers.stream(rng, "erasures", epoch)
        if epoch > 0 and rng.random() < 0.5:
            self.readers.stream(rng, "assignments", epoch - 1)
            self.readers.changes(rng, epoch)
        # Streams of a large snapshot must not become most of the load.
        self._stopped.wait(min(30, 3 * (time.monotonic() - began)))

    def export(self, rng):
        with self._exporting:
            urls = rng.sample(self.urls, len(self.urls))
            export_and_verify(self.api, self.coref, urls, self.readers.newest, self.erasers.ids)
