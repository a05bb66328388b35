"""A real Kafka broker on loopback, for the cases about feeds.

It needs what tests/acceptance/install fetches: the broker's jars, and confluent-kafka in .venv.
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
from pathlib import Path

import harness

try:
    from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, Producer, TopicPartition
    from confluent_kafka.admin import AdminClient, NewTopic
except ImportError:
    if Path(sys.prefix).resolve() == Path(".venv").resolve() or not Path(".venv/bin/python").exists():
        sys.exit("This case needs confluent-kafka; run tests/acceptance/install.")
    os.execv(".venv/bin/python", [".venv/bin/python", *sys.argv])

JAVA = [
    "java",
    "-Xmx512m",
    "-XX:TieredStopAtLevel=1",
    "-XX:+UseSerialGC",
    "-cp",
    "tests/acceptance/kafka/target/dependency/*",
]


class Broker:
    def __init__(self, port):
        self.port = port
        self.settings = {"bootstrap.servers": f"127.0.0.1:{port}", "log_level": 0}
        self.admin = AdminClient(self.settings)

    def create(self, topic, partitions=1):
        self.admin.create_topics([NewTopic(topic, partitions)])[topic].result()
        return f"kafka://127.0.0.1:{self.port}/{topic}"

    def producer(self, **settings):
        return Producer(self.settings | {key.replace("_", "."): value for key, value in settings.items()})

    def produce(self, topic, mentions, producer=None):
        producer = self.producer(enable_idempotence=True) if producer is None else producer
        errors = []
        for mention in mentions:
            producer.produce(topic, json.dumps(mention), on_delivery=lambda error, _: error and errors.append(error))
        harness.require(producer.flush(60) == 0 and not errors, f"Kafka did not take the records: {errors[:1]}")

    def committed(self, group="coref"):
        """The sum of the group's offsets, or None while the broker cannot say."""
        answer = self.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)])[group]
        return None if answer.exception() else sum(max(0, it.offset) for it in answer.result().topic_partitions)

    def oldest(self, topic):
        consumer = Consumer(self.settings | {"group.id": "probe"})
        try:
            return consumer.get_watermark_offsets(TopicPartition(topic, 0), timeout=20)[0]
        finally:
            consumer.close()


@contextlib.contextmanager
def broker(folder, *settings):
    port, controller = harness.PORT + 10, harness.PORT + 11
    properties = folder / "kafka.properties"
    lines = [
        "process.roles=broker,controller",
        "node.id=1",
        f"controller.quorum.voters=1@127.0.0.1:{controller}",
        "controller.listener.names=CONTROLLER",
        f"listeners=PLAINTEXT://127.0.0.1:{port},CONTROLLER://127.0.0.1:{controller}",
        f"log.dirs={folder}/kafka",
        "log.cleaner.dedupe.buffer.size=4000000",
        "offsets.topic.replication.factor=1",
        "offsets.topic.num.partitions=1",
        "transaction.state.log.replication.factor=1",
        "transaction.state.log.min.isr=1",
        "transaction.state.log.num.partitions=1",
    ]
    properties.write_text("\n".join([*lines, *settings]))
    storage = ["kafka.tools.StorageTool", "format", "-t", "Y29yZWYtdGVzdC1rYWZrYQ", "-c", properties]
    formatted = subprocess.run([*JAVA, *storage], capture_output=True, text=True)
    harness.require(
        formatted.returncode == 0, f"Kafka is missing; run tests/acceptance/install: {formatted.stderr[-200:]}"
    )
    process = subprocess.Popen([*JAVA, "kafka.Kafka", properties], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    try:
        harness.require(harness.wait_for(listens, 120), "Kafka did not start")
        yield Broker(port)
    finally:
        process.kill()
        process.wait()


def people(prefix, count):
    return [
        harness.person(f"{prefix}{n}", harness.person_name(), birth_date=harness.birth_date()) for n in range(count)
    ]


def ingest(service, *arguments, check=False):
    return harness.coref("ingest", *arguments, "--url", service.urls[0], token=service.token, check=check)


@contextlib.contextmanager
def feed(service, log, *arguments):
    """A `coref ingest` that runs beside the case."""
    command = ["./coref", "ingest", *map(str, arguments), "--url", service.urls[0]]
    with open(log, "w") as output:
        process = subprocess.Popen(
            command, stdout=output, stderr=output, env=os.environ | {"COREF_TOKEN": service.token}
        )
    try:
        yield process
    finally:
        process.kill()
        process.wait()
