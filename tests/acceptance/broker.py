"""A real Kafka broker on loopback. One listener is plain, and one needs TLS and a password."""

import subprocess
from collections.abc import Iterable
from pathlib import Path

from confluent_kafka import ConsumerGroupTopicPartitions, KafkaError, Producer
from confluent_kafka.admin import AdminClient, NewTopic
from running import eventually, free_port, is_listening

JAVA = ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
JAVA += ["-cp", str(Path(__file__).parent / "kafka/target/dependency/*")]
LOGIN = "org.apache.kafka.common.security.plain.PlainLoginModule required"
STARTING = {KafkaError.COORDINATOR_LOAD_IN_PROGRESS, KafkaError.COORDINATOR_NOT_AVAILABLE, KafkaError.NOT_COORDINATOR}


class Broker:
    def __init__(self, folder: Path) -> None:
        self.port, self.secure_port, controller = free_port(), free_port(), free_port()
        self.settings = {"bootstrap.servers": f"127.0.0.1:{self.port}", "log_level": 0}
        self._keys, self._properties = folder / "keys.p12", folder / "server.properties"
        keytool = "keytool -genkeypair -keyalg EC -dname CN=broker -ext san=ip:127.0.0.1 -storepass secret -keystore"
        subprocess.run([*keytool.split(), self._keys], check=True, capture_output=True)
        listeners = f"PLAINTEXT://127.0.0.1:{self.port},SASL_SSL://127.0.0.1:{self.secure_port}"
        self._properties.write_text(f"""
            process.roles=broker,controller
            node.id=1
            controller.quorum.voters=1@127.0.0.1:{controller}
            controller.listener.names=CONTROLLER
            listeners={listeners},CONTROLLER://127.0.0.1:{controller}
            listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
            ssl.keystore.location={self._keys}
            ssl.keystore.password=secret
            sasl.enabled.mechanisms=PLAIN
            listener.name.sasl_ssl.plain.sasl.jaas.config={LOGIN} user_feed="right";
            log.dirs={folder}/log
            log.cleaner.dedupe.buffer.size=4000000
            group.initial.rebalance.delay.ms=0
            offsets.topic.replication.factor=1
            offsets.topic.num.partitions=1
            transaction.state.log.replication.factor=1
            transaction.state.log.min.isr=1
            transaction.state.log.num.partitions=1
        """)
        storage = ["kafka.tools.StorageTool", "format", "-t", "Y29yZWYtdGVzdC1rYWZrYQ", "-c", self._properties]
        subprocess.run([*JAVA, *storage], check=True)

    def start(self) -> None:
        self._process = subprocess.Popen([*JAVA, "kafka.Kafka", self._properties])
        eventually(lambda: is_listening(self._process, self.port))
        self.admin = AdminClient(self.settings)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def create(self, topic: str, partitions: int = 1) -> str:
        """Returns its address."""
        self.admin.create_topics([NewTopic(topic, partitions)])[topic].result()
        return f"kafka://127.0.0.1:{self.port}/{topic}"

    def produce(self, topic: str, values: Iterable[str | None], compression: str = "none") -> None:
        producer = Producer(self.settings | {"enable.idempotence": True, "compression.type": compression})
        for number, value in enumerate(values, start=1):
            producer.produce(topic, value, key=str(number))
            if number % 50_000 == 0:
                producer.flush()
        assert producer.flush(120) == 0

    def committed(self, group: str) -> int:
        """The sum of the group's offsets. A broker that has just started knows them only after a while."""
        answer = None

        def is_answered() -> bool:
            nonlocal answer
            answer = self.admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)])[group]
            return answer.exception() is None or answer.exception().args[0].code() not in STARTING

        eventually(is_answered)
        return sum(partition.offset for partition in answer.result().topic_partitions)

    def client_properties(self, password: str) -> str:
        return f"""
            security.protocol=SASL_SSL
            ssl.truststore.location={self._keys}
            ssl.truststore.password=secret
            sasl.mechanism=PLAIN
            sasl.jaas.config={LOGIN} username="feed" password="{password}";
        """
