"""Relations, watchlists, long polls and replacements, while links lose packets and both servers of a shard fail."""

import random
import threading
from functools import partial

from ..clients.correctors import Caller, correct_until, mentions_and_filings
from ..clients.investigators import ErasedOwners, Group, Watchlist, poll_until
from ..clients.registers import OvertakenRegister
from ..waiting import spawn
from . import storage, two_copies
from .injector import Injector
from .outages import pause_node
from .withdrawals import await_epochs, register

INVESTIGATORS = 6


def investigate_under_faults(injector: Injector) -> None:
    cluster, record, over = injector.cluster, injector.record, threading.Event()
    kinds = [partial(_subjects, injector)] * INVESTIGATORS
    kinds += [mentions_and_filings, partial(register, injector, kind=OvertakenRegister)]
    clients = [spawn(record, poll_until, _caller(injector, cluster.token), over.is_set) for _ in range(3)]
    for number, subjects_of in enumerate(kinds):
        caller, prefix = _caller(injector, cluster.token), f"{injector.workload.prefix}i{number}-"
        clients.append(spawn(record, correct_until, caller, prefix, subjects_of, over.is_set))
    try:
        await_epochs(injector)
        with cluster.network.dropping((cluster.nodes, cluster.nodes), percent=2):
            node = injector.node_with("zookeeper-leader")
            with cluster.network.delaying(injector.rng.choice(cluster.others(node)), 20, 15):
                with pause_node(injector, node, None), injector.fault([node], what="paused, on bad links"):
                    await_epochs(injector)
                _await_recovery(injector)
        for loss in (two_copies.cut, two_copies.destroyed):
            victims = two_copies.both_servers(injector)
            with loss(injector, victims), injector.fault(victims, what=f"both servers {loss.__name__}"):
                await_epochs(injector)
            _await_recovery(injector)
        injector.expect_copies()
        storage.power_loss(injector, moment="any")
        _await_recovery(injector)
    finally:
        over.set()
    injector.expect("the clients finish", lambda: not any(client.is_alive() for client in clients))


def _await_recovery(injector: Injector) -> None:
    injector.expect("every node is ready", injector.cluster.ready)
    await_epochs(injector)


def _caller(injector: Injector, token: str) -> Caller:
    urls = [node.url for node in injector.cluster.nodes]
    return Caller(injector.record, urls, token, injector.timeout, random.Random(injector.rng.random()))


def _subjects(injector: Injector, caller: Caller, prefix: str) -> list:
    user = prefix + "user"
    caller.call("/v1/users/" + user, {"rights": ["read"]}, "PUT", statuses=(200, 201))
    token = injector.expect(
        "a token is made", lambda: injector.workload.api.create_token(injector.cluster.nodes[0].url, user)
    )
    owner = _caller(injector, token["token"])
    owned = ErasedOwners(caller, prefix + "owned")
    return [Group(caller, prefix + "group"), owned, Watchlist(caller, prefix + "watched", owner)]
