"""Peers without the secret, and readers with a token, who try to end a process or to close a node to the others."""

import contextlib
import json
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from ..clients.api import status_of
from .security import lesser_tokens
from .unauthenticated import connect, speaks_tls

ZOOKEEPER_CLIENTS = 2
"""Counted from a node's first port."""
LONG_MESSAGES = [struct.pack(">i", 16 << 20), struct.pack(">i", 5 << 20), struct.pack(">q", 1 << 30) + b"\3"]
"""Their lengths alone, in four bytes as ZooKeeper, BookKeeper and the workers frame them, and in eight."""
MANY_HEADERS = b"GET /healthz HTTP/1.1\r\n" + b"a:\r\n" * 4000
PIPELINED = b"GET /openapi.json HTTP/1.1\r\n\r\n" * 200 + b"GET / HTTP/1.1\r\n\r\n" * 10_000
HOLD = 20


def long_messages(injector):
    """On every port of the leaders' nodes, and on every voter's port for clients."""
    ports = _leaders_ports(injector) | {(n, n.port + ZOOKEEPER_CLIENTS) for n in injector.cluster.voters()}
    _attack(injector, [(node, port, opening, 40) for node, port in ports for opening in LONG_MESSAGES])


def endless_frames(injector):
    """A gigabyte is announced, as the workers frame it, and its first megabytes are sent."""
    opening = struct.pack(">i", 1 << 30) + bytes(6 << 20)
    _attack(injector, [(node, port, opening, 40) for node, port in _leaders_ports(injector)])


def unfinished_requests(injector):
    """Heads that never end, and then requests whose answers nobody reads."""
    ports = _leaders_ports(injector)
    for opening, at_the_gateway in ((MANY_HEADERS, 2000), (PIPELINED, 800)):
        _attack(injector, [(node, port, opening, at_the_gateway if port == node.port else 20) for node, port in ports])


def _leaders_ports(injector):
    cluster = injector.cluster
    nodes = {injector.node_with(role) for role in ("distributor", "successor")} if cluster.distributed else cluster.nodes
    return {(node, port) for node in nodes for _, port, _ in node.listening()}


def _attack(injector, plan):
    """Opens so many connections to each port, sends the opening on each, and keeps them open."""
    cluster = injector.cluster
    before = {node.name: node.roles() for node in cluster.nodes}

    def open_all(node, port, opening, count):
        tls, deadline = speaks_tls(node.host, port), time.monotonic() + 60
        for number in range(count):
            with contextlib.suppress(OSError):
                if time.monotonic() < deadline:
                    connections.append(connection := connect(node.host, port, tls and number % 10 > 0))
                    connection.sendall(opening)

    connections = []
    with injector.fault([]), ThreadPoolExecutor(len(plan)) as pool:
        try:
            list(pool.map(lambda attack: open_all(*attack), plan))
            injector.calm(cluster.nodes, HOLD)
            injector.await_progress_without()
        finally:
            for connection in connections:
                connection.close()
    ended = [(n.name, role) for n in cluster.nodes for role, pid in before[n.name].items() - n.roles().items()]
    injector.record.probe(
        "security", not ended, f"{injector.kind}: {len(connections)} connections end nothing: {ended}"
    )


def stolen_sessions(injector):
    """Stock ZooKeeper resumes a session before any login. Its ids count upwards, and give its password."""
    resumed = 0
    with injector.fault([]):
        for node in injector.expect("there are voters", injector.cluster.voters):
            port = node.port + ZOOKEEPER_CLIENTS
            tls = speaks_tls(node.host, port)
            if newest := _enter(node.host, port, tls, 0):
                earlier = range(newest - min(newest % 65536, 100), newest)
                resumed += sum(bool(_enter(node.host, port, tls, session)) for session in earlier)
        injector.await_progress_without()
    injector.record.probe("security", not resumed, f"a peer without the secret resumes no session ({resumed})")


def _enter(host, port, tls, session):
    """The id of the session that was resumed, or opened for 0."""
    state, password = (session ^ 0xB3415C00 ^ 0x5DEECE66D) % 2**48, b""
    for _ in range(4):  # java.util.Random
        state = (state * 0x5DEECE66D + 11) % 2**48
        password += struct.pack("<I", state >> 16)
    request = struct.pack(">iqiqi", 0, 0, 10_000, session, 16) + password + b"\0"
    with contextlib.suppress(OSError, struct.error), connect(host, port, tls) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        _, _, timeout, granted = struct.unpack(">iiiq", connection.recv(100)[:20])
        return granted if timeout > 0 else None
    return None


def greedy_reader(injector):
    """With a token that can only read: uploads that stall, and then queries that are costly to parse."""
    node, token = injector.node_with("node"), lesser_tokens(injector.cluster)[0]
    head = f"POST /v1/reconcile HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\nContent-Length: 10\r\n\r\n"
    queries = {"q": {"query": "Maria Okafor", "properties": [{"pid": "city", "v": ["Ж"] + [1] * 130_000}]}}
    form = ("queries=" + json.dumps(queries, separators=(",", ":"), ensure_ascii=False)).encode()
    with injector.fault([]), contextlib.ExitStack() as connections:
        for opened in range(4200):
            with contextlib.suppress(OSError):
                connections.enter_context(connect(node.host, node.port, False)).sendall(head.encode())
            time.sleep(0.001 if opened < 4080 else 0.03)
        _expect_prompt_answers(injector, node, "4,200 stalled uploads")
    with injector.fault([]), ThreadPoolExecutor(8) as pool:
        for _ in range(8):
            pool.submit(status_of, node.url, "/v1/reconcile", token, form, 120)
        time.sleep(0.5)
        _expect_prompt_answers(injector, node, "eight costly reconciliations")


def _expect_prompt_answers(injector, node, despite):
    statuses = [status_of(node.url, "/v1/snapshots/latest", injector.cluster.token, timeout=3) for _ in range(10)]
    injector.record.probe("security", statuses.count(200) >= 9, f"others are answered despite {despite}: {statuses}")
