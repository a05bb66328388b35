"""What every fault needs: recording it, holding it, and waiting for the cluster to recover."""

import contextlib
import random
import sys
import threading
import time

from ..waiting import spawn, wait_for

CALM = 2
"""Seconds for which the clients are left alone after each recovery."""


class NoProgress(Exception):
    """The cluster did not do in time what it has to. That is recorded, and no further fault is injected."""


class Injector:
    def __init__(self, cluster, workload, timeout):
        self.cluster = cluster
        self.workload = workload
        self.record = workload.record
        self.rng = None
        self.timeout = timeout
        self.kind = "start"
        self.failing = set()
        """The ids of the mentions that were sent to make a stage fail."""
        self.managed = set()
        """Nodes that may end themselves in this fault. They are started again, as a service manager would."""
        self._prepared_from = 0
        self._tolerated = False
        self._questions = random.Random(0)

    def begin(self, kind, rng):
        self.kind, self.rng, self._prepared_from = kind, rng, self.record.now()
        self.managed = set()

    def skip(self, kind, why):
        self.log(f"{kind} is SKIPPED: {why}")
        self.record.add("not-injected", kind=kind, why=why)

    def log(self, text):
        print(f"{self.record.now():7.1f} s  {time.strftime('%H:%M:%S')}  {text}", file=sys.stderr, flush=True)

    @contextlib.contextmanager
    def fault(self, nodes, **notes):
        """Enter it once the fault is in force, and leave it before the healing: all in between is under the fault.

        The notes are for the analysis; README.md describes them.
        """
        start = self.record.now()
        self.log(
            f"{self.kind}: {' '.join(node.name for node in nodes)} {notes.get('moment', '')} {notes.get('what', '')}"
        )
        lists = {name: [node.url for node in notes[name]] for name in ("minority", "under_three") if name in notes}
        self._tolerated = False
        try:
            yield
        finally:
            notes.setdefault("tolerated", self._tolerated)
            urls = [node.url for node in nodes]
            times = {"prepared_from": self._prepared_from, "start": start, "end": self.record.now()}
            self.record.add("fault", kind=self.kind, nodes=urls, **times, **{**notes, **lists})
            self._prepared_from = times["end"]

    @contextlib.contextmanager
    def repeating(self, action, pause):
        done = threading.Event()

        def loop():
            action()
            while not done.wait(pause):
                action()

        thread = spawn(self.record, loop)
        try:
            yield
        finally:
            done.set()
            thread.join()

    def expect(self, what, condition, promise="progress"):
        if not (value := wait_for(condition, self.timeout, every=0.2)):
            self.give_up(what, promise)
        self.record.probe(promise, True, f"{self.kind}: {what}")
        return value

    def give_up(self, what, promise="progress"):
        self.record.probe(promise, False, f"{self.kind}: {what}")
        status = self.cluster.status() or [self.cluster.refusal(node) for node in self.cluster.nodes]
        raise NoProgress(f"{what}: not within {self.timeout} s. Status: {status}")

    def read(self, path):
        return self.expect(f"some node answers {path}", lambda: self.cluster.get(path))

    def expect_progress(self, nodes, epochs=2):
        """Each of the nodes acknowledges, and epochs are published. The first of them may have been under way."""
        since, epoch = self.record.now(), self.workload.readers.newest
        acknowledged_at = self.workload.writers.acknowledged_at
        self.expect("epochs keep coming", lambda: self.workload.readers.newest >= epoch + epochs)
        for node in nodes:
            self.expect(f"{node.name} acknowledges", lambda node=node: acknowledged_at.get(node.url, 0) > since)

    def expect_answers(self, nodes):
        readers = self.workload.readers
        for node in nodes:
            self.expect(
                f"{node.name} answers every kind of query",
                lambda node=node: readers.is_answered_in_every_way(self._questions, node.url),
                "available",
            )

    def calm(self, nodes, seconds):
        """The nodes have to answer nearly every request meanwhile."""
        start = self.record.now()
        time.sleep(seconds)
        self.record.add("calm", nodes=[node.url for node in nodes], start=start, end=self.record.now())

    def await_progress_without(self, *victims, their_disks_serve=False):
        """Holds a fault until the other nodes have carried on without its victims, and a little longer.

        Two nodes of three can only answer queries, and two of four nothing.
        """
        others = self.cluster.others(*victims)
        if victims and len(others) < 3 and not their_disks_serve:
            time.sleep(10)
            self.expect_answers(others if len(others) > len(victims) else [])
            return
        self._tolerated = True
        self.expect_progress(others)
        # Two victims may be both servers of a shard, which then waits until they are given up.
        answering = others if len(victims) < 2 else []
        self.expect_answers(answering)
        self.calm(answering, self.rng.uniform(0, 3))

    def recover(self):
        self.expect("every node runs and is ready", lambda: self._all_run() and self.cluster.ready())
        for node in self.cluster.nodes if self.cluster.distributed else []:
            self.expect(f"the bookie of {node.name} is up", lambda node=node: node.ports_of("bookie"))
        self.expect_progress(self.cluster.nodes, epochs=1)
        self.expect_answers(self.cluster.nodes)
        self.calm(self.cluster.nodes, CALM if self.workload.stall else 0)

    def _all_run(self):
        for node in self.managed:
            if not node.running:
                node.kill()
                node.start()
        return all(node.running for node in self.cluster.nodes)

    def expect_copies(self, nodes=None):
        """Before a disk is lost: the promises do not cover the loss of more copies than there are."""
        self.expect("copies and voters are rebuilt", lambda: self.cluster.has_all_copies(nodes or self.cluster.nodes))

    def any_nodes(self, count):
        return self.rng.sample(self.cluster.nodes, count)

    def node_with(self, role):
        """A node that has the role now."""
        if role == "distributor":
            return self.expect("a distributor is elected", self.cluster.distributor)
        if role == "zookeeper-leader":
            return self.expect("ZooKeeper has a leader", self.cluster.zookeeper_leader)
        if role == "successor":
            return self.expect("a candidate is next in line", self.cluster.successor)
        if role == "relay":
            return self.rng.choice(self.expect("there are relays", self.cluster.relays))
        if role == "voter":
            return self.rng.choice(self.expect("there are voters", self.cluster.voters))
        return self.rng.choice(self.cluster.nodes)

    def any_leader_or_node(self):
        """A leader of either kind, or any node."""
        return self.node_with(self.rng.choice(["distributor", "zookeeper-leader", "node"]))

    def leading_roles(self, node):
        roles = [role for role in ("distributor", "zookeeper-leader") if self.node_with(role) is node]
        return [*roles, "successor"] if self.cluster.successor() is node else roles
