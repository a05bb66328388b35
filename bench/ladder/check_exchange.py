"""How the machines of a `check` hand each other files: over HTTP, each part with about 2√N others."""

import functools
import http.client
import http.server
import math
import shutil
import tarfile
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any

WAIT_SECONDS = 5  # For a file that is not there yet. Polling would take the cores from those who make it.
TIMEOUT_SECONDS = 20
NETWORK_ERRORS = (OSError, http.client.HTTPException)


class Server(http.server.ThreadingHTTPServer):
    """Answers whoever knows the name of the folder `offered`, which is derived from the secret."""

    request_queue_size = 1024

    def __init__(self, host: str, port: int, offered: Path, answer_post: Callable[[bytes], bytes]) -> None:
        super().__init__((host, port), Handler)
        self.offered, self.answer_post = offered, answer_post
        self.has_offered = threading.Condition()

    def handle_error(self, request: Any, client_address: Any) -> None:
        """Whoever has asked will ask again."""


class Handler(http.server.BaseHTTPRequestHandler):
    server: Server

    def do_GET(self) -> None:
        folder, _, name = self.path[1:].partition("/")
        file = self.server.offered / Path(name).name
        with self.server.has_offered:
            found = folder == self.server.offered.name and self.server.has_offered.wait_for(file.is_file, WAIT_SECONDS)
        if not found:
            return self.send_error(404)
        self.begin(file.stat().st_size)
        with file.open("rb") as content:
            self.connection.sendfile(content)

    def do_POST(self) -> None:
        if self.path[1:] != self.server.offered.name:
            return self.send_error(404)
        answer = self.server.answer_post(self.rfile.read(int(self.headers["Content-Length"])))
        self.begin(len(answer))
        self.wfile.write(answer)

    def begin(self, length: int) -> None:
        self.send_response(200)
        self.send_header("Content-Length", str(length))
        self.end_headers()

    def log_message(self, format: str, *arguments: Any) -> None:
        pass


class Exchange:
    """One part's end of it. What it offers stays on offer, so that another part can be done again."""

    def __init__(self, server: Server, work: Path, part: int, parts: int, urls_of: Callable[[int], list[str]]) -> None:
        self.server, self.work, self.part, self.parts, self.urls_of = server, work, part, parts, urls_of
        self.columns = math.ceil(math.sqrt(parts))
        self.unpacking = threading.Lock()
        self.awaited: list[int] = []

    def relay(self, part: int, column: int) -> int:
        """Who passes a part's files on to a column. A short last row borrows from the row above."""
        relay = part - part % self.columns + column
        return relay if relay < self.parts else relay - self.columns

    def run(self, kind: str) -> None:
        """Moves KIND/share-J of every part to part J: along the row, and then down the column."""
        out, passing = self.work / kind, self.work / f"{kind}-passing"
        parts, own = range(self.parts), self.part % self.columns
        for column in range(self.columns):
            files = [file for share in parts[column :: self.columns] for file in (out / f"share-{share}").iterdir()]
            self.offer(f"{kind}-column-{column}", files, out)
        self.fetch_all([part for part in parts if self.relay(part, own) == self.part], f"{kind}-column-{own}", passing)
        for share in parts[own :: self.columns]:
            self.offer(f"{kind}-share-{share}", list((passing / f"share-{share}").iterdir()), passing)
        self.fetch_all({self.relay(part, own) for part in parts}, f"{kind}-share-{self.part}", self.work)

    def offer(self, name: str, files: list[Path], base: Path) -> None:
        """Moves files into an archive, by their paths below base."""
        partial = self.work / f"{name}.partial"
        with tarfile.TarFile(partial, "w", format=tarfile.GNU_FORMAT, copybufsize=1 << 20) as tar:
            for file in files:
                tar.add(file, file.relative_to(base))
                file.unlink()
        with self.server.has_offered:
            partial.rename(self.server.offered / f"{self.part}-{name}")
            self.server.has_offered.notify_all()

    def fetch_all(self, parts: Iterable[int], name: str, folder: Path) -> None:
        """Many at once, so that a slow machine does not hold up the files of the others."""
        in_turn = sorted(parts, key=lambda part: (part - self.part) % self.parts)
        self.awaited += in_turn
        with ThreadPool(len(in_turn)) as pool:
            pool.map(functools.partial(self.fetch, name=name, folder=folder), in_turn, 1)

    def fetch(self, part: int, name: str, folder: Path) -> None:
        with tempfile.TemporaryFile(dir=self.work) as file:
            while not any(download(f"{url}/{part}-{name}", file) for url in self.urls_of(part)):
                time.sleep(0.5)
            file.seek(0)
            with tarfile.TarFile(fileobj=file, copybufsize=1 << 20) as tar, self.unpacking:
                tar.extractall(folder, filter="data")
        self.awaited.remove(part)


def download(url: str, file: Any) -> bool:
    """Returns whether the file now holds the whole answer."""
    try:
        answer = urllib.request.urlopen(url, timeout=TIMEOUT_SECONDS)
    except NETWORK_ERRORS:
        return False
    file.seek(0)
    file.truncate()
    with answer:
        try:
            shutil.copyfileobj(answer, file, 1 << 20)
        except (ConnectionError, TimeoutError, http.client.HTTPException):
            return False
        return not answer.length
