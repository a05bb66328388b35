"""Derived tables have two copies, or one while they are rebuilt. The nodes that hold them fail."""

import collections
import contextlib
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from ..testbed.node import Node
from .injector import Injector
from .outages import kill_together
from .storage import power_loss
from .timing import MOMENTS, await_moment

SETTING = "derived-copies"
KEPT_FREE = 384 << 20
"""Epochs leave so much of a disk alone."""

Loss = Callable[[Injector, list[Node]], contextlib.AbstractContextManager[None]]


def cut(injector: Injector, nodes: list[Node]) -> contextlib.AbstractContextManager[None]:
    others = injector.cluster.others(*nodes)
    return injector.cluster.network.dropping((nodes, others), (others, nodes))


@contextlib.contextmanager
def destroyed(_injector: Injector, nodes: list[Node]) -> Iterator[None]:
    """New machines take their addresses afterwards."""
    kill_together(nodes)
    for node in nodes:
        node.wipe()
    yield
    for node in nodes:
        node.start()


def both_servers(injector: Injector) -> list[Node]:
    """The two nodes that alone hold the most files."""
    injector.expect_copies()
    pairs = injector.expect(
        "some files have two copies",
        lambda: collections.Counter(tuple(nodes) for nodes in _holders(injector).values() if len(nodes) == 2),
    )
    return list(pairs.most_common(1)[0][0])


def lose_both_servers(injector: Injector, loss: Loss, until: str) -> None:
    """They are away until a rebuild is "due", has "begun", or has "ended" although its distributor was killed."""
    cluster, victims = injector.cluster, both_servers(injector)
    others, before = cluster.others(*victims), injector.workload.readers.newest
    notes = {"minority": victims, "under_three": victims} if loss is cut else {}
    moment = await_moment(injector, injector.rng.choice(list(MOMENTS)))
    rebuilds = _rebuilds(others)
    with loss(injector, victims), injector.fault(victims, moment=moment, what=f"until {until}", **notes):
        if until == "due":
            time.sleep(injector.rng.uniform(10, 25))
        else:
            injector.expect("a rebuild begins", lambda: _rebuilds(others) > rebuilds)
            injector.log("a rebuild has begun")
        if until == "ended":
            injector.node_with("distributor").signal(signal.SIGKILL, "distributor")
            injector.expect_progress(others)
            injector.expect_answers(others)
            injector.log("the others answer every kind of query")
    await_healing(injector, before)


def destroy_both_servers_while_idle(injector: Injector) -> None:
    """No mention brings an epoch on, and the rebuild has to come all the same."""
    victims, before = both_servers(injector), injector.workload.readers.newest
    others = injector.cluster.others(*victims)
    with injector.workload.without_writes():
        injector.expect("no mention waits", lambda: injector.cluster.status().get("waiting") == 0)
        time.sleep(5)
        rebuilds = _rebuilds(others)
        with destroyed(injector, victims), injector.fault(victims):
            injector.expect("a rebuild begins", lambda: _rebuilds(others) > rebuilds)
            injector.log("a rebuild has begun")
            injector.expect_answers(others)
    await_healing(injector, before)


def destroy_both_servers_among_takeovers(injector: Injector) -> None:
    """Three distributors are killed before their wait for the servers is over. The rebuild has to come all the same."""
    victims, before = both_servers(injector), injector.workload.readers.newest
    others = injector.cluster.others(*victims)
    with destroyed(injector, victims), injector.fault(victims, what="and three distributors"):
        for _ in range(3):
            time.sleep(injector.rng.uniform(10, 20))
            injector.node_with("distributor").signal(signal.SIGKILL, "distributor")
        injector.log("the last distributor is killed")
        injector.expect_progress(others)
        injector.expect_answers(others)
    await_healing(injector, before)


def switch_copies(injector: Injector, copies: int) -> None:
    """The nodes are restarted with the other setting. As it takes effect, one loses its disk, and all lose power."""
    cluster, before = injector.cluster, injector.workload.readers.newest
    injector.expect_copies()
    switched, known = f"Derived tables now have {copies} copies", _logged(cluster.nodes)
    leader = injector.node_with("distributor")
    cluster.settings = _with_copies(cluster.settings, copies)
    for node in [*cluster.others(leader), leader]:
        node.kill()
        with injector.fault([node], what="restarted"):
            node.command = _with_copies(node.command, copies)
            node.start()
            if node is not leader:
                injector.expect("every node is ready", cluster.ready)
    injector.expect("the setting takes effect", lambda: _logged(cluster.nodes).count(switched) > known.count(switched))
    time.sleep(injector.rng.uniform(0, 1.5))
    victims = [injector.rng.choice(cluster.others(leader))]
    with destroyed(injector, victims), injector.fault(victims, what=f"in the switch to {copies} copies"):
        time.sleep(injector.rng.uniform(0, 3))
    power_loss(injector, moment="any")
    await_healing(injector, before)


def lose_node_in_one_copy_rebuild(injector: Injector, moment: str) -> None:
    """A file is lost on nearly full disks. A node is destroyed when the rebuild has "begun", or is "published"."""
    cluster, readers = injector.cluster, injector.workload.readers
    both_servers(injector)
    before = readers.newest
    with contextlib.ExitStack() as filled, injector.fault(cluster.nodes, what=f"a rebuild in one copy has {moment}"):
        room = 1.0
        while not _is_rebuilt_in_one_copy(injector, room, filled):
            filled.close()
            injector.expect_progress(cluster.nodes)
            injector.expect_copies()
            room /= 2
        if moment == "published":
            epoch = readers.newest
            injector.expect("it is published", lambda: readers.newest > epoch)
        single = injector.expect(
            "a file has one copy", lambda: [nodes for nodes in _holders(injector).values() if len(nodes) == 1]
        )
        victims = injector.rng.choice(single)
        injector.log(f"{victims[0].name} has the only copy of {single.count(victims)} files")
        with destroyed(injector, victims):
            time.sleep(injector.rng.uniform(0, 10))
    await_healing(injector, before)


def _is_rebuilt_in_one_copy(injector: Injector, room: float, filled: contextlib.ExitStack) -> bool:
    """Leaves room for so many times the derived files, and deletes the largest. It returns as the rebuild begins."""
    nodes, warning = injector.cluster.nodes, "room for one copy only"
    warnings, rebuilds = _logged(nodes).count(warning), _rebuilds(nodes)
    with injector.workload.without_writes():
        injector.expect("no mention waits", lambda: injector.cluster.status().get("waiting") == 0)
        derived = {name: holders for name, holders in _holders(injector).items() if len(holders) == 2}
        sizes = {name: _size(_blobs(holders[0]) / name) for name, holders in derived.items()}
        for node in nodes:
            node.disk.fill_but(KEPT_FREE + int(room * sum(sizes.values()) / len(nodes)))
            filled.callback(node.disk.unfill)
        # The largest may be of an earlier snapshot only, so the others of its two nodes go with it.
        victims = derived[max(sizes, key=sizes.__getitem__)]
        for name in (name for name, holders in derived.items() if holders == victims):
            for node in victims:
                (_blobs(node) / name).unlink(missing_ok=True)
    injector.expect("a rebuild begins", lambda: _logged(nodes).count(warning) > warnings or _rebuilds(nodes) > rebuilds)
    return _logged(nodes).count(warning) > warnings


def _with_copies(words: list, copies: int) -> list:
    return [f"{SETTING}={copies}" if SETTING in str(word) else word for word in words]


def await_healing(injector: Injector, before: int) -> None:
    injector.recover()
    injector.workload.read_changes_since(injector.rng, before)
    injector.expect("nothing is listed as lost", lambda: not injector.read("/v1/salvage")["lost"]["ledgers"], "status")
    injector.expect_copies()


def _holders(injector: Injector) -> dict[str, list[Node]]:
    holders = collections.defaultdict(list)
    for node in injector.cluster.nodes:
        for file in _blobs(node).glob("[0-9]*"):
            if file.name.isdigit():
                holders[file.name].append(node)
    return holders


def _blobs(node: Node) -> Path:
    return node.folder / "bookie" / "blobs"


def _size(file: Path) -> int:
    with contextlib.suppress(FileNotFoundError):
        return file.stat().st_size
    return 0


def _logged(nodes: list[Node]) -> str:
    return "".join(node.log("distributor") for node in nodes)


def _rebuilds(nodes: list[Node]) -> int:
    return _logged(nodes).count("rebuilding slice 1 ")
