"""The distributor is lost in the middle of a day. Its successor has to go on from there."""

import contextlib
import itertools
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from ..testbed.node import Node
from ..waiting import wait_for
from . import hard_input
from .injector import Injector
from .outages import kill_role

MAX_DAYS = 4
"""A day may be published before its fault strikes, or have hardly begun. Then another is sent."""
CONTINUED = re.compile(r"Continuing the previous distributor's attempt, with (\d+) of its (\d+) stages")
MIN_STAGES = 3
"""A refit that runs in the distributor's background may change the later ones."""

Failure = Callable[[Injector, Node, str], contextlib.AbstractContextManager[None]]


def lose_distributor(injector: Injector, failure: Failure, moment: str, twice: bool = False) -> None:
    """With `twice`, the successor is killed as soon as it has taken the day up."""
    for _ in range(MAX_DAYS):
        node, known = injector.node_with("distributor"), len(_continued(injector))
        with ThreadPoolExecutor(1) as pool:
            struck = pool.submit(MOMENTS[moment], injector, node, len(node.log("distributor")))
            sent = send_day(injector, injector.cluster.others(node))
            epoch = struck.result()
            if epoch is None:
                continue
            with contextlib.ExitStack() as failures:
                failures.enter_context(failure(injector, node, "distributor"))
                victims = [node]
                with injector.fault(victims, moment=moment, roles=["distributor"]):
                    sent()
                    if twice:
                        second = _await_heir(injector, node, epoch)
                        failures.enter_context(kill_role(injector, second, "distributor"))
                    injector.await_progress_without(node)
        if f"epoch {epoch}: published" not in node.log("distributor") and _heir(injector, node, epoch):
            taken, ordered = max(_continued(injector)[known:], default=(0, MIN_STAGES))
            what = f"a successor continues epoch {epoch}, with {taken} of {ordered} stages"
            injector.log(what)
            if ordered >= MIN_STAGES:
                injector.record.probe("progress", taken >= MIN_STAGES, what)
                return
        injector.recover()
    injector.give_up(f"one of {MAX_DAYS} days is under way when its distributor is lost")


def cut_distributor_and_plain_node(injector: Injector) -> None:
    """The two may serve the same shards, which their third owners then have to answer for."""
    cluster, node = injector.cluster, injector.node_with("distributor")
    victims = [node, injector.rng.choice(cluster.others(*injector.expect("there are voters", cluster.voters)))]
    others = cluster.others(*victims)
    with ThreadPoolExecutor(1) as pool:
        struck = pool.submit(await_mid_day, injector, node, len(node.log("distributor")), after=3)
        sent = send_day(injector, others)
        struck.result()
    with cluster.network.dropping((victims, others), (others, victims)):
        with injector.fault(victims, roles=["distributor"], minority=victims, under_three=victims):
            time.sleep(20)
            sent()
            injector.await_progress_without(*victims)
            injector.expect_answers(others)


def send_day(injector: Injector, nodes: list[Node]) -> Callable[[], object]:
    """Begins to send half of what one epoch may take. Call the result to wait until all is acknowledged."""
    cluster, writers = injector.cluster, injector.workload.writers
    batches = [writers.new_batch(injector.rng, 500) for _ in range(cluster.shards * cluster.backlog // 1000)]
    pool = ThreadPoolExecutor(len(nodes))
    answers = pool.map(partial(hard_input.send, injector), itertools.cycle(nodes), batches)
    pool.shutdown(wait=False)
    return lambda: list(answers)


def await_mid_day(injector: Injector, node: Node, start: int, after: float = 1) -> int | None:
    """The number of the day's epoch, so many seconds after the log, from `start` on, has shown its beginning."""
    epoch = wait_for(lambda: _day_in(injector, node.log("distributor")[start:])[0], 60, every=0.02)
    time.sleep(after)
    return epoch


def _await_files(injector: Injector, node: Node, start: int, after: str = "") -> int | None:
    """The first files once the day's log matches `after`. Some are stored before the last stage."""
    epoch = await_mid_day(injector, node, start)
    wait_for(lambda: re.search(after, _day_in(injector, node.log("distributor")[start:])[1]), 60, every=0.005)
    known = blobs(injector)
    wait_for(lambda: len(blobs(injector) - known) > len(injector.cluster.nodes), 60, every=0.005)
    return epoch


def _await_last_stage_ended(injector: Injector, node: Node, start: int) -> int | None:
    """A short stage is not logged, and then this is too late."""
    epoch = await_mid_day(injector, node, start)
    ended = re.compile("WriteSegments|publishing")
    wait_for(lambda: ended.search(_day_in(injector, node.log("distributor")[start:])[1]), 60, every=0.002)
    return epoch


MOMENTS = {
    "mid-day": await_mid_day,
    "first-files": _await_files,
    "last-stage": partial(_await_files, after="UpdateQueryIndex|IndexSharedTerms|WriteSegments|publishing"),
    "after-last-stage": _await_last_stage_ended,
}


def _day_in(injector: Injector, log: str) -> tuple[int | None, str]:
    """The last epoch that has taken up much of a day, and what was logged since."""
    least = injector.cluster.shards * injector.cluster.backlog // 8
    cuts = re.finditer(r"epoch (\d+): taking up (\d+) mentions\n", log)  # Not those "so far", while a day arrives.
    days = [found for found in cuts if int(found[2]) >= least]
    return (int(days[-1][1]), log[days[-1].end() :]) if days else (None, "")


def blobs(injector: Injector) -> set[str]:
    return {file.name for node in injector.cluster.nodes for file in node.folder.glob("bookie/blobs/*")}


def _heir(injector: Injector, node: Node, epoch: int) -> Node | None:
    others = injector.cluster.others(node)
    return next((other for other in others if f"epoch {epoch}: taking up" in other.log("distributor")), None)


def _await_heir(injector: Injector, node: Node, epoch: int) -> Node:
    heir = wait_for(lambda: _heir(injector, node, epoch), 60, every=0.02)
    time.sleep(injector.rng.uniform(0, 0.5))
    return heir or injector.node_with("distributor")


def _continued(injector: Injector) -> list[tuple[int, int]]:
    """How many stages each successor has taken over, and of how many, oldest first. Log lines begin with their time."""
    lines = sorted(line for node in injector.cluster.nodes for line in node.log("distributor").splitlines())
    return [(int(found[1]), int(found[2])) for line in lines if (found := CONTINUED.search(line))]
