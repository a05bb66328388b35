"""Runs `coref`, and services made with it."""

import http.client
import json
import os
import secrets
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

ROOT = Path(__file__).parents[2]
LAUNCHER = ROOT / "coref"

# How long a browser waits for what a test expects.
TIMEOUT_MILLIS = int(os.environ.get("COREF_PATIENCE_SECONDS", 120)) * 1000

# Short runs on what may be two cores are faster without the optimising compiler. The small heap is for
# the fuzzer: a request that takes unbounded memory ends the service.
ENVIRONMENT = os.environ | {"COREF_JAVA_OPTS": "-XX:TieredStopAtLevel=1 -Xmx512m -XX:+ExitOnOutOfMemoryError"}


def coref(*arguments: object, expect: int = 0, **environment: str) -> subprocess.CompletedProcess[str]:
    command = [str(part) for part in (LAUNCHER, *arguments)]
    done = subprocess.run(command, env=ENVIRONMENT | environment, capture_output=True, text=True, timeout=900)
    assert done.returncode == expect, done.stderr
    return done


@dataclass(frozen=True)
class Service:
    url: str
    token: str

    def run(self, *arguments: object, expect: int = 0) -> subprocess.CompletedProcess[str]:
        return coref(*arguments, expect=expect, COREF_URL=self.url, COREF_TOKEN=self.token)

    def status_of(self, path: str) -> int:
        with closing(http.client.HTTPConnection(urlsplit(self.url).netloc)) as connection:
            connection.request("GET", path, headers={"Authorization": f"Bearer {self.token}"})
            return connection.getresponse().status


def eventually(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 300
    while not condition():
        assert time.monotonic() < deadline, "it did not come about in five minutes"
        time.sleep(0.1)


@contextmanager
def started(
    folder: Path, nodes: int = 0, retention: int = 86400, options: tuple[object, ...] = ()
) -> Iterator[Service]:
    """`coref serve`, or a cluster of so many nodes, with these further options."""
    if nodes:
        try:
            settings = ("--set", f"retention-seconds={retention}", *options)
            coref("cluster", "up", "--nodes", nodes, "--dir", folder, *settings)
            cluster = json.loads((folder / "cluster.json").read_text())
            yield Service(cluster["nodes"][0]["url"], cluster["token"])
        finally:
            coref("cluster", "down", "--dir", folder)
        return
    token = secrets.token_hex(16)
    command = [str(LAUNCHER), "serve", "--dir", str(folder), "--port", "0", "--retention", str(retention)]
    with subprocess.Popen(
        command, env=ENVIRONMENT | {"COREF_TOKEN": token}, stdout=subprocess.PIPE, text=True
    ) as serve:
        try:
            assert serve.stdout
            yield Service(serve.stdout.readline().split()[-1], token)
        finally:
            serve.kill()


@contextmanager
def unreachable_url() -> Iterator[str]:
    """A port that is ours, and on which nothing listens."""
    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{held.getsockname()[1]}"


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def is_listening(process: subprocess.Popen[bytes], port: int) -> bool:
    assert process.poll() is None, f"{process.args!r} has ended"
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def daemon(port: int, *command: object) -> Iterator[None]:
    """Runs another project's server, which is to listen on this port."""
    # In a group of its own, since Apache signals its whole group when it stops.
    with subprocess.Popen([str(part) for part in command], start_new_session=True) as process:
        try:
            eventually(lambda: is_listening(process, port))
            yield
        finally:
            process.terminate()
