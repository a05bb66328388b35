"""What ./release builds, installed in empty folders, with no JDK, no Maven and no checkout in reach."""

import configparser
import os
import random
import re
import secrets
import shlex
import shutil
import subprocess
import sys
import tarfile
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from links import broken_links
from running import ENVIRONMENT, ROOT, Service, eventually, unreachable_url

JDK_ONLY = ("jdk.compiler", "jdk.jartool", "jdk.javadoc", "jdk.jdeps", "jdk.jlink", "jdk.jpackage", "jdk.jshell")
OFFICERS = ["--type", "person", "--map", "id=ref", "--map", "name=first_name+surname"]
SERVING = re.compile(r"Serving at (http://[\d.]+:\d+)\D")


def run(*command: object, folder: Path, environment: dict[str, str]) -> str:
    done = subprocess.run(
        [str(part) for part in command], cwd=folder, env=environment, capture_output=True, text=True, timeout=900
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


@pytest.fixture(scope="module")
def dist(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("dist")
    run(ROOT / "release", folder, folder=folder, environment=dict(os.environ))
    return folder


@pytest.fixture(scope="module")
def home(dist: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("opt")
    unpack(next(dist.glob("coref-*.tar.gz")), folder)
    return next(folder.iterdir())


def unpack(file: Path, folder: Path) -> None:
    with tarfile.open(file) as archive:
        archive.extractall(folder)


@pytest.fixture(scope="module")
def bare(tmp_path_factory: pytest.TempPathFactory) -> dict[str, str]:
    """An environment with the system's tools, but without Maven, and with a JRE in place of the JDK."""
    folder = tmp_path_factory.mktemp("bare")
    (folder / "bin").mkdir()
    for tool in Path("/usr/bin").iterdir():
        if not tool.name.startswith(("java", "mvn")):
            (folder / "bin" / tool.name).symlink_to(tool)
    listed = run("java", "--list-modules", folder=folder, environment=dict(os.environ)).split()
    modules = [module.partition("@")[0] for module in listed if not module.startswith(JDK_ONLY)]
    run("jlink", "--add-modules", ",".join(modules), "--output", "jre", folder=folder, environment=dict(os.environ))
    return {
        "PATH": str(folder / "bin"),
        "JAVA_HOME": str(folder / "jre"),
        "COREF_JAVA_OPTS": ENVIRONMENT["COREF_JAVA_OPTS"],
    }


def test_the_archive_resolves_a_file_in_one_process_and_with_the_second_archive_on_spark(
    dist: Path, bare: dict[str, str], tmp_path: Path
):
    unpack(next(dist.glob("coref-*.tar.gz")), tmp_path)
    [home] = tmp_path.iterdir()
    resolve = [home / "coref", "resolve", home / "docs/officers.csv", *OFFICERS, "--shards", "2"]
    run(*resolve, "--out", "here.tsv", folder=tmp_path, environment=bare)
    run(*resolve, "--out", "here.parquet", folder=tmp_path, environment=bare)
    assert pq.read_table(tmp_path / "here.parquet").num_rows == 30
    for codec in "snappy", "gzip", "lz4", "zstd":
        table = pa.table({"id": ["1"], "type": ["person"], "name": ["Ada King"]})
        pq.write_table(table, tmp_path / f"{codec}.parquet", compression=codec)
        run(home / "coref", "resolve", f"{codec}.parquet", "--out", f"{codec}.tsv", folder=tmp_path, environment=bare)
    on_spark = [*resolve, "--out", "spark.tsv", "--spark", "local[1]"]
    refused = subprocess.run(on_spark, cwd=tmp_path, env=bare, capture_output=True, text=True)
    assert refused.returncode == 1 and "spark-for-coref" in refused.stderr

    unpack(next(dist.glob("spark-for-coref-*.tar.gz")), tmp_path)
    run(*resolve, "--out", "spark.tsv", "--spark", "local[1]", folder=tmp_path, environment=bare)

    assert (tmp_path / "here.tsv").read_text() == (tmp_path / "spark.tsv").read_text() != ""


def test_the_archive_has_the_clients_of_kafka_and_s3_apart_from_the_service(home: Path, bare: dict[str, str]):
    assert not [*home.glob("lib/kafka*"), *home.glob("lib/aws*")]
    with unreachable_url() as url:
        environment = bare | {"COREF_URL": url, "COREF_TOKEN": "none", "AWS_ENDPOINT_URL_S3": url}
        environment |= {"AWS_EC2_METADATA_DISABLED": "true", "AWS_REGION": "us-east-1"}
        environment |= {"AWS_ACCESS_KEY_ID": "none", "AWS_SECRET_ACCESS_KEY": "none"}
        for address, cause in ("s3://filings/", "Connection refused"), ("kafka://127.0.0.1/no-port", "Invalid url"):
            done = subprocess.run([home / "coref", "ingest", address], env=environment, capture_output=True, text=True)
            assert cause in done.stderr


def test_every_link_works_in_the_archive(home: Path):
    assert broken_links(home) == []


def test_the_archive_has_all_that_its_dockerfile_copies(home: Path):
    lines = [line.split() for line in (home / "deploy/Dockerfile").read_text().splitlines()]
    copied = [name for line in lines if line[:1] == ["COPY"] for name in line[1:-1]]
    assert all(any(home.glob(name)) for name in copied)
    assert {"coref", "lib"} <= {file.name for name in copied for file in home.glob(name)}


def test_nodes_that_run_the_command_of_the_systemd_unit_form_a_cluster(
    home: Path, bare: dict[str, str], tmp_path: Path
):
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(home / "deploy/coref.service")
    secret = tmp_path / "secret"
    secret.touch(0o600)
    secret.write_text(secrets.token_hex(32))
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    hosts = [f"{network}.{number}" for number in (1, 2, 3)]

    with ExitStack() as nodes:
        for host in hosts:
            command = unit["Service"]["ExecStart"].replace("/opt/coref", str(home))
            command = command.replace("/var/lib/coref", str(tmp_path / host)).replace("/etc/coref/secret", str(secret))
            options = f"--host {host} --seeds {','.join(hosts)} --shards 3 --cores 1 --memory 4096"
            node = subprocess.Popen(shlex.split(command.replace("$COREF_NODE_OPTIONS", options)), env=bare)
            nodes.enter_context(node)
            nodes.callback(node.terminate)
        run(home / "coref", "cluster", "found", "--dir", tmp_path / hosts[0], folder=tmp_path, environment=bare)
        token = run(home / "coref", "cluster", "token", "--secret-file", secret, folder=tmp_path, environment=bare)
        client = bare | {"COREF_URL": f"http://{hosts[0]}:7700", "COREF_TOKEN": token.strip()}
        eventually(lambda: is_ready(hosts[0]))
        ingest = [home / "coref", "ingest", home / "docs/officers.csv", *OFFICERS, "--wait"]
        run(*ingest, folder=tmp_path, environment=client)

        assert "Okafor" in run(home / "coref", "search", "Maria Okafor", folder=tmp_path, environment=client)
        server = int((tmp_path / hosts[0] / "pids/server.pid").read_text())
        assert str(home / "lib/classes-") in Path(f"/proc/{server}/maps").read_text()


def test_a_node_starts_although_its_class_data_is_cut_short(home: Path, bare: dict[str, str], tmp_path: Path):
    run(home / "coref", "node", "--help", folder=tmp_path, environment=bare)
    [archive] = home.glob("lib/classes-*.jsa")
    archive.chmod(0o644)
    os.truncate(archive, 1_000_000)

    assert "Usage" in run(home / "coref", "node", "--help", folder=tmp_path, environment=bare)
    assert archive.stat().st_size > 1_000_000


def is_ready(host: str) -> bool:
    try:
        return Service(f"http://{host}:7700", token="").status_of("/readyz") == 200
    except OSError:
        return False


def install(requirement: object, folder: Path) -> Path:
    """Returns the `bin` of a new virtual environment that has the requirement."""
    run(sys.executable, "-m", "venv", "venv", folder=folder, environment=dict(os.environ))
    pinned = ROOT / "tests/acceptance/requirements.txt"
    run("venv/bin/pip", "install", "--constraint", pinned, requirement, folder=folder, environment=dict(os.environ))
    return folder / "venv/bin"


@pytest.fixture(scope="module")
def installed(dist: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:
    wheel = next(dist.glob("*.whl"))
    assert wheel.stat().st_size < 100e6
    return install(wheel, tmp_path_factory.mktemp("wheel"))


def test_the_command_of_the_wheel_serves_and_uses_a_service_with_no_java_installed(installed: Path, tmp_path: Path):
    command = installed / "coref"
    environment = {"PATH": "", "LC_ALL": "C", "COREF_TOKEN": secrets.token_hex(16)}
    environment["COREF_JAVA_OPTS"] = ENVIRONMENT["COREF_JAVA_OPTS"]
    log = tmp_path / "serve.log"
    with ExitStack() as running:
        serve = [command, "serve", "--dir", tmp_path / "data", "--port", "0"]
        output = running.enter_context(log.open("w"))
        service = running.enter_context(subprocess.Popen(serve, env=environment, stdout=output, stderr=output))
        running.callback(service.terminate)
        eventually(lambda: service.poll() is not None or SERVING.search(log.read_text()))
        assert service.poll() is None, log.read_text()
        environment["COREF_URL"] = SERVING.search(log.read_text())[1]

        def coref(*arguments: object) -> str:
            return run(command, *arguments, folder=tmp_path, environment=environment)

        coref("ingest", ROOT / "docs/officers.csv", *OFFICERS, "--wait")
        assert 'entities named like "María Okafor"' in coref("search", "María Okafor")
        coref("export", "--out", "resolved.parquet")
        assert pq.read_table(tmp_path / "resolved.parquet").num_rows == 30
    assert "resolve" in coref("--help")

    refused = subprocess.run([command, "demo", "--nodes=3"], env=environment, capture_output=True, text=True)
    assert refused.returncode == 2 and "release archive" in refused.stderr


def test_pip_installs_the_package_from_the_root_of_a_checkout_as_it_does_from_a_git_url(tmp_path: Path):
    resolve = [install(ROOT, tmp_path) / "coref", "resolve", ROOT / "docs/officers.csv", *OFFICERS]
    run(*resolve, "--out", "entities.tsv", folder=tmp_path, environment={"PATH": ""})
    assert len((tmp_path / "entities.tsv").read_text().splitlines()) == 30


def test_the_wheel_resolves_a_data_frame_with_no_server_and_no_java_installed(installed: Path, tmp_path: Path):
    shutil.copy(ROOT / "docs/officers.csv", tmp_path)
    script = """
import coref, pandas as pd

officers = pd.read_csv("officers.csv", dtype=str).set_index("ref").iloc[::-1]
columns = {"name": ["first_name", "surname"], "doc": "filing", "context": "notice"}
resolved = coref.resolve(officers, type="person", columns=columns)
assert resolved.drop(columns="entity").equals(officers)
print(resolved["entity"].to_csv(sep="\\t", header=False), end="")

assert list(coref.resolve(officers.head(0), type="person", columns=columns)) == [*officers, "entity"]
repeated = pd.DataFrame({"id": [7, 7, None], "name": ["Ada King", "Wei Dorsen", ""]})
assert coref.resolve(repeated.head(2), type="person")["entity"].nunique() == 2
assert len(coref.resolve(repeated.head(1).assign(id="N/A", attrs=[{"city": "Leeds"}]), type="person")) == 1
rated = coref.resolve(officers, type="person", columns=columns, confidence_column="p", strictness=-1)
assert rated["p"].notna().equals(rated["entity"].duplicated(keep=False))
try:
    coref.resolve(repeated, type="person")
    raise SystemExit("a row without a name was accepted")
except ValueError as error:
    assert str(error).startswith('row 2: "name" is missing'), error

for codec in "snappy", "gzip", "lz4", "zstd":
    with coref.inputs.lines_of(f"{codec}.parquet", None) as lines:
        assert b"Ada King" in b"".join(lines)
"""
    for codec in "snappy", "gzip", "lz4", "zstd":
        table = pa.table({"id": ["1"], "type": ["person"], "name": ["Ada King"]})
        pq.write_table(table, tmp_path / f"{codec}.parquet", compression=codec)
    by_wheel = run(installed / "python", "-c", script, folder=tmp_path, environment={"PATH": ""})

    command = [ROOT / "coref", "resolve", "officers.csv", *OFFICERS, "--map", "doc=filing", "--map", "context=notice"]
    run(*command, "--out", "entities.tsv", folder=tmp_path, environment=ENVIRONMENT)
    assert partition(by_wheel) == partition((tmp_path / "entities.tsv").read_text())


def partition(assignments: str) -> set[frozenset[str]]:
    rows = [line.split("\t") for line in assignments.splitlines()]
    return {frozenset(mention for mention, its in rows if its == entity) for _, entity in rows}
