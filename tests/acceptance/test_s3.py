"""Commands that read from S3 and write to it, with a real server."""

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
from pyarrow import fs
from running import Service, coref

pytestmark = pytest.mark.skipif(
    not WEED.exists(), reason="tests/acceptance/install needs micromamba to install SeaweedFS"
)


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
    wrong_key = {"COREF_TOKEN": service.token, "AWS_SECRET_ACCESS_KEY": "wrong"}
    refused = coref("ingest", "s3://filings/", "--url", service.url, expect=1, **wrong_key)
    assert "signature" in refused.stderr


def test_each_command_writes_its_result_to_s3(store, service: Service, client: Client, tmp_path: Path):
    coref("generate", "--mentions", 300, "--out", "s3://filings/made")
    report = ("--report", "s3://filings/out/report.json")
    coref("resolve", "s3://filings/made/base.ndjson", "--out", "s3://filings/out/entities.parquet", *report)
    (tmp_path / "list.ndjson").write_text(person("listed"))
    service.run("match", tmp_path / "list.ndjson", "--out", "s3://filings/out/hits.ndjson")
    epoch = client.snapshot().epoch
    service.run("export", "--epoch", epoch, "--out", "s3://filings/out/backup")
    service.run("export", "--epoch", epoch, "--from", 0, "--out", "s3://filings/out/changes.parquet/")

    for file in store.get_file_info(fs.FileSelector("filings/out", recursive=True)):
        if file.is_file:
            (tmp_path / file.path).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / file.path).write_bytes(store.open_input_stream(file.path).read())
    out = tmp_path / "filings/out"
    coref("verify", out / "backup")
    assert pq.read_table(out / "changes.parquet").num_rows == client.snapshot(epoch).mentions
    made = store.open_input_stream("filings/made/base.ndjson").read()
    assert pq.read_table(out / "entities.parquet").num_rows == made.count(b"\n")
    assert "listed" in (out / "hits.ndjson").read_text() and "score" in (out / "report.json").read_text()
    assert "new prefix" in service.run("export", "--out", "s3://filings/out/backup", expect=2).stderr
    assert "s3://nowhere/" in service.run("export", "--out", "s3://nowhere/all.parquet", expect=1).stderr
    same = "s3://filings/made/base.ndjson"
    assert "also an input" in coref("resolve", same, "--out", same, expect=2).stderr


def test_a_large_result_is_uploaded_in_parts(store, tmp_path: Path):
    for out in "s3://filings/large-result", tmp_path:
        coref("generate", "--mentions", 80_000, "--out", out)
    expected = (tmp_path / "base.ndjson").read_bytes()
    assert len(expected) > 16 << 20
    assert store.open_input_stream("filings/large-result/base.ndjson").read() == expected


def test_the_bundled_spark_reads_and_writes_s3(store, tmp_path: Path):
    coref("generate", "--mentions", 300, "--out", tmp_path)
    put(store, "spark/in/base.ndjson", (tmp_path / "base.ndjson").read_bytes())
    coref("resolve", tmp_path / "base.ndjson", "--shards", 2, "--out", tmp_path / "out.tsv")

    job = ("resolve", "s3a://filings/spark/in/", "--shards", 2, "--spark", "local[2]")
    coref(*job, "--out", "s3://filings/spark/out.tsv", SPARK_HOME="", JAVA_TOOL_OPTIONS="-XX:TieredStopAtLevel=1")

    written = store.open_input_stream("filings/spark/out.tsv").read()
    assert sorted(written.splitlines()) == sorted((tmp_path / "out.tsv").read_bytes().splitlines())


def test_the_region_may_be_in_either_variable_of_aws(store, tmp_path: Path, monkeypatch: pytest.MonkeyPatch):
    put(store, "region.ndjson", person("s3-region"))
    resolve = ["resolve", "s3://filings/region.ndjson", "--out", tmp_path / "out.tsv"]
    unset = {"AWS_REGION": "", "AWS_CONFIG_FILE": os.devnull, "AWS_EC2_METADATA_DISABLED": "true"}
    coref(*resolve, **unset, AWS_DEFAULT_REGION="us-east-1")
    assert "set AWS_REGION" in coref(*resolve, **unset, AWS_DEFAULT_REGION="", expect=1).stderr
