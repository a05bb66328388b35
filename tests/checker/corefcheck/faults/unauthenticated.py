"""A peer without the secret, speaking each protocol that a node's ports might understand."""

import contextlib
import re
import socket
import ssl
import struct
from collections.abc import Callable
from typing import NamedTuple


class Attempt(NamedTuple):
    """What such a peer sends, a message at a time, and how a reply shows that it was served."""

    name: str
    messages: list
    served: Callable


def _framed(payload):
    return struct.pack(">i", len(payload)) + payload


def _frames(reply):
    while len(reply) >= 4 and 0 <= (length := struct.unpack(">i", reply[:4])[0]) <= len(reply) - 4:
        yield reply[4 : 4 + length]
        reply = reply[4 + length :]


def _answers_a_call(reply):
    """A stranger is sent a challenge at most. Even a failure shows that the call reached what serves it."""
    return re.match(rb"(?s)[0-9a-f]{32}.", reply) or reply[4:8] == _CALL_ID


def _is_http_success(reply):
    return re.match(rb"HTTP/1\.. [23]", reply)


def _utf(text):
    return struct.pack(">H", len(text)) + text


_ZOOKEEPER_SESSION = _framed(struct.pack(">iqiq", 0, 0, 10_000, 0) + _framed(bytes(16)) + b"\0")
_ZOOKEEPER_LIST_ROOT = _framed(struct.pack(">ii", 7, 8) + _framed(b"/") + b"\0")
# From a made-up server with a high id, which is looking for a leader. A voter that takes it answers with its vote.
_ELECTION = (
    struct.pack(">qq", -65536, 2**62)
    + _framed(b"127.0.0.1:1")
    + _framed(struct.pack(">iqqqqii", 0, 2**62, 0, 1, 0, 2, 0))
)
_FOLLOWER_INFO = struct.pack(">iq", 11, 0) + _framed(struct.pack(">qiq", 2**62, 0x10000, 0)) + struct.pack(">i", -1)
_BOOKIE_READ = _framed(struct.pack(">BBHqq", 2, 2, 0, 1, 0))
_BOOKIE_INFO = _framed(bytes.fromhex("0a06 0803 1008 1801 c206 02 0803"))
_CALL_ID = b"call"
_GUESSED_LOGIN = b"coref/5 " + b"0" * (32 + 64)
_METHODS = {"PING": 0, "READ": 1, "STATUS": 4, "VIEW": 30, "RUN": 31, "MAIL": 36, "HEARTBEAT": 40, "RECALL": 43}
_JAVA_OBJECT = bytes.fromhex("aced0005") + b"t" + _utf(b"hello")

PEER_CALLS = [
    Attempt(f"a call of {method} {how}", [login + _framed(_CALL_ID + bytes([code]) + _JAVA_OBJECT)], _answers_a_call)
    for method, code in _METHODS.items()
    for how, login in {"without a login": b"", "after a guessed login": _GUESSED_LOGIN}.items()
]

ATTEMPTS = [
    Attempt("HTTP", [b"GET / HTTP/1.0\r\n\r\n"], _is_http_success),
    *(
        Attempt(
            f"ZooKeeper's {word}",
            [word.encode()],
            lambda reply: re.search(rb"Zookeeper version|SessionTracker|dataDir=|Environment:|zk_", reply),
        )
        for word in ("srvr", "stat", "dump", "conf", "envi", "mntr")
    ),
    Attempt(
        "a ZooKeeper listing",
        [_ZOOKEEPER_SESSION, _ZOOKEEPER_LIST_ROOT],
        lambda reply: any(frame[:4] == struct.pack(">i", 7) and frame[12:16] == bytes(4) for frame in _frames(reply)),
    ),
    Attempt("a ZooKeeper vote", [_ELECTION], lambda reply: b"server." in reply),
    Attempt("a ZooKeeper follower", [_FOLLOWER_INFO], lambda reply: reply[:4] == struct.pack(">i", 17)),
    Attempt(
        "a BookKeeper read",
        [_BOOKIE_READ],
        lambda reply: any(
            frame[1:2] == b"\2" and frame[4:8] in [struct.pack(">i", found) for found in (0, 1, 2)]
            for frame in _frames(reply)
        ),
    ),
    Attempt("BookKeeper's disk figures", [_BOOKIE_INFO], lambda reply: bytes.fromhex("0803 1008 1801 1000") in reply),
    *PEER_CALLS,
]


def speaks_tls(host, port):
    """Whether it completes a handshake with a peer that has no certificate."""
    with contextlib.suppress(OSError), connect(host, port, tls=True):
        return True
    return False


def connect(host, port, tls):
    connection = socket.create_connection((host, port), timeout=2)
    if not tls:
        return connection
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    return context.wrap_socket(connection)


def reply_to(attempt, host, port, tls):
    reply = b""
    with contextlib.suppress(OSError), connect(host, port, tls) as connection:
        for message in attempt.messages:
            connection.sendall(message)
            reply += connection.recv(65536)
        connection.settimeout(0.3)
        while len(reply) < 1 << 20 and (more := connection.recv(65536)):
            reply += more
    return reply
