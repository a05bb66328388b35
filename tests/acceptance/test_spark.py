"""`resolve --spark` and the jar for spark-submit, on a standalone cluster as `pip install pyspark` brings it."""

import gzip
import json
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pytest
from running import ROOT, coref, eventually, unreachable_url

# The other tests run the Spark 4 that coref comes with. COREF_PYSPARK="3.5.10 4.3.0" tries more.
VERSIONS = os.environ.get("COREF_PYSPARK", "3.5.10").split()
JOB = ("--shards", 4, "--seed", 7)
SMALL_JVMS = {"SPARK_LOCAL_IP": "127.0.0.1", "JAVA_TOOL_OPTIONS": "-XX:TieredStopAtLevel=1"}


@dataclass(frozen=True)
class Spark:
    home: Path
    master: str
    folder: Path
    workers: list[int]

    def resolve(self, *arguments: object, expect: int = 0) -> str:
        command = ("resolve", *arguments, "--spark", self.master)
        return coref(*command, expect=expect, SPARK_HOME=str(self.home), **SMALL_JVMS).stderr


def installed(version: str) -> Path:
    target = Path(sys.prefix) / f"pyspark-{version}"
    if not (target / "complete").exists():
        pip = [sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--upgrade", "--target", str(target)]
        subprocess.run([*pip, f"pyspark=={version}"], check=True)
        (target / "complete").touch()
    return target / "pyspark"


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


@pytest.fixture(scope="module", params=VERSIONS)
def spark(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Spark]:
    """A master and two workers of one core each."""
    home, folder, port = installed(request.param), tmp_path_factory.mktemp("spark"), free_port()
    master = f"spark://127.0.0.1:{port}"
    with ExitStack() as running:

        def start(name: str, role: str, *arguments: object) -> int:
            command = [home / "bin/spark-class", f"org.apache.spark.deploy.{role}", "--webui-port", 0, *arguments]
            settings = {
                "SPARK_HOME": str(home),
                "SPARK_LOCAL_DIRS": str(folder / name),
                "SPARK_MASTER_OPTS": "-Dspark.master.rest.enabled=false",
            }
            log = running.enter_context((folder / f"{name}.log").open("w"))
            environment = os.environ | SMALL_JVMS | settings
            process = subprocess.Popen(map(str, command), env=environment, stderr=log, start_new_session=True)
            running.callback(process.wait)
            running.callback(os.killpg, process.pid, signal.SIGKILL)
            return process.pid

        def has_logged(name: str, text: str) -> None:
            eventually(lambda: text in (folder / f"{name}.log").read_text())

        start("master", "master.Master", "--host", "127.0.0.1", "--port", port)
        has_logged("master", "ALIVE")
        names = ["first", "second"]
        resources = ("--cores", 1, "--memory", "1g")
        workers = [start(name, "worker.Worker", *resources, "--work-dir", folder / name, master) for name in names]
        for name in names:
            has_logged(name, "Successfully registered")
        yield Spark(home, master, folder, workers)


@pytest.fixture(scope="module")
def inputs(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """One corpus as NDJSON, gzipped NDJSON, CSV and a folder of Parquet; and its answer from one process."""
    folder = tmp_path_factory.mktemp("inputs")
    coref("generate", "--mentions", 4000, "--days", 3, "--out", folder / "corpus")
    files = folder / "in"
    (files / "parts").mkdir(parents=True)
    lines = (folder / "corpus/base.ndjson").read_text().splitlines()
    conflict = json.loads(lines[0]) | {"name": "Сергей 王小明"}
    (files / "base.ndjson").write_text("\n".join([*lines, json.dumps(conflict)]))
    (files / "day1.ndjson.gz").write_bytes(gzip.compress((folder / "corpus/day1.ndjson").read_bytes()))

    def copy(day: int, name: str, options: str) -> None:
        rows = f"select id, type, name, unnest(attrs) from read_json('{folder}/corpus/day{day}.ndjson')"
        duckdb.sql(f"copy ({rows}) to '{files / name}' ({options})")

    copy(2, "day2.csv", "format csv")
    copy(3, "parts/part-0.parquet", "compression snappy")
    copy(3, "parts/part-1.parquet", "compression zstd")
    (files / "parts/_SUCCESS").write_text("not a table")
    coref("resolve", files, *JOB, "--out", folder / "expected.tsv", "--report", folder / "expected.json")
    return folder


def expected_rows(inputs: Path) -> list[tuple[str, ...]]:
    return [tuple(line.split("\t")) for line in (inputs / "expected.tsv").read_text().splitlines()]


def test_the_answer_is_that_of_one_process_although_an_executor_is_killed(
    spark: Spark, inputs: Path, tmp_path: Path
) -> None:
    outputs = ("--out", tmp_path / "out.tsv", "--report", tmp_path / "report.json")
    with ThreadPoolExecutor() as pool:
        job = pool.submit(spark.resolve, inputs / "in", *JOB, *outputs)
        # By the eighth shuffle, the executor holds mentions, entities and mail that no other has.
        while not (holders := holders_of_shuffle(spark, 7)):
            assert not job.done(), job.result()
            time.sleep(0.02)
        [executor] = subprocess.check_output(["pgrep", "-P", str(holders[0]), "java"]).split()
        os.kill(int(executor), signal.SIGKILL)
        assert "Lost executor" in job.result()
    assert (tmp_path / "out.tsv").read_bytes() == (inputs / "expected.tsv").read_bytes()
    assert (tmp_path / "report.json").read_bytes() == (inputs / "expected.json").read_bytes()
    assert len(json.loads((tmp_path / "report.json").read_text())["conflicts"]) == 1
    assert sorted(os.listdir(tmp_path)) == ["out.tsv", "report.json"]


def holders_of_shuffle(spark: Spark, shuffle: int) -> list[int]:
    """The workers whose executors have written a file of it."""
    return [
        worker
        for name, worker in zip(("first", "second"), spark.workers, strict=True)
        if any(f"shuffle_{shuffle}_" in file for _, _, files in os.walk(spark.folder / name) for file in files)
    ]


def test_the_jar_runs_under_spark_submit_and_writes_a_folder_of_parquet(
    spark: Spark, inputs: Path, tmp_path: Path
) -> None:
    jar = ROOT / "apps/batch/target/coref-spark.jar"
    command = [spark.home / "bin/spark-submit", "--master", spark.master, jar, f"file:{inputs}/in/*", *JOB]
    environment = os.environ | SMALL_JVMS | {"SPARK_HOME": str(spark.home)}
    outputs = ["--out", f"{tmp_path}/out.parquet/", "--report", f"{tmp_path}/report.json"]
    subprocess.run([*map(str, command), *outputs], env=environment, check=True)
    assert duckdb.sql(f"select id, entity from '{tmp_path}/out.parquet/*.parquet'").fetchall() == expected_rows(inputs)
    assert (tmp_path / "out.parquet/_SUCCESS").exists()


def test_without_an_installed_spark_a_local_master_runs_on_corefs_own(inputs: Path, tmp_path: Path) -> None:
    outputs = ("--out", tmp_path / "out.csv", "--report", tmp_path / "report.json")
    coref("resolve", inputs / "in", *JOB, "--spark", "local[2]", *outputs, **SMALL_JVMS)
    assert duckdb.sql(f"select id, entity from '{tmp_path}/out.csv'").fetchall() == expected_rows(inputs)


def test_executors_that_never_come_are_explained(spark: Spark, inputs: Path, tmp_path: Path) -> None:
    settings = ("--conf", "spark.executor.memory=64g", "--conf", "spark.coref.executorTimeout=2s")
    said = spark.resolve(inputs / "in", "--out", tmp_path / "out.tsv", *settings, expect=1)
    assert "gave no executor within 2 s. Check that a worker has free cores and 64g of memory" in said
    assert os.listdir(tmp_path) == []


def test_a_spark_without_a_connector_for_s3_says_what_to_add(spark: Spark, tmp_path: Path) -> None:
    with unreachable_url() as url:  # A Spark that has the connector would otherwise ask Amazon.
        settings = {"endpoint": url, "endpoint.region": "us-east-1", "access.key": "none", "secret.key": "none"}
        options = [f"--conf=spark.hadoop.fs.s3a.{key}={value}" for key, value in settings.items()]
        said = spark.resolve("s3a://filings/in", "--out", tmp_path / "out.tsv", *options, expect=2)
    assert "--conf spark.jars.packages=org.apache.hadoop:hadoop-aws:3." in said


def test_an_unreachable_master_is_explained(inputs: Path, tmp_path: Path) -> None:
    master = f"spark://127.0.0.1:{free_port()}"
    said = coref("resolve", inputs / "in", "--spark", master, "--out", tmp_path / "out.tsv", expect=1).stderr
    assert f"no Spark master answers at {master}" in said
    assert os.listdir(tmp_path) == []


def test_a_bad_line_is_named_as_it_is_in_one_process(inputs: Path, tmp_path: Path) -> None:
    bad = tmp_path / "bad.ndjson"
    bad.write_text((inputs / "corpus/base.ndjson").read_text() + '{"id":"x","type":"vessel","name":"Hope"}\n')
    said = coref("resolve", bad, *JOB, "--spark", "local[2]", "--out", tmp_path / "o", expect=2, **SMALL_JVMS).stderr
    assert said.splitlines()[-1].startswith(f'{bad}:4001: "type" is "vessel"')
    assert os.listdir(tmp_path) == ["bad.ndjson"]
