"""Clients that send too much, too slowly, or never read."""

import contextlib
import random
import socket
import threading
import time

from ..clients import query_flood
from ..waiting import spawn
from .operations import REFIT_IN_STEPS, ask_for_refit, expect_no_refit, grow
from .storage import nearly_full

FLOOD_SECONDS = 20
FLOOD_BATCH = 1000
FLOODERS = 8
"""For each node. Making a batch takes far longer than being refused, so a few would mostly be making them."""


def overload(injector):
    cluster, record = injector.cluster, injector.record

    def resolved():
        return injector.expect("the status is answered", cluster.status)["snapshot"]["mentions"]

    before, peak = resolved(), 0
    with injector.fault(cluster.nodes), _flooding(injector) as statuses:
        deadline = time.monotonic() + FLOOD_SECONDS
        while time.monotonic() < deadline:
            peak = max(peak, *(node.memory_mb() for node in cluster.nodes))
            time.sleep(0.5)
    times = len(statuses) * FLOOD_BATCH / max(1, resolved() - before)
    readers = injector.workload.readers
    readers.changes_with_both_sides(injector.rng, readers.newest)  # Chance seldom picks so large an epoch.
    injector.log(
        f"offered {times:.0f} times what was resolved; {statuses.count(429)} refusals; at most {peak} MB a node"
    )
    record.probe("checker", times >= 10, f"the overload is tenfold ({times:.0f})")
    record.probe("overload", 429 in statuses, "an overload gets 429s")
    record.probe("overload", peak <= cluster.memory, f"a node stays within its {cluster.memory} MB ({peak})")


def overload_on_nearly_full_disks(injector):
    """A refit and a large day use up the room. With no more of it, what was acknowledged is resolved all the same."""
    cluster = injector.cluster
    grow(injector, REFIT_IN_STEPS)
    with nearly_full(injector, cluster.nodes, 15, 60), injector.fault(cluster.nodes):
        ask_for_refit(injector)
        with _flooding(injector) as statuses:
            time.sleep(FLOOD_SECONDS)
        injector.log(f"{statuses.count(200) * FLOOD_BATCH} were acknowledged; {statuses.count(429)} refusals")
        due = injector.expect("the status is answered", cluster.status)["snapshot"]["epoch"] + 2

        def resolved(node):
            status = cluster.status([node])
            return status and (status["snapshot"]["epoch"] >= due or status["waiting"] == 0)

        injector.expect("what was acknowledged is resolved", lambda: all(map(resolved, cluster.nodes)))
        expect_no_refit(injector)


@contextlib.contextmanager
def _flooding(injector):
    """Offers mentions as fast as the nodes answer, and ignores Retry-After. Gives the statuses."""
    writers, statuses, done = injector.workload.writers, [], threading.Event()

    def flood(url, rng):
        while not done.is_set():
            batch = writers.new_batch(rng, FLOOD_BATCH)
            while not done.wait(0.03):
                statuses.append(writers.send(url, batch)["status"])
                if statuses[-1] == 200:
                    break

    urls = [node.url for node in injector.cluster.nodes * FLOODERS]
    threads = [spawn(injector.record, flood, url, random.Random(injector.rng.random())) for url in urls]
    try:
        yield statuses
    finally:
        done.set()
        for thread in threads:
            thread.join()


def flood_of_queries(injector):
    """Far more searches than one core can answer. Each is answered or refused before a client would give up."""
    node = injector.node_with("node")
    names = [injector.workload.writers.pick(injector.rng)["name"] for _ in range(5000)]
    with node.on_one_core(), injector.fault([node]):
        outcomes = query_flood.search(node.host, node.port, injector.cluster.token, names, FLOOD_SECONDS)
    injector.log(f"the searches got {dict(outcomes)}")
    injector.record.probe("overload", outcomes.keys() <= {200, 429, 503}, f"no search times out ({outcomes})")
    injector.record.probe("overload", outcomes[200], "an overloaded gateway still answers some")


def slow_requests(injector):
    """More idle connections than a node keeps, headers and bodies that trickle, and replies that nobody reads."""
    node = injector.node_with("node")
    authorized = f"Host: x\r\nAuthorization: Bearer {injector.cluster.token}\r\n"
    post = f"POST /v1/mentions HTTP/1.1\r\n{authorized}"
    stream = f"GET /v1/snapshots/{injector.workload.readers.newest}/mentions HTTP/1.1\r\n{authorized}\r\n"
    openings = [""] * 4200 + ["GET /v1/search HTTP/1.1\r\nX-Slow: "] * 300 + [stream] * 80
    openings += [f"{post}Content-Length: {30 << 20}\r\n\r\n"] * 100
    with contextlib.ExitStack() as connections, injector.fault([]):
        for opening in openings:
            with contextlib.suppress(OSError):
                connection = connections.enter_context(socket.create_connection((node.host, node.port), timeout=5))
                connection.sendall(opening.encode())
        began = injector.record.now()
        injector.await_progress_without()
        # After two minutes the node closes them anyway, and the others would have starved until then.
        injector.record.probe("security", injector.record.now() - began < 110, "slow requests do not starve the rest")


def oversized_requests(injector):
    node = injector.node_with("node")
    post = f"POST /v1/mentions HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {injector.cluster.token}\r\n".encode()
    mebibyte = b"\n" * (1 << 20)
    requests = {
        "a body of 40 MiB": (post + b"Content-Length: %d\r\n\r\n" % (40 << 20), mebibyte, {413}),
        "an endless chunked body": (
            post + b"Transfer-Encoding: chunked\r\n\r\n",
            b"100000\r\n" + mebibyte + b"\r\n",
            {413, 429},
        ),
        "an endless header": (b"GET /healthz HTTP/1.1\r\nX: ", b"x" * (1 << 20), {400, 431}),
        "an endless path": (b"GET /", b"x" * (1 << 20), {400, 414}),
    }
    with injector.fault([]):
        for what, (head, piece, refusals) in requests.items():
            status = _send_endlessly(node, head, piece)
            injector.record.probe("security", status in {*refusals, "closed"}, f"{what} is refused ({status})")
        injector.await_progress_without()


def _send_endlessly(node, head, piece):
    """The status, "closed" if the connection was closed without one, or "no answer"."""
    with socket.create_connection((node.host, node.port), timeout=60) as connection:
        with contextlib.suppress(OSError):
            connection.sendall(head)
            for _ in range(40):
                connection.sendall(piece)
        try:
            reply = connection.recv(100).split()
            return int(reply[1]) if reply else "closed"
        except TimeoutError:
            return "no answer"
        except OSError:
            return "closed"
