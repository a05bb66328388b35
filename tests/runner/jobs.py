"""Divides the tests into jobs. Each job is one process, and needs nothing from any other."""

import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
CLUSTER_CORES = 3

# Each method of these classes starts a cluster of its own, so they are divided into this many jobs.
DIVIDED = {
    "StorageFaultsTest": 4,
    "VoterFaultsTest": 4,
    "VoterChangeFaultsTest": 5,
    "TornVoterChangeTest": 5,
    "IdentityTest": 2,
}

# With the cases of that theme, these are the jobs of `./test epochs`.
OF_EPOCHS = {"EpochDigestTest", "ResidentEpochsTest", "ChannelDeclarationsTest", "short-history"}

# The modules whose tests connect as nodes do.
WITH_TLS = {"rpc", "coordination", "replication", "workers", "node"}

# They install packages, so they cannot run in a network of their own.
ONLINE = {"test_extract.py", "test_release.py", "test_spark.py", "python-numbered-file-replaces-rows"}


@dataclass(frozen=True)
class Job:
    name: str
    command: list[str]
    folder: Path = ROOT
    cores: int = 1
    online: bool = False
    of_epochs: bool = False


def java_jobs() -> Iterator[Job]:
    """One for each slow class, and one for the other classes of each package."""
    packages: dict[tuple[Path, str], list[str]] = defaultdict(list)
    for module in sorted(pom.parent for pom in ROOT.glob("*/*/pom.xml")):
        sources = module / "src/test/java"
        for file in sorted(sources.rglob("*Test.java")):
            name = ".".join(file.relative_to(sources).with_suffix("").parts)
            source = file.read_text(encoding="utf-8")
            if '@Tag("slow")' in source or file.stem in OF_EPOCHS:
                yield from _slow_class(module, name, source)
            else:
                packages[module, name.rpartition(".")[0]].append(name)
    for (module, package), classes in packages.items():
        yield Job(package, _junit(module, [f"--select-class={name}" for name in classes]), module)


def _slow_class(module: Path, name: str, source: str) -> Iterator[Job]:
    simple, select = name.rpartition(".")[2], f"--select-class={name}"
    cores = CLUSTER_CORES if re.search(r"new \w+Cluster\b", source) else 2
    parts = DIVIDED.get(simple, 1)
    if parts == 1:
        yield Job(simple, _junit(module, [select]), module, cores, of_epochs=simple in OF_EPOCHS)
        return
    methods = re.findall(r"^  void (\w+)\(", source, re.MULTILINE)
    shares = ["|".join(methods[part::parts]) for part in range(1, parts)]
    # The first job takes whatever the others do not, so that no method can be missed.
    filters = [f"--exclude-methodname=.*#({'|'.join(shares)})"]
    filters += [f"--include-methodname=.*#({share})" for share in shares]
    for part, only in enumerate(filters, start=1):
        yield Job(f"{simple} {part}/{parts}", _junit(module, [select, only]), module, cores)


def _junit(module: Path, selection: list[str]) -> list[str]:
    libraries = (module / "target/test-classpath").read_text(encoding="utf-8")
    class_path = f"{module}/target/test-classes:{module}/target/classes:{libraries}"
    # As in a node's processes: see NodeTls.
    tls = ["-Dio.netty.handler.ssl.defaultEndpointVerificationAlgorithm=NONE"] if module.name in WITH_TLS else []
    launcher = ["org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner", "--disable-ansi-colors"]
    return ["java", "-ea", *tls, "-cp", class_path, *launcher, "--fail-if-no-tests", *selection]


def acceptance_jobs() -> Iterator[Job]:
    folder = ROOT / "tests/acceptance"
    for file in sorted(folder.glob("test_*.py")):
        command = [str(ROOT / ".venv/bin/pytest"), file.name]
        yield Job(f"acceptance/{file.name}", command, folder, cores=2, online=file.name in ONLINE)


def case_jobs() -> Iterator[Job]:
    for line in (ROOT / "tests/cases/ci.txt").read_text(encoding="utf-8").splitlines():
        if line and not line.startswith("#"):
            name = line.split()[0]
            (script,) = ROOT.glob(f"tests/cases/*/{name}")
            cores = CLUSTER_CORES if "cluster" in script.read_text(encoding="utf-8").lower() else 1
            of_epochs = script.parent.name == "epochs" or name in OF_EPOCHS
            command = ["tests/cases/test", name]
            yield Job(f"cases/{name}", command, cores=cores, online=name in ONLINE, of_epochs=of_epochs)


def other_jobs() -> Iterator[Job]:
    yield Job("checker", ["tests/checker/test"], cores=2 * CLUSTER_CORES)
    yield Job("lint", ["tests/runner/lint"], cores=2, online=True)
