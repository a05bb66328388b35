"""Withdrawals, corrected filings, and sources that are replaced and dropped, while nodes fail.

They come after the last snapshot was read, since the other judges let only an erasure take a mention away.
"""

import random
import threading
import time
from functools import partial

from ..clients.correctors import Caller, correct_until, mentions_and_filings
from ..clients.registers import Register
from ..waiting import spawn
from . import commands, storage
from .injector import Injector
from .outages import cut_node, kill_node, pause_node

CLIENTS = 12
REGISTERS = 2


def withdraw_under_faults(injector: Injector) -> None:
    cluster, record, over = injector.cluster, injector.record, threading.Event()
    urls, clients = [node.url for node in cluster.nodes], []
    for number in range(CLIENTS + REGISTERS):
        caller = Caller(record, urls, cluster.token, injector.timeout, random.Random(injector.rng.random()))
        subjects_of = mentions_and_filings if number < CLIENTS else partial(register, injector)
        prefix = f"{injector.workload.prefix}c{number}-"
        clients.append(spawn(record, correct_until, caller, prefix, subjects_of, over.is_set))
    try:
        await_epochs(injector)
        for fail, role in ((kill_node, "distributor"), (pause_node, "distributor"), (cut_node, "zookeeper-leader")):
            node = injector.node_with(role)
            with fail(injector, node, None), injector.fault([node], what=f"{fail.__name__} of the {role}"):
                await_epochs(injector)
            injector.expect("every node is ready", cluster.ready)
            await_epochs(injector)
        storage.power_loss(injector, moment="any")
        injector.expect("every node is ready", cluster.ready)
        await_epochs(injector)
    finally:
        over.set()
    injector.expect("the clients finish", lambda: not any(client.is_alive() for client in clients))


def register(injector: Injector, caller: Caller, prefix: str, kind: type[Register] = Register) -> list:
    def run(*arguments: object, codes: tuple[int, ...]) -> None:
        """One run in three is killed, and another follows."""
        for seconds in [caller.rng.uniform(1, 5)] * (caller.rng.random() < 1 / 3) + [injector.timeout]:
            code, complaint = commands.run_for(injector, seconds, *arguments)
        if code not in codes:
            raise RuntimeError(f"coref {arguments} exited {code}, and printed last: {complaint[-1000:]}")

    return [kind(caller, f"{prefix}register", run, injector.cluster.folder)]


def await_epochs(injector: Injector) -> None:
    """Enough of them for a client's changes to be read, and then a moment, so that faults hit any stage."""
    due = injector.read("/v1/snapshots/latest")["epoch"] + 4
    injector.expect("epochs keep coming", lambda: injector.read("/v1/snapshots/latest")["epoch"] >= due)
    time.sleep(injector.rng.uniform(0, 2))
