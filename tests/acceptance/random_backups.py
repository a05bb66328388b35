"""A random history that is backed up to a real S3 server, whose requests and files then fail. Try others with SEED."""

import http.client
import os
import random
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest.mock import patch
from urllib.parse import urlsplit

import requests
from coref import BackupFailed, Client, CorefError, Entity, Mention
from pyarrow import fs
from running import ENVIRONMENT, Service, eventually, started

SEED = int(os.environ.get("SEED", 1))
FOLDER = "filings/backup"
TARGET = f"s3://{FOLDER}"


class Relay(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: "FaultyProxy"

    def log_message(self, *_: object) -> None:
        pass

    def relay(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault = self.server.next_fault()
        self.close_connection = fault is not None
        if fault == "request":
            return
        with closing(http.client.HTTPConnection(self.server.store)) as connection:
            connection.request(self.command, self.path, body, dict(self.headers))
            answer = connection.getresponse()
            content = answer.read()
        if fault == "answer":
            return
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content[: len(content) // 2] if fault else content)

    do_GET = do_PUT = do_POST = do_DELETE = relay


class FaultyProxy(ThreadingHTTPServer):
    """Stands before the store. It loses a request, its answer, or half of the answer's body."""

    def __init__(self, store: str) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        self.store = store
        self.faults: Iterator[str | None] = iter(())

    def next_fault(self) -> str | None:
        return next(self.faults, None)

    def handle_error(self, *_: object) -> None:
        """A service that is stopped resets its connections."""


@contextmanager
def faulty_proxy() -> Iterator[FaultyProxy]:
    with FaultyProxy(urlsplit(ENVIRONMENT["AWS_ENDPOINT_URL_S3"]).netloc) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with patch.dict(ENVIRONMENT, AWS_ENDPOINT_URL_S3=f"http://127.0.0.1:{proxy.server_port}"):
            yield proxy
        proxy.shutdown()


def get(service: Service, path: str) -> dict:
    """Empty while the service answers with an error."""
    answer = requests.get(service.url + path, headers={"Authorization": f"Bearer {service.token}"}, timeout=120)
    return answer.json() if answer.ok else {}


@dataclass(frozen=True)
class Served:
    names: dict[str, str]
    decisions: set[str]
    strictness: float

    @staticmethod
    def by(client: Client) -> "Served":
        return Served(
            {it: client.mention(it).mention.name for it, _ in client.assignments()},
            {it.id for it in client.decisions() if it.status != "revoked"},
            client.tuning().strictness,
        )

    def within(self, later: "Served") -> "Served":
        """Without what was erased or revoked by then."""
        names = {it: name for it, name in self.names.items() if it in later.names}
        return Served(names, self.decisions & later.decisions, self.strictness)


class History:
    """Changes a service at random, and notes what it serves after each change since the last purge."""

    def __init__(self, service: Service, chance: random.Random) -> None:
        self.service, self.chance = service, chance
        self.client = Client(service.url, service.token, retry_for=300)
        self.moments: dict[datetime, Served] = {}
        self.loaded = 0
        self.unused: list[str] = []  # No decision or erasure has named these, so nothing revoked is decided again.
        self.load(60)

    def changes(self) -> Iterator[None]:
        """Makes one of each kind. The purge comes early, since it ends all earlier times."""
        kinds = [self.load, self.pair, self.merge, self.set_apart, self.revoke, self.erase, self.tune, self.split]
        self.chance.shuffle(kinds)
        kinds.insert(self.chance.randrange(3), self.purge)
        for change in kinds:
            change()
            self.settle()
            self.moments[datetime.now(UTC)] = Served.by(self.client)
            time.sleep(0.01)
            yield

    def settle(self) -> None:
        eventually(
            lambda: get(self.service, "/v1/backlog?all=true").get("waiting") == 0 and self.client.snapshot().settled
        )

    def anybody(self) -> str:
        return self.unused.pop(self.chance.randrange(len(self.unused)))

    def entity_of(self, mention: str) -> Entity:
        return self.client.entity(self.client.mention(mention).entity)

    def load(self, count: int = 10) -> None:
        numbers = range(self.loaded, self.loaded + count)
        self.loaded += count
        self.unused += [f"m{n}" for n in numbers]
        self.client.ingest([Mention(f"m{n}", "person", f"Ann Lee{n % 17}") for n in numbers], wait=True)

    def pair(self) -> str:
        return self.client.decide(self.chance.choice(["same", "different"]), self.anybody(), self.anybody()).id

    def merge(self) -> str:
        mention = self.anybody()
        one = self.entity_of(mention)
        while (other := self.entity_of(self.anybody())).id == one.id:
            pass
        self.client.merge(one, other)
        self.settle()
        return mention

    def set_apart(self) -> None:
        mention = self.merge()
        self.client.set_apart(self.entity_of(mention), [mention])

    def revoke(self) -> None:
        self.pair()
        self.settle()
        self.client.revoke(self.chance.choice([it.id for it in self.client.decisions()]))

    def erase(self) -> None:
        self.client.erase(self.anybody())

    def tune(self) -> None:
        strictness = self.chance.randint(1, 5)
        self.client.tune(strictness=strictness)
        eventually(lambda: get(self.service, "/v1/tuning").get("in_force", {}).get("strictness") == strictness)

    def split(self) -> None:
        self.service.run("cluster", "split")

    def purge(self) -> None:
        self.moments.clear()
        self.erase()
        self.settle()
        self.service.run("purge", "--wait")
        eventually(lambda: get(self.service, "/v1/status").get("backup", {}).get("before_purge") == 0)


def files_in(store: fs.FileSystem) -> set[str]:
    return {it.path for it in store.get_file_info(fs.FileSelector(FOLDER, recursive=True)) if it.is_file}


@contextmanager
def spoiled(store: fs.FileSystem, file: str, chance: random.Random) -> Iterator[None]:
    """Meanwhile the file is missing, damaged or cut short."""

    def write(content: bytes) -> None:
        with store.open_output_stream(file, compression=None) as out:
            out.write(content)

    with store.open_input_stream(file, compression=None) as stream:
        intact = stream.read()
    at = chance.randrange(len(intact))
    content = chance.choice([None, intact[:at], intact[:at] + bytes([intact[at] ^ 0x55]) + intact[at + 1 :]])
    if content is None:
        store.delete_file(file)
    else:
        write(content)
    yield
    write(intact)


def check_backups(store: fs.FileSystem, folder: Path, nodes: int, files: int, times: int) -> None:
    """Spoils so many of the newest snapshot's files in turn, and restores so many earlier times."""
    print(f"seed {SEED}")
    chance = random.Random(SEED)
    with faulty_proxy() as proxy, started(folder / "old", nodes, options=("--shards", 3)) as old:
        history = History(old, chance)
        history.client.backup(TARGET)
        for _ in history.changes():
            # The SDK's own retries outlast a short run of faults.
            fault = chance.choice(["request", "answer", "body"])
            proxy.faults = iter([None] * chance.randrange(60) + [fault] * chance.choice([1, 12]))
            with suppress(BackupFailed):
                history.client.backup(TARGET)
            proxy.faults = iter(())
        history.client.backup(TARGET)
        earlier = files_in(store)
        history.load()
        history.client.backup(TARGET)
        last, assignments = Served.by(history.client), dict(history.client.assignments())
        score = history.client.snapshot().score

    needed = sorted(it for it in files_in(store) - earlier if it.split("/")[2] in ("points", "manifests", "segments"))
    with started(folder / "newest", nodes, options=("--shards", 3)) as new:
        client = Client(new.url, new.token, retry_for=300)
        for file in needed[:2] + chance.sample(needed[2:], files - 2):
            with spoiled(store, file, chance):
                try:
                    refusal = f"restored {client.restore(TARGET)}"
                except CorefError as error:
                    refusal = str(error)
            assert file.removeprefix(f"{FOLDER}/") in refusal
            assert client.snapshot().mentions == 0
        client.restore(TARGET)
        assert (Served.by(client), dict(client.assignments()), client.snapshot().score) == (last, assignments, score)

    for number, moment in enumerate(chance.sample(list(history.moments), times)):
        with started(folder / f"then{number}") as new:
            client = Client(new.url, new.token, retry_for=300)
            client.restore(TARGET, at=moment)
            eventually(lambda: (it := get(new, "/v1/tuning")) and it["in_force"] == it["wanted"])
            assert Served.by(client) == history.moments[moment].within(last)
