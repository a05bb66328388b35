"""The base is sent by several `coref ingest --base`, while they, workers and distributors fail.

The other clients write from the first epoch on, so they revise and erase mentions of the base during its load.
The record has each part as a request in doubt from its command's start, and as acknowledged once that exits with 0.
"""

import contextlib
import signal
import subprocess
import time

from ..clients.writers import Batch
from . import commands
from .injector import Injector
from .outages import kill_node
from .reruns import pausing_workers
from .timing import await_moment

PARTS = 3
REFUSED = 2
MAX_RUNS = 4


class Part:
    """One part of the base, and the command that sends it."""

    def __init__(self, injector: Injector, number: int, batches: list[Batch]) -> None:
        self._injector = injector
        self._batches = batches
        self._file = injector.cluster.folder / f"part{number}.ndjson"
        self._file.write_bytes(b"".join(batch.data for batch in batches))
        self._arguments = ["ingest", self._file, "--base", "--part", number, "--parts", PARTS]
        self._url = injector.cluster.nodes[0].url
        self._began = injector.record.now()
        self._runs = 0
        self._is_sent = False
        for batch in batches:
            injector.workload.writers.record_external_send(self._url, batch)
        self._command = self._start()

    def _start(self) -> subprocess.Popen[str]:
        self._runs += 1
        return commands.start(self._injector, *self._arguments)

    def run_again(self) -> None:
        self._kill()
        self._command = self._start()

    def is_sent(self) -> bool:
        """A command that has failed is run again, as the guide says. It must never be refused."""
        code = self._command.poll()
        if self._is_sent or code is None:
            return self._is_sent
        if code == 0:
            self._is_sent = True
            printed, count = self._command.communicate()[0], _size(self._batches)
            self._injector.record.probe("api", printed.startswith(f"{count} "), f"{count} were sent: {printed}")
            for batch in self._batches:
                self._injector.workload.writers.record_external_acknowledgement(self._url, batch, self._began)
        elif code == REFUSED or self._runs == MAX_RUNS:
            self._injector.give_up(f"run {self._runs} for {self._file.name} exits with 0, and not {code}", "loads")
        else:
            self.run_again()
        return self._is_sent

    def _kill(self) -> None:
        with self._command:
            self._command.kill()

    def close(self) -> None:
        self._kill()
        self._file.unlink()


def base_under_kills(injector: Injector) -> None:
    batches = injector.workload.unsent_base
    size = _size(batches)
    with contextlib.ExitStack() as running:
        with injector.workload.without_writes():
            parts = [
                running.enter_context(contextlib.closing(Part(injector, number, batches[number::PARTS])))
                for number in range(PARTS)
            ]
            _kill_in_first_epoch(injector)
            fitted_to = injector.read("/v1/base")["fitted_to"]
            injector.record.probe("loads", fitted_to == size, f"the first model is of all {size}: {fitted_to}")
        with pausing_workers(injector):
            injector.expect_progress(injector.cluster.nodes)
        _kill_worker(injector)
        parts[0].run_again()
        node = injector.node_with("distributor")
        moment = await_moment(injector, "mid-round")
        held = injector.read("/v1/base")["mentions"]
        injector.record.probe("checker", held < size, "the last kill comes during the load; else raise --base")
        with kill_node(injector, node, None), injector.fault([node], moment=moment, what=f"node, at {held}"):
            parts[1].run_again()
            injector.await_progress_without(node)
        injector.expect("every part is sent", lambda: sum(part.is_sent() for part in parts) == PARTS, "loads")


def _size(batches: list[Batch]) -> int:
    return sum(batch.data.count(b"\n") for batch in batches)


def _kill_in_first_epoch(injector: Injector) -> None:
    node = injector.node_with("distributor")
    injector.expect("the first epoch begins", lambda: "taking up" in node.log("distributor"))
    time.sleep(injector.rng.uniform(0, 3))
    node.signal(signal.SIGKILL, "distributor")
    with injector.fault([node], what="distributor, in the first epoch"):
        injector.expect("the first epoch comes", lambda: injector.cluster.get("/v1/base").get("mentions"))


def _kill_worker(injector: Injector) -> None:
    (node,) = injector.any_nodes(1)
    moment = await_moment(injector, "mid-round")
    node.signal(signal.SIGKILL, "executor")
    with injector.fault([node], moment=moment, what="worker"):
        injector.await_progress_without(node, their_disks_serve=True)
