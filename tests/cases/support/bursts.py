"""What the cases on bursts of large answers share."""

import collections
import http.client
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from harness import chance, ndjson, require, word

WORDS = [word(3) for _ in range(3000)]


def text(characters):
    return " ".join(chance.choices(WORDS, k=characters // 7))


def load(service, mentions, at_once):
    """Sends so many mentions in each request, and waits until all have settled."""
    for start in range(0, len(mentions), at_once):
        batch = mentions[start : start + at_once]
        require(service.offer([m["id"] for m in batch], ndjson(batch)), "ingest refused the mentions")
    service.settle()


def outcome(service, token, path, body):
    """The status at node 0, "cut" if its body broke off, or "no answer". The reply is read as it comes."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(service.urls[0]).netloc, timeout=200)
    response = None
    try:
        connection.request("POST" if body else "GET", path, body, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        response.read()
        return response.status
    except (OSError, http.client.HTTPException):
        return "cut" if response else "no answer"
    finally:
        connection.close()


def burst(service, tokens, path, body=None, at_once=None):
    """One request with each token, all at once unless told otherwise. Counts their outcomes."""
    with ThreadPoolExecutor(at_once or len(tokens)) as pool:
        return collections.Counter(pool.map(lambda token: outcome(service, token, path, body), tokens))


def servers_out_of_memory(cluster):
    logs = [
        (cluster.disk(node) / "logs" / "node.log").read_text(errors="replace") for node in range(len(cluster.nodes))
    ]
    return sum(log.count("server: Terminating due to java.lang.OutOfMemoryError") for log in logs)
