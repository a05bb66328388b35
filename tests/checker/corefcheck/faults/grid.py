"""What only large clusters do: rows with leaders, and hosts that steal time.

Most of it needs a build with `planted/scaled-down.patch`, which reads its controls from a folder for each node.
"""

import collections
import contextlib
import re
import signal
import time
from collections.abc import Iterator

from ..testbed.node import Node
from ..testbed.sandbox import sh
from . import outages
from .injector import Injector
from .timing import await_moment

CROWDED_PERCENT = 70


def row_leader(injector: Injector) -> Node:
    """The distributor sends its orders to the rows' leaders only, so they get the most bytes from it."""
    cluster = injector.cluster

    def busiest() -> Node | None:
        distributor = injector.node_with("distributor")
        before = _bytes_to_workers(distributor)
        time.sleep(2)
        sent = _bytes_to_workers(distributor) - before
        nodes = sorted(cluster.others(distributor), key=lambda node: sent[node.host])
        return nodes[-1] if sent[nodes[-1].host] > 3 * sent[nodes[0].host] > 0 else None

    return injector.expect("some row has a leader beside the distributor's node", busiest, "checker")


def _bytes_to_workers(node: Node) -> collections.Counter[str]:
    sockets = sh(*node.on_node, "ss", "-HtinpO", "dport", "=", node.port + outages.WORKER_PORT)
    pattern = rf"([\d.]+)\]?:\d+ +users:\S*pid={node.roles().get('distributor')},.*bytes_acked:(\d+)"
    sent: collections.Counter[str] = collections.Counter()
    for host, count in re.findall(pattern, sockets):
        sent[host] += int(count)
    return sent


def lose_row_leaders(injector: Injector) -> None:
    """A leader holds its row's light mail between two stages. It fails in the middle of a feed's epoch."""
    cluster, rng = injector.cluster, injector.rng
    failures = [outages.kill_role, outages.pause_role, outages.block_role, outages.kill_node, *outages.CUTS]
    for failure in rng.sample(failures, len(failures)):
        leader, distributor = row_leader(injector), injector.node_with("distributor")
        also = rng.choice([None, None, signal.SIGKILL])
        what = failure.__name__ + (", and the distributor" if also else "")
        moment = await_moment(injector, "mid-round")
        with failure(injector, leader, "executor"), injector.fault([leader], moment=moment, what=what):
            if also:
                distributor.signal(also, "distributor")
            # A worker leaves after 2 s of silence, and may then return to its shards.
            time.sleep(rng.uniform(1.5, 4))
            if rng.random() < 0.5:
                injector.expect_progress(cluster.others(leader))
        injector.recover()


@contextlib.contextmanager
def on_bad_links(injector: Injector) -> Iterator[None]:
    """All links lose packets, and those of two nodes delay them and let them pass each other."""
    cluster, network = injector.cluster, injector.cluster.network
    first, second = injector.any_nodes(2)
    with network.dropping((cluster.nodes, cluster.nodes), percent=1):
        with network.delaying(first, 4, 4, in_order=False), network.delaying(second, 10, 8, in_order=False):
            yield


def lose_row_leaders_on_bad_links(injector: Injector) -> None:
    with on_bad_links(injector):
        lose_row_leaders(injector)


def crowd_hosts(injector: Injector) -> None:
    """The distributor's host steals its time, so it resigns between two epochs. Others' steal time moves shards."""
    cluster, rng = injector.cluster, injector.rng
    percents: dict[Node, int] = {}
    with _stealing(injector, percents):
        for failure in (None, outages.kill_node, outages.pause_role):
            crowded = injector.node_with("distributor")
            resigned = crowded.log("distributor").count("host steals")
            percents.clear()
            percents.update({crowded: CROWDED_PERCENT, rng.choice(cluster.others(crowded)): 25})
            with injector.fault([crowded], what=f"crowded, and then {failure and failure.__name__}"):
                injector.expect(
                    "the distributor leaves its crowded host",
                    lambda node=crowded, known=resigned: node.log("distributor").count("host steals") > known,
                )
                with failure(injector, crowded, "distributor") if failure else contextlib.nullcontext():
                    injector.expect_progress(cluster.others(crowded))
            injector.recover()


@contextlib.contextmanager
def _stealing(injector: Injector, percents: dict[Node, int]) -> Iterator[None]:
    cluster = injector.cluster
    stolen: collections.Counter[Node] = collections.Counter()
    worked: collections.Counter[Node] = collections.Counter()

    def tick() -> None:
        for node in cluster.nodes:
            percent = percents.get(node, 0)
            stolen[node] += percent
            worked[node] += 100 - percent
            draft = cluster.controls / node.name / "stat.new"
            draft.write_text(f"cpu {worked[node]} 0 0 0 0 0 0 {stolen[node]}\n")
            draft.replace(draft.with_suffix(""))

    try:
        with injector.repeating(tick, pause=0.5):
            yield
    finally:
        for node in cluster.nodes:
            (cluster.controls / node.name / "stat").unlink(missing_ok=True)
