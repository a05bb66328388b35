"""The record of a run: events on one monotonic clock, and the streams that were received."""

import gzip
import hashlib
import json
import time
from pathlib import Path
from typing import NamedTuple


class Version(NamedTuple):
    """One body of a mention. The digest does not depend on its JSON's layout, or on null fields and empty attrs."""

    id: str
    revision: int
    type: str
    digest: str

    @staticmethod
    def of(mention):
        fields = {key: value for key, value in mention.items() if value not in (None, {})}
        fields.setdefault("revision", 0)
        digest = hashlib.sha256(json.dumps(fields, sort_keys=True).encode()).hexdigest()[:12]
        return Version(fields.get("id"), fields["revision"], fields.get("type"), digest)


def asks_for_ticket(exchange):
    """Whether a decision or a revocation was refused only because it could be a late try."""
    return exchange["status"] == 409 and "ticket" in exchange["body"]


class Record:
    """A folder with record.ndjson and streams/. Any thread may add to it."""

    def __init__(self, folder):
        self.folder = Path(folder)
        self._origin = time.monotonic()
        self._file = open(self.folder / "record.ndjson", "ab", buffering=0)

    def now(self):
        return time.monotonic() - self._origin

    def add(self, event, **fields):
        entry = {"event": event, **fields}
        # One write to a file in append mode needs no lock, for which busy clients would queue.
        self._file.write(json.dumps(entry).encode() + b"\n")
        return entry

    def probe(self, promise, held, detail):
        """Notes something that can only be judged on the spot, such as an open port."""
        self.add("probe", promise=promise, held=bool(held), detail=detail, end=self.now())
        return held

    def keep_stream(self, data):
        name = f"streams/{hashlib.sha256(data).hexdigest()[:16]}.gz"
        (self.folder / "streams").mkdir(exist_ok=True)
        (self.folder / name).write_bytes(gzip.compress(data, compresslevel=1))
        return name

    def stream(self, name):
        return gzip.decompress((self.folder / name).read_bytes())

    def events(self):
        with open(self.folder / "record.ndjson") as file:
            return [json.loads(line) for line in file if line.endswith("\n")]
