"""What the cases on earlier releases share: building one, giving its service a history, and finding that again."""

import fcntl
import json
import os
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from answers import Client
from harness import (
    SEED,
    Service,
    chance,
    coref,
    log,
    ndjson,
    person,
    read_mentions,
    require,
    wait_for,
)
from saved_ids import IdOracle, SavedIds, opens
from upkeep import call, catch_up, decide, erase, export, path_of, status_of

FIRST = "f378582"  # It has no erasure and no idle search.
FORMATS = {
    FIRST: "1.0.0",
    "3a1c9726": "4.4.28",
    "66293c16": "5.5.31",
    "33ad79b8": "6.7.32",
    "1622d81b": "9.11.36",
    "e3f03a7f7": "10.17.37",
}
WITHOUT_LOG_OF_CHANGES = (FIRST, "3a1c9726", "66293c16")
MENTIONS = int(os.environ.get("MENTIONS", 12_000))

Checks = Iterator[tuple[str, object]]


def build(commit: str) -> str:
    """The `coref` of a commit. It is taken from the git history and built, unless the folder RELEASES has it."""
    tree = Path(os.environ.get("RELEASES", "target/releases"), commit).resolve()
    tree.mkdir(parents=True, exist_ok=True)
    with tree.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # Cases run side by side.
        if not (tree / "coref").exists():
            archive = subprocess.run(["git", "archive", commit], capture_output=True, check=False)
            require(archive.returncode == 0, f"the git history lacks {commit}")
            subprocess.run(["tar", "--extract", "--directory", tree], input=archive.stdout, check=True)
    run_old(str(tree / "coref"), "--version")
    return str(tree / "coref")


def earlier(commit: str) -> str:
    """The `coref` that OLD names, or else that of the commit."""
    return os.environ.get("OLD") or build(commit)


def run_old(old: str, *arguments: object, token: str = "") -> None:
    command, environment = [old, *map(str, arguments)], os.environ | {"COREF_TOKEN": token}
    done = subprocess.run(command, capture_output=True, text=True, env=environment, check=False)
    require(done.returncode == 0, f"the old coref {arguments[0]} exited {done.returncode}: {done.stderr[-400:]}")


def for_each_release(folder: Path, checks: Callable[[str, Path], Checks]) -> tuple[bool, str]:
    """Runs the checks for each release, or for those in COMMITS, and gives the case's verdict."""
    wrong, count = [], 0
    commits = os.environ.get("COMMITS", ",".join(FORMATS)).split(",")
    for commit in commits:
        (folder / commit).mkdir()
        for what, holds in checks(commit, folder / commit):
            log(f"{'ok' if holds else 'WRONG'}: {commit}, {what}")
            count += 1
            if not holds:
                wrong.append(f"{commit}, {what}")
    return not wrong, f"{len(wrong)} of {count} checks of {', '.join(commits)} failed {wrong}"


def lines_of(exported: Path) -> dict[str, set[bytes]]:
    """An export's lines, by the kind of their file."""
    found: dict[str, set[bytes]] = {}
    for file in [*exported.glob("*.ndjson"), *exported.glob("*.tsv")]:
        found.setdefault(file.stem.split("-")[0], set()).update(file.read_bytes().splitlines())
    return found


def has_fields(now: object, old: object) -> bool:
    """A later version may add fields to an answer, at any depth."""
    if isinstance(old, dict):
        return isinstance(now, dict) and all(has_fields(now.get(key), value) for key, value in old.items())
    if isinstance(old, list):
        return isinstance(now, list) and len(now) == len(old) and all(map(has_fields, now, old))
    return now == old


def has_lines(kind: str, now: set[bytes], old: set[bytes]) -> bool:
    """Only decisions and audit entries may have gained fields."""
    if kind not in ("decisions", "audit"):
        return old <= now
    return all(any(has_fields(json.loads(it), json.loads(line)) for it in now) for line in old)


def answer(service: Service, path: str) -> Any:
    return require(wait_for(lambda: service.get(path), 120), f"{path} got no 200")


def client_of(service: Service) -> Client:
    return Client(service.urls[0], service.token)


def successors(service: Service, entities: set[str]) -> dict[str, object]:
    """For each entity id, the id under which it is answered, or else the status."""
    found = {}
    for entity in entities:
        reply = service.request(f"/v1/entities/{entity}?limit=1")
        found[entity] = json.loads(reply.body)["id"] if reply.status == 200 else reply.status
    return found


@dataclass(frozen=True)
class History:
    """What the service of an earlier release has answered."""

    export: Path
    assignment: dict[str, str]
    successors: dict[str, object]  # Of every entity id that it has ever served.
    listings: dict[str, object]  # By path.
    erased: list[str]
    oracle: IdOracle | None  # It has seen every epoch, if the release has a log of changes.
    is_logged: bool = False  # Whether the new version has had that log too.

    def after_upgrade(self) -> "History":
        return replace(self, is_logged=self.oracle is not None)

    def expected_lines(self) -> dict[str, set[bytes]]:
        """The notes of ids are converted, so `has_retired_ids` judges those by their answers."""
        return {kind: lines for kind, lines in lines_of(self.export).items() if kind not in ("former_ids", "redirects")}


def make_history(old: str, commit: str, service: Service, folder: Path) -> History:
    """A base and a day, with revisions, a conflict, decisions that retire ids, a revocation and erasures."""
    run_old(old, "generate", "--mentions", MENTIONS, "--seed", SEED, "--out", folder / "corpus")
    base = read_mentions(folder / "corpus" / "base.ndjson")
    service.ingest([*base, person("twice", "Alpha Quarry"), person("twice", "Beta Quarry")])
    first = service.assignment()
    chosen = chance.sample([mention for mention in base if mention["type"] == "person"], 80)
    ids = [mention["id"] for mention in chosen]
    made = [
        decide(service, "same" if n < 20 else "different", ids[n], ids[n + 1], author="Ana", note="Ω")
        for n in range(0, 30, 2)
    ]
    require(all(it.status == 200 for it in made), "the old version refused a decision")
    revoked = call(service, "DELETE", f"/v1/decisions/{json.loads(made[-1].body)['id']}")
    require(revoked.status == 200, "the old version refused a revocation")
    erased = [] if commit == FIRST else ids[30:33]
    erase(service, erased)
    revisions = [mention | {"revision": 2, "context": "tab\tand\nnewline"} for mention in chosen[40:]]
    service.ingest(revisions + read_mentions(folder / "corpus" / "day1.ndjson"))
    epoch = require(catch_up(service), "the old version did not settle")["epoch"]

    run_old(old, "export", "--url", service.urls[0], "--out", folder / "export", token=service.token)
    assignment = service.assignment()
    served = successors(service, {*first.values(), *assignment.values()})
    retired = sum(isinstance(now, str) and now != entity for entity, now in served.items())
    log(f"{commit} has {len(assignment):,} mentions and {len(served):,} entity ids, {retired} of them retired")
    require(retired and {None, 429, 503}.isdisjoint(served.values()), "the old version's ids could not be recorded")
    paths = ["/v1/decisions", "/v1/conflicts", f"/v1/changes?from={epoch - 2}&to={epoch}&limit=1000"]
    oracle = None if commit in WITHOUT_LOG_OF_CHANGES else SavedIds().follow(client_of(service)).oracle
    return History(folder / "export", assignment, served, {it: listing(service, it) for it in paths}, erased, oracle)


def listing(service: Service, path: str) -> object:
    return answer(service, path)[path.removeprefix("/v1/").partition("?")[0]]


def acknowledge_one_more(service: Service) -> None:
    """Call it just before the kill, so that most likely only the log has the mention."""
    require(service.offer(["late"], ndjson([person("late", "Wilhelmina Latecomer")])), "a mention was refused")


def check_export(service: Service, history: History, out: Path) -> Checks:
    """What both an upgrade and a restore have to keep."""
    require(catch_up(service), "the service did not settle")
    now = lines_of(export(service, out))
    for kind, lines in history.expected_lines().items():
        yield f"{out.name}: {len(lines):,} lines of {kind}", has_lines(kind, now.get(kind, set()), lines)
    yield f"{out.name}: verify", coref("verify", out, check=False).returncode == 0
    live = set(history.assignment.values())
    yield f"{out.name}: {len(live):,} live entity ids", successors(service, live) == {it: it for it in live}
    yield f"{out.name}: the erasures", all(status_of(service, it) == 410 for it in history.erased)
    sample = chance.sample(sorted(history.assignment.items()), 200)
    yield f"{out.name}: look-ups", all(answer(service, path_of(it))["entity"] == entity for it, entity in sample)
    found = answer(service, "/v1/search?name=Alpha+Quarry")["entities"]
    yield f"{out.name}: a search", [it["id"] for it in found[:1]] == [history.assignment["twice"]]


def has_retired_ids(service: Service, history: History) -> bool:
    """Each answers as before, or as the oracle allows. With the log of changes, only the oracle counts."""
    client = client_of(service)
    for entity_id in sorted(history.successors.keys() - history.assignment.values()):
        answer = opens(client, entity_id)
        is_as_before = history.successors[entity_id] == (answer.entities[0] if answer.status == 200 else answer.status)
        findings = history.oracle.judge(entity_id, answer) if history.oracle else [f"{entity_id} answers {answer}"]
        if findings and (history.is_logged or not is_as_before):
            log(str(findings[0]))
            return False
    return True


def check_next_day(service: Service, history: History, out: Path) -> Checks:
    service.ingest(read_mentions(out.parent / "corpus" / "day2.ndjson"))
    now = service.assignment()
    inherited = {now.get(mention) for mention in history.assignment}
    yield f"{out.name}: no mention is missing", service.acknowledged <= now.keys()
    yield f"{out.name}: new entities have new ids", (set(now.values()) - inherited).isdisjoint(history.successors)
    yield f"{out.name}: verify", coref("verify", export(service, out), check=False).returncode == 0


def check_upgrade(service: Service, history: History, folder: Path) -> Checks:
    yield "the mention that only the log held", wait_for(lambda: status_of(service, "late") == 200, 300)
    history = history.after_upgrade()
    yield from check_export(service, history, folder / "upgraded")
    yield "upgraded: the retired entity ids", has_retired_ids(service, history)
    for path, old in history.listings.items():
        yield f"upgraded: {path}", has_fields(listing(service, path), old)
    yield from check_next_day(service, history, folder / "day-after-the-upgrade")


def check_restore(commit: str, service: Service, history: History, folder: Path) -> Checks:
    """The service has to be new."""
    coref("restore", history.export, "--url", service.urls[0], token=service.token)
    service.acknowledged.update(history.assignment)
    yield from check_export(service, history, folder / "restored")
    if commit != FIRST:  # Its exports have no retired ids.
        yield "restored: the retired entity ids", has_retired_ids(service, history)
    yield from check_next_day(service, history, folder / "day-after-the-restore")
