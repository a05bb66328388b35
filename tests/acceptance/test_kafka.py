"""`coref ingest kafka://...`, from a real broker."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import duckdb
import pytest
from broker import Broker
from confluent_kafka import Producer, TopicPartition
from coref import Client
from feeding import entries, ids_of, person
from object_store import object_store
from running import ENVIRONMENT, LAUNCHER, Service, coref, eventually, free_port, is_listening, started
from test_warehouse import MERGE, post

STREAM_MENTIONS = int(os.environ.get("COREF_STREAM_MENTIONS", 8000))


@pytest.fixture(scope="module")
def broker(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Broker]:
    running = Broker(tmp_path_factory.mktemp("kafka"))
    try:
        running.start()
        yield running
    finally:
        running.kill()


def test_a_bad_record_stops_the_feed_unless_it_is_kept(
    broker: Broker, service: Service, client: Client, tmp_path: Path
):
    ingest = ["ingest", broker.create("mixed"), "--group", "mixed", "--source", "mixed", "--wait"]
    filing = json.dumps({"doc": "f", "mentions": [{"type": "person", "name": "Ann Quill"}]})
    for value, compression in (person("a"), "zstd"), ("{" * 500, "lz4"), (None, "none"), (filing, "snappy"):
        broker.produce("mixed", [value and value + " " * 500], compression)
    undone = Producer(broker.settings | {"transactional.id": "undone"})
    undone.init_transactions()
    undone.begin_transaction()
    undone.produce("mixed", person("aborted"))
    undone.flush()
    undone.abort_transaction()

    assert "mixed/0:1: broken JSON" in service.run(*ingest, expect=2).stderr
    assert broker.committed("mixed") <= 1
    service.run(*ingest, "--rejects", tmp_path / "bad")

    assert ids_of(client, "mixed") == ["mixed:a", "mixed:f#1"]
    assert [entry["line"] for entry in entries(tmp_path / "bad")] == [1]

    broker.produce("mixed", [person("expired"), person("after")])
    for deletion in broker.admin.delete_records([TopicPartition("mixed", 0, 7)]).values():
        deletion.result()
    assert "no longer has the records" in service.run(*ingest, expect=1).stderr


def test_a_group_without_offsets_passes_deleted_records_only_on_request(
    broker: Broker, service: Service, client: Client
):
    ingest = ["ingest", broker.create("trimmed"), "--group", "trimmed", "--source", "trimmed", "--wait"]
    broker.produce("trimmed", [person("deleted")])
    for deletion in broker.admin.delete_records([TopicPartition("trimmed", 0, 1)]).values():
        deletion.result()
    assert "the records 0 to 0 are deleted" in service.run(*ingest, expect=1).stderr

    service.run(*ingest, "--from-oldest")
    broker.produce("trimmed", [person("kept")])
    service.run(*ingest)
    assert ids_of(client, "trimmed") == ["trimmed:kept"]


def test_the_newer_protocol_of_groups_works(broker: Broker, service: Service, client: Client, tmp_path: Path):
    ingest = ["ingest", broker.create("newer", 2), "--group", "newer", "--source", "newer", "--wait"]
    broker.produce("newer", [person("a")])
    (tmp_path / "properties").write_text("group.protocol=consumer")
    service.run(*ingest, "--kafka-properties", tmp_path / "properties")
    assert ids_of(client, "newer") == ["newer:a"]


def test_tls_and_sasl_are_set_in_a_file(broker: Broker, service: Service, client: Client, tmp_path: Path):
    broker.create("secure")
    broker.produce("secure", [json.dumps(json.loads(person("secure-1")), indent=2)])
    address, file = f"kafka://127.0.0.1:{broker.secure_port}/secure", tmp_path / "client.properties"
    options = ["--kafka-properties", file, "--wait"]

    file.write_text(broker.client_properties("wrong"))
    assert "Authentication failed" in service.run("ingest", address, *options, expect=1).stderr
    file.write_text(broker.client_properties("right"))
    assert "no such topic" in service.run("ingest", address + "-typo", *options, expect=2).stderr
    service.run("ingest", address, *options)

    assert ids_of(client, "secure") == ["secure-1"]


def test_nothing_is_lost_or_doubled_when_the_service_the_consumer_and_the_broker_are_killed(
    broker: Broker, tmp_path: Path
):
    coref("generate", "--mentions", STREAM_MENTIONS, "--out", tmp_path / "corpus")
    records = (tmp_path / "corpus/base.ndjson").read_text().splitlines()
    bad = [f"bad {i}" for i in range(0, len(records), 100)]
    records[::100] = bad
    quarter = len(records) // 4
    port, token = free_port(), os.urandom(16).hex()
    service = Service(f"http://127.0.0.1:{port}", token)
    ingest = ["ingest", broker.create("stream", 3), "--group", "stream", "--rejects", tmp_path / "bad"]

    with ExitStack() as processes:

        def start(*arguments: object) -> subprocess.Popen:
            environment = ENVIRONMENT | {"COREF_URL": service.url, "COREF_TOKEN": token}
            process = processes.enter_context(subprocess.Popen([LAUNCHER, *map(str, arguments)], env=environment))
            processes.callback(process.kill)
            return process

        def serve() -> subprocess.Popen:
            process = start("serve", "--dir", tmp_path / "data", "--port", port, "--idle-search", "off")
            eventually(lambda: is_listening(process, port))
            return process

        server, consumer = serve(), start(*ingest)
        broker.produce("stream", records[:quarter])
        eventually(lambda: broker.committed("stream") > 0)
        server.kill()
        server.wait()
        broker.produce("stream", records[quarter : 2 * quarter])
        time.sleep(6)  # Kafka's client would have committed by itself after five seconds.
        assert broker.committed("stream") <= quarter
        consumer.kill()

        server, consumer = serve(), start(*ingest)
        eventually(lambda: broker.committed("stream") > quarter)
        broker.produce("stream", records[2 * quarter : 3 * quarter])
        broker.kill()
        broker.start()
        broker.produce("stream", records[3 * quarter :])
        eventually(lambda: broker.committed("stream") == len(records))
        consumer.kill()
        assert sorted(entry["text"] for entry in entries(tmp_path / "bad")) == sorted(bad)

        client = Client(service.url, token)
        expected = sorted(json.loads(record)["id"] for record in records if record.startswith("{"))
        client.ingest([json.loads(records[1])], wait=True)
        assert ids_of(client, "") == expected


@pytest.mark.skipif("not config.getoption('--nodes')", reason="it takes minutes; pass --nodes 4")
def test_a_warehouse_follows_a_cluster_that_is_fed_from_s3_and_kafka_while_all_are_killed(
    request: pytest.FixtureRequest, broker: Broker, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
):
    monkeypatch.chdir(tmp_path)
    stored = STREAM_MENTIONS // 10
    coref("generate", "--mentions", STREAM_MENTIONS + stored, "--days", 1, "--out", "corpus")
    lines = Path("corpus/base.ndjson").read_text().splitlines()
    base, records = lines[:stored], lines[stored:]
    records[::100] = bad = [f"bad {i}" for i in range(0, len(records), 100)]
    old = [json.loads(line) for line in base[:60]]
    records += [json.dumps(mention | {"revision": 1, "attrs": {}}) for mention in old[10:]]
    quarters = [records[len(records) * i // 4 : len(records) * (i + 1) // 4] for i in range(4)]
    port = ("--port", os.environ["PORT"]) if "PORT" in os.environ else ()

    with ExitStack() as running:
        token = running.enter_context(started(tmp_path / "data", request.config.getoption("--nodes"), 30, port)).token
        nodes = json.loads(Path("data/cluster.json").read_text())["nodes"]
        service = Service(",".join(node["url"] for node in nodes), token)
        client = Client(service.url, token, retry_for=300)
        warehouse = duckdb.connect()

        def consume() -> subprocess.Popen:
            command = [LAUNCHER, "ingest", topic, "--group", "cluster", "--rejects", "bad"]
            process = subprocess.Popen(command, env=ENVIRONMENT | {"COREF_URL": service.url, "COREF_TOKEN": token})
            running.enter_context(process)
            running.callback(process.kill)
            return process

        def send(quarter: int) -> None:
            """Returns once the consumer has begun on it."""
            broker.produce("cluster", quarters[quarter])
            eventually(lambda: broker.committed("cluster") > sum(map(len, quarters[:quarter])))

        def restart(node: dict) -> None:
            subprocess.run(["setsid", "--fork", *node["command"]], env=ENVIRONMENT, check=True)

        def follow(options: list[str]) -> list[str]:
            said = service.run("export", *options, "--out", "changes").stderr
            print(options, warehouse.sql("SELECT kind, count(*) FROM 'changes/*.parquet' GROUP BY ALL").fetchall())
            warehouse.sql(MERGE)
            next(Path("changes").iterdir()).unlink()
            return said.split(": ")[-1].split()

        Path("s3").mkdir()
        with object_store(tmp_path / "s3") as store:
            with store.open_output_stream("filings/base/all.ndjson") as out:
                out.write("\n".join(base).encode())
            service.run("ingest", "s3://filings/base/", "--base", "--wait")
        options = service.run("export", "--out", "first.parquet").stderr.split(": ")[-1].split()
        warehouse.sql("CREATE TABLE mentions AS FROM 'first.parquet'")

        topic = broker.create("cluster", 3)
        consumer = consume()
        send(0)
        os.killpg(nodes[0]["pid"], signal.SIGKILL)
        consumer.kill()
        consumer = consume()
        options = follow(options)
        restart(nodes[0])
        send(1)
        broker.kill()
        broker.start()
        for mention in old[:10]:
            client.erase(mention["id"])
        client.decide("same", *[mention["id"] for mention in old[10:] if mention["type"] == "person"][:2])
        service.run("cluster", "split")
        send(2)
        os.killpg(nodes[1]["pid"], signal.SIGKILL)
        restart(nodes[1])
        options = follow(options)
        send(3)
        post(Service(nodes[2]["url"], token), "/v1/refit")
        eventually(lambda: broker.committed("cluster") == len(records))
        consumer.kill()
        client.ingest([json.loads(base[-1])], wait=True)
        options = follow(options)

        assert sorted(entry["text"] for entry in entries(Path("bad"))) == sorted(bad)
        expected = {json.loads(line)["id"] for line in base + records if line.startswith("{")}
        assignment = sorted(client.assignments(int(options[1])))
        assert [id for id, _ in assignment] == sorted(expected - {mention["id"] for mention in old[:10]})
        service.run("export", "--epoch", options[1], "--out", "last.parquet")
        assert sorted(warehouse.sql("SELECT id, entity FROM mentions").fetchall()) == assignment
        assert warehouse.sql("FROM mentions EXCEPT FROM 'last.parquet'").fetchall() == []


def test_a_topic_that_is_created_again_fails_every_run_until_it_is_accepted(
    broker: Broker, service: Service, client: Client
):
    ingest = ["ingest", broker.create("again"), "--group", "again", "--source", "again", "--wait"]
    service.run(*ingest)
    broker.produce("again", [person("unread")])
    broker.admin.delete_topics(["again"])["again"].result()
    broker.create("again")
    broker.produce("again", [person("new")])
    for _ in range(2):
        assert "created again" in service.run(*ingest, expect=1).stderr

    service.run(*ingest, "--from-oldest")
    service.run(*ingest)
    assert ids_of(client, "again") == ["again:new"]


def test_a_conflict_fails_every_wait_until_it_is_corrected(broker: Broker, service: Service, tmp_path: Path):
    ingest = ["ingest", broker.create("tied"), "--group", "tied", "--source", "tied", "--wait"]
    ann = {"id": "a", "type": "person", "name": "Ann Quill"}
    broker.produce("tied", [json.dumps(ann), "bad", json.dumps(ann | {"name": "Anne Quill"})])
    assert "tied:a" in service.run(*ingest, "--rejects", tmp_path / "bad", expect=1).stderr
    assert "tied:a" in service.run(*ingest, expect=1).stderr
    assert broker.committed("tied") == 3

    broker.produce("tied", [json.dumps(ann | {"revision": 1})])
    service.run(*ingest, "--rejects", tmp_path / "bad")
    assert len(entries(tmp_path / "bad")) == 1
    assert service.run(*ingest).stdout.startswith("0 mentions")


def test_a_conflict_is_accepted_on_an_idle_topic(broker: Broker, service: Service):
    ingest = ["ingest", broker.create("idle"), "--group", "idle", "--source", "idle"]
    ann = {"id": "a", "type": "person", "name": "Ann Quill"}
    broker.produce("idle", [json.dumps(ann), json.dumps(ann | {"name": "Lucan Trevarrow"})])
    service.run(*ingest, "--wait", expect=1)
    service.run(*ingest, "--until-end")
    assert service.run(*ingest, "--wait").stdout.startswith("0 mentions")


def test_a_stranger_behind_a_higher_revision_is_reported_once(broker: Broker, service: Service):
    ingest = ["ingest", broker.create("revised"), "--group", "revised", "--source", "revised", "--wait"]
    ann = {"id": "a", "type": "person", "name": "Ann Quill"}
    broker.produce(
        "revised", [json.dumps(ann | change) for change in ({}, {"name": "Lucan Trevarrow"}, {"revision": 1})]
    )
    assert "revised:a" in service.run(*ingest, expect=1).stderr
    service.run(*ingest)


def test_a_service_that_is_down_hides_no_bad_address_from_a_wait():
    options = ["--wait", "--url", f"http://127.0.0.1:{free_port()}"]
    assert "kafka://HOST" in coref("ingest", "kafka://no-topic", *options, expect=2, COREF_TOKEN="any").stderr


def test_a_long_timeout_for_requests_is_taken_and_a_missing_login_class_is_explained(
    broker: Broker, service: Service, tmp_path: Path
):
    settings = tmp_path / "kafka.properties"
    ingest = ["ingest", broker.create("settings"), "--until-end", "--kafka-properties", settings, "--retry-for", 30]
    settings.write_text("request.timeout.ms=305000\n")
    service.run(*ingest)
    settings.write_text("security.protocol=SASL_PLAINTEXT\nsasl.mechanism=PLAIN\nsasl.jaas.config=a.Login required;\n")
    assert "COREF_CLASSPATH" in service.run(*ingest, expect=2).stderr
