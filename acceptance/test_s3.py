"""`coref ingest s3://...`, from a real server."""

import gzip
import http.client
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from coref import Client
from feeding import entries, ids_of, person
from object_store import WEED, object_store
from running import Service, coref

pytestmark = pytest.mark.skipif(not WEED.exists(), reason="acceptance/install needs micromamba to install SeaweedFS")


@pytest.fixture(scope="module")
def store(tmp_path_factory: pytest.TempPathFactory):
    with object_store(tmp_path_factory.mktemp("s3")) as running:
        yield running


def put(store, key: str, content: str | bytes) -> None:
    with store.open_output_stream(f"filings/{key}", compression=None) as out:
        out.write(content.encode() if isinstance(content, str) else content)


@contextmanager
def breaking_proxy(after_break: Callable[[], None]) -> Iterator[str]:
    """Passes requests on to the store, and cuts each answer off after 50,000 bytes."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if self.headers.get("Range", "bytes=0-") != "bytes=0-":
                after_break()
            with closing(http.client.HTTPConnection(os.environ["AWS_ENDPOINT_URL_S3"].removeprefix("http://"))) as real:
                real.request("GET", self.path, headers=dict(self.headers))
                answer = real.getresponse()
                body = answer.read()
            with suppress(ConnectionError):
                self.send_response(answer.status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body[:50_000])

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def test_clients_divide_a_prefix_with_every_kind_of_file(store, service: Service, client: Client, tmp_path: Path):
    put(store, "day/a b+é.ndjson", person("s3-a") + "\nbad\n")
    put(store, "day/b.ndjson.gz", b"".join(gzip.compress(f"{person(id)}\n".encode()) for id in ("s3-b", "s3-c")))
    put(store, "day/d.csv", "id,type,name\ns3-d,person,Ann Lee\n")
    put(store, "day/_SUCCESS", "no mention")
    put(store, "day-after/x.ndjson", person("s3-x"))
    table = pa.table({"id": ["s3-e"], "type": ["person"], "name": ["Bo Day"]})
    pq.write_table(table, "filings/day/city=Leeds/e.parquet", filesystem=store)

    for part in 0, 1:
        service.run("ingest", "s3://filings/day", "--part", part, "--parts", 2, "--rejects", tmp_path / "bad", "--wait")

    assert ids_of(client, "s3-") == ["s3-a", "s3-b", "s3-c", "s3-d", "s3-e"]
    assert client.mention("s3-e").mention.attrs == {"city": "Leeds"}
    assert [(e["rejected_from"], e["line"]) for e in entries(tmp_path / "bad")] == [
        ("s3://filings/day/a b+é.ndjson", 2)
    ]


def test_a_broken_download_goes_on_unless_the_object_was_replaced(store, service: Service, client: Client):
    ids = [f"resumed-{i:04}" for i in range(500)]
    content = "\n".join(person(id, _note="x" * 300) for id in ids)
    put(store, "long.ndjson", content)
    ingest = ["ingest", "s3://filings/long.ndjson", "--url", service.url, "--wait"]

    with breaking_proxy(lambda: None) as proxy:
        coref(*ingest, COREF_TOKEN=service.token, AWS_ENDPOINT_URL_S3=proxy)
    assert ids_of(client, "resumed") == ids

    with breaking_proxy(lambda: put(store, "long.ndjson", content.replace("x", "y"))) as proxy:
        assert "has changed" in coref(*ingest, expect=1, COREF_TOKEN=service.token, AWS_ENDPOINT_URL_S3=proxy).stderr


def test_what_cannot_be_read_is_named(store, service: Service):
    put(store, "delta/_delta_log/0.json", "{}")
    put(store, "delta/day=1/a.ndjson", person("deleted"))

    assert "a Delta table" in service.run("ingest", "s3://filings/delta/day=1/", expect=2).stderr
    assert "s3://filings/typo: no such object" in service.run("ingest", "s3://filings/typo", expect=2).stderr
    refused = coref("ingest", "s3://filings/", "--url", service.url, expect=1, AWS_SECRET_ACCESS_KEY="wrong")
    assert "signature" in refused.stderr
