"""What the tests of folders, Kafka and S3 send, and how they see what has arrived."""

import json
from pathlib import Path

from coref import Client


def person(id: str, **fields: object) -> str:
    return json.dumps({"id": id, "type": "person", "name": "Imogen Thackeray", **fields})


def ids_of(client: Client, prefix: str) -> list[str]:
    return sorted(mention for mention, _ in client.assignments() if mention.startswith(prefix))


def entries(rejects: Path) -> list[dict[str, object]]:
    return [json.loads(line) for line in rejects.read_bytes().splitlines()]
